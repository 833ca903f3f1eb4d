package org.crosswalk.lab.regrades;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "regrades",
        description = "Lets several peers regrade, clear, hide and renumber one exam, and undo that.")
public final class RegradesCommand implements Callable<Integer> {
    @Option(names = "--seeds", paramLabel = "N", description = "How many (default: ${DEFAULT-VALUE}).")
    private int seeds = 500;

    @Option(names = "--seed", paramLabel = "FIRST", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed;

    @Option(
            names = "--show",
            paramLabel = "N",
            description = "Shrink and print N failures of each kind (default: ${DEFAULT-VALUE}).")
    private int show = 1;

    @Override
    public Integer call() {
        Map<String, List<Long>> faults = faults(firstSeed, seeds);
        System.out.printf(
                "%d of %d seeds fail%n",
                faults.values().stream().mapToInt(List::size).sum(), seeds);
        faults.forEach((fault, some) -> System.out.println("  " + fault + ": " + some));
        faults.forEach((fault, some) -> some.parallelStream()
                .limit(show)
                .map(seed -> "%n# Seed %d: %s%n%s"
                        .formatted(seed, fault, new Play(shrunk(Story.drawn(seed), seed, fault), seed)))
                .forEachOrdered(System.out::println));
        return faults.isEmpty() ? 0 : 1;
    }

    /** The seeds that fail, by their faults. */
    static Map<String, List<Long>> faults(long firstSeed, int seeds) {
        return LongStream.range(firstSeed, firstSeed + seeds)
                .parallel()
                .boxed()
                .flatMap(seed -> Judge.fault(Story.drawn(seed), seed).map(fault -> Map.entry(fault, seed)).stream())
                .collect(Collectors.groupingBy(
                        Map.Entry::getKey, TreeMap::new, Collectors.mapping(Map.Entry::getValue, Collectors.toList())));
    }

    private static Story shrunk(Story story, long seed, String fault) {
        return story.simpler()
                .filter(less -> Judge.fault(less, seed).equals(Optional.of(fault)))
                .findFirst()
                .map(less -> shrunk(less, seed, fault))
                .orElse(story);
    }
}
