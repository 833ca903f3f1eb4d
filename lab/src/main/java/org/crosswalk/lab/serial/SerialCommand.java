package org.crosswalk.lab.serial;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.LongStream;
import org.crosswalk.lab.simulation.check.Violation;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(name = "serial", description = "Compares long random runs with the same transactions run one at a time.")
public final class SerialCommand implements Callable<Integer> {
    private static final int FRAMES_NAMED = 5;

    @Option(names = "--seed", paramLabel = "FIRST", description = "The first seed (default: 0).")
    private long first;

    @Option(names = "--seeds", paramLabel = "N", description = "How many seeds to play (default: ${DEFAULT-VALUE}).")
    private int seeds = 100;

    @Option(names = "--only", split = ",", paramLabel = "SEED", description = "These seeds, in place of a range.")
    private List<Long> only = new ArrayList<>();

    @Mixin
    private Settings settings = new Settings();

    private final Map<String, Long> tally = new ConcurrentSkipListMap<>();

    @Override
    public Integer call() {
        (only.isEmpty() ? LongStream.range(first, first + seeds).boxed() : only.stream())
                .parallel()
                .forEach(this::play);
        System.out.println(tally);
        return tally.containsKey("FAILED") ? 1 : 0;
    }

    private void play(long seed) {
        Term term = new Term(seed, settings);
        try {
            term.play();
            tally.merge("passed", 1L, Long::sum);
        } catch (Violation violation) {
            fail(seed, violation.checker() + ": " + violation.getMessage());
        } catch (AssertionError | RuntimeException e) {
            fail(seed, e + " " + Violation.frames(e).limit(FRAMES_NAMED).toList());
        }
        term.tally().forEach((what, count) -> tally.merge(what, count, Long::sum));
    }

    private void fail(long seed, String why) {
        tally.merge("FAILED", 1L, Long::sum);
        System.out.println("seed " + seed + ": " + why);
    }
}
