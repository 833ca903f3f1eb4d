package org.crosswalk.lab.register;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "one-database",
        description = "Compares campuses of different shapes with one plain database that took the same edits.")
public final class OneDatabaseCommand implements Callable<Integer> {
    @Parameters(paramLabel = "HISTORY", description = "Files such as those in lab/histories, in place of random ones.")
    private List<Path> files = new ArrayList<>();

    @Option(names = "--mix", description = "One of ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    private Mix mix = Mix.TAKEOVERS;

    @Option(names = "--judge", description = "One of ${COMPLETION-CANDIDATES} (default: ${DEFAULT-VALUE}).")
    private Judge judge = Judge.ONE_DATABASE;

    @Option(
            names = "--features",
            split = ",",
            paramLabel = "FEATURE",
            description = "For LEDGER, each seed draws some of these (default: all of ${COMPLETION-CANDIDATES}).")
    private Set<Feature> features = EnumSet.allOf(Feature.class);

    @Option(names = "--without", split = ",", paramLabel = "FEATURE", description = "No seed draws these.")
    private Set<Feature> without = new HashSet<>();

    @Option(names = "--with", split = ",", paramLabel = "FEATURE", description = "Every seed has these.")
    private Set<Feature> with = new HashSet<>();

    @Option(names = "--seeds", paramLabel = "N", description = "How many (default: ${DEFAULT-VALUE}).")
    private int seeds = 100;

    @Option(names = "--seed", paramLabel = "FIRST", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed;

    @Option(
            names = "--show",
            paramLabel = "N",
            description = "Shrink and print the first N failures, the shortest first (default: ${DEFAULT-VALUE}).")
    private int show = 1;

    @Override
    public Integer call() throws IOException {
        int failed = files.isEmpty() ? report(judge.name(), this::draw) : 0;
        for (Path file : files) {
            History history = History.parse(Files.readString(file));
            failed += report(file.toString(), _ -> history);
        }
        return failed == 0 ? 0 : 1;
    }

    private History draw(long seed) {
        return judge == Judge.LEDGER
                ? LedgerHistory.of(Sets.difference(features, without), with, seed)
                : judge.draw(mix, seed);
    }

    private int report(String title, LongFunction<History> histories) {
        List<Failure> failures = LongStream.range(firstSeed, firstSeed + seeds)
                .parallel()
                .mapToObj(seed -> judge.play(histories.apply(seed), seed))
                .flatMap(Optional::stream)
                .toList();
        System.out.printf("%s: %d of %d seeds differ%n", title, failures.size(), seeds);
        failures.stream()
                .collect(Collectors.groupingBy(
                        failure -> failure.difference().kind(),
                        TreeMap::new,
                        Collectors.mapping(Failure::seed, Collectors.toList())))
                .forEach((kind, some) -> System.out.println("  " + kind + ": " + some));
        failures.subList(0, Math.min(show, failures.size())).parallelStream()
                .map(Failure::shrunk)
                .sorted(Comparator.comparing(
                        failure -> failure.history().turns().size()))
                .forEachOrdered(System.out::println);
        return failures.size();
    }
}
