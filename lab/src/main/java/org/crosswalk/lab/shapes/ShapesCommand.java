package org.crosswalk.lab.shapes;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.crosswalk.lab.simulation.WorkLimit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "shapes",
        description = "Plays random edits on random schemas, and compares every peer with one plain register.")
public final class ShapesCommand implements Callable<Integer> {
    @Option(names = "--seeds", paramLabel = "N", description = "How many (default: ${DEFAULT-VALUE}).")
    private int seeds = 100;

    @Option(names = "--seed", paramLabel = "FIRST", description = "The first seed (default: ${DEFAULT-VALUE}).")
    private long firstSeed;

    @Option(names = "--only", split = ",", paramLabel = "SEED", description = "Just these seeds.")
    private List<Long> only = new ArrayList<>();

    @Option(names = "--edits", description = "Turns after the first inserts (default: ${DEFAULT-VALUE}).")
    private int edits = 20;

    @Option(
            names = "--with",
            split = ",",
            paramLabel = "FEATURE",
            description = "Gives every seed these, of ${COMPLETION-CANDIDATES}.")
    private List<Feature> with = new ArrayList<>();

    @Option(names = "--without", split = ",", paramLabel = "FEATURE", description = "Gives no seed these.")
    private List<Feature> without = new ArrayList<>();

    @Option(
            names = "--work",
            paramLabel = "MILLIONS",
            description = "The limit of the engines' iterations for a seed (default: ${DEFAULT-VALUE}).")
    private long work = 200;

    @Option(names = "--keep", paramLabel = "FOLDER", description = "Shrinks each failure, and saves it as a scenario.")
    private @Nullable Path keep;

    @Override
    public Integer call() {
        List<Long> all = only.isEmpty()
                ? LongStream.range(firstSeed, firstSeed + seeds).boxed().toList()
                : only;
        List<Failure> failures =
                all.parallelStream().map(this::play).flatMap(Optional::stream).toList();
        System.out.printf(
                "%d of %d seeds failed: %s%n",
                failures.size(),
                all.size(),
                failures.stream().collect(groupingBy(failure -> failure.finding().kind, TreeMap::new, counting())));
        return failures.isEmpty() ? 0 : 1;
    }

    private Optional<Failure> play(long seed) {
        Consortium consortium = Consortium.drawn(seed, features(seed));
        WorkLimit limit = new WorkLimit(work * 1_000_000);
        Optional<Failure> failure = Failure.of(consortium, Clerk.history(consortium, edits), limit);
        failure.ifPresent(found -> {
            Failure least = keep == null || found.finding().kind == Finding.Kind.NO_REST ? found : found.shrunk(limit);
            System.out.printf(
                    "seed %d: %s, in %d turns on %d sites with %s%n",
                    seed,
                    least.sign(),
                    least.turns().size(),
                    least.consortium().sites.size(),
                    least.consortium().features);
            if (keep != null) {
                save(keep.resolve(seed + ".scenario"), least.scenario());
            }
        });
        return failure;
    }

    private Set<Feature> features(long seed) {
        Set<Feature> features = new TreeSet<>(with);
        for (Feature feature : Feature.values()) {
            if (Consortium.dice(seed, feature.name(), 100) < feature.percent) {
                features.add(feature);
            }
        }
        features.removeAll(without);
        return features;
    }

    private static void save(Path file, String scenario) {
        try {
            Files.createDirectories(file.toAbsolutePath().getParent());
            Files.writeString(file, scenario);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
