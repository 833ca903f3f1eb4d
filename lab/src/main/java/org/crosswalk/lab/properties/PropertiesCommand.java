package org.crosswalk.lab.properties;

import static java.util.Comparator.comparingInt;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.crosswalk.lab.scenario.Scenario;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "properties", description = "Plays one edit at a time on small networks, and judges what clients read.")
public final class PropertiesCommand implements Callable<Integer> {
    @Parameters(
            arity = "1..*",
            paramLabel = "NETWORK",
            description = "Files such as those in lab/networks, or folders.")
    private List<Path> paths = new ArrayList<>();

    @Option(names = "--seeds", paramLabel = "N", description = "How many for each network (default: ${DEFAULT-VALUE}).")
    private int seeds = 100;

    @Option(names = "--seed", paramLabel = "FIRST", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed;

    @Option(
            names = "--show",
            paramLabel = "N",
            description = "Print the N shortest failures of each kind as scenarios.")
    private int show = 1;

    @Override
    public Integer call() throws IOException {
        int failed = 0;
        for (Path path : paths) {
            for (Path file : Scenario.filesIn(path)) {
                failed += report(file);
            }
        }
        return failed == 0 ? 0 : 1;
    }

    private int report(Path file) {
        List<Term.Result> results = LongStream.range(firstSeed, firstSeed + seeds)
                .parallel()
                .mapToObj(seed -> play(file, seed))
                .toList();
        Map<String, List<Term.Failure>> kinds = new TreeMap<>();
        for (Term.Result result : results) {
            Term.Failure failure = result.failure();
            if (failure != null) {
                kinds.computeIfAbsent(failure.property(), _ -> new ArrayList<>())
                        .add(failure);
            }
        }
        int failed = kinds.values().stream().mapToInt(List::size).sum();
        System.out.printf(
                "%s: %d of %d seeds failed; %d moves, %d judged in full%n",
                file,
                failed,
                seeds,
                results.stream().mapToInt(Term.Result::moves).sum(),
                results.stream().mapToInt(Term.Result::judgedInFull).sum());
        kinds.forEach((property, failures) -> {
            System.out.printf("  %d broke '%s'%n", failures.size(), property);
            failures.stream()
                    .sorted(comparingInt(Term.Failure::moves))
                    .limit(show)
                    .forEach(failure -> System.out.println(failure.scenario().indent(6)));
        });
        return failed;
    }

    private static Term.Result play(Path file, long seed) {
        try {
            return new Term(file, seed).play();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (AssertionError e) {
            throw new AssertionError(file + ", seed " + seed, e);
        }
    }
}
