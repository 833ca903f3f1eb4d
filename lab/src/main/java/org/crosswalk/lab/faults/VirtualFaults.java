package org.crosswalk.lab.faults;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Plays the fault test in virtual time under many seeds, on every core. */
final class VirtualFaults {
    private VirtualFaults() {}

    /** What is wrong with each of the runs, from the trial's seed on. */
    static Stream<String> complaints(Trial first, int seeds, List<Checker> checkers) {
        return LongStream.range(first.seed(), first.seed() + seeds)
                .parallel()
                .boxed()
                .flatMap(seed -> complaints(
                                new Trial(
                                        first.ring(),
                                        first.seconds(),
                                        first.rate(),
                                        first.harms(),
                                        first.faultsAtOnce(),
                                        first.longestFaultMs(),
                                        seed),
                                checkers)
                        .map(complaint -> "seed " + seed + ": " + complaint));
    }

    private static Stream<String> complaints(Trial trial, List<Checker> checkers) {
        Logbook logbook;
        try {
            logbook = new VirtualTrial(trial).run();
        } catch (AssertionError | RuntimeException e) {
            return Stream.of("the run broke off: " + e + " at "
                    + List.of(e.getStackTrace()).subList(0, 3));
        }
        List<String> found = checkers.stream()
                .flatMap(checker -> checker.complaints(logbook).stream()
                        .map(complaint -> checker.getClass().getSimpleName() + " " + complaint))
                .toList();
        return found.isEmpty() ? Stream.empty() : Stream.of(String.join("\n  ", found) + "\n  " + logbook.faults);
    }
}
