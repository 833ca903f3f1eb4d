package org.crosswalk.lab.simulation;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.crosswalk.lab.simulation.script.Case;
import org.crosswalk.lab.simulation.script.CaseReader;
import org.crosswalk.lab.simulation.script.Feature;
import org.crosswalk.lab.simulation.script.Menu;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(name = "simulate", description = "Plays random networks, edits and faults, and checks every promise.")
public final class SimulateCommand implements Callable<Integer> {
    private static final int SEEDS_AT_A_TIME = 2_000;
    private static final long MILLION = 1_000_000;

    /** The exit code if some seeds were too slow, and none was wrong. */
    private static final int ONLY_SLOW = 3;

    @Option(
            names = "--seeds",
            paramLabel = "N",
            description = "How many seeds to play (default: 1000, or 1 with --seed).")
    private @Nullable Integer seeds;

    @Option(names = "--seed", paramLabel = "FIRST", description = "The first seed (default: 0).")
    private @Nullable Long firstSeed;

    @Option(names = "--only", split = ",", paramLabel = "SEED", description = "These seeds, in place of a range.")
    private List<Long> only = new ArrayList<>();

    @Option(
            names = "--features",
            split = ",",
            paramLabel = "FEATURE",
            description = "Draw only from these: ${COMPLETION-CANDIDATES}.")
    private List<Feature> features = new ArrayList<>();

    @Option(names = "--without", split = ",", paramLabel = "FEATURE", description = "Never draw these.")
    private List<Feature> without = new ArrayList<>();

    @Option(names = "--with", split = ",", paramLabel = "FEATURE", description = "Give every case these.")
    private List<Feature> with = new ArrayList<>();

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "How many seeds to play at once (default: one for each core).")
    private int threads = Runtime.getRuntime().availableProcessors();

    @Option(
            names = "--shrink",
            paramLabel = "N",
            description = "How many failures of each kind to shrink and print (default: ${DEFAULT-VALUE}).")
    private int shrink = 1;

    @Option(names = "--keep", paramLabel = "FOLDER", description = "Also write each shrunk case into this folder.")
    private @Nullable Path keep;

    @Option(
            names = "--work",
            paramLabel = "MILLIONS",
            description = "A seed is slow if its engines' loops go round more often (default: ${DEFAULT-VALUE}).")
    private long workMillions = WorkLimit.USUAL.iterations() / MILLION;

    @Option(names = "--print", description = "Print each case in full, as it was played.")
    private boolean print;

    @Option(
            names = "--replay",
            paramLabel = "FILE",
            description = "Play this printed case, from its own seed on. Each seed gives it other delays.")
    private @Nullable Path replay;

    @Override
    public Integer call() throws InterruptedException, ExecutionException, IOException {
        Set<Feature> allowed = features.isEmpty() ? EnumSet.allOf(Feature.class) : EnumSet.copyOf(features);
        without.forEach(allowed::remove);
        Menu menu = new Menu(allowed, Set.copyOf(with));
        Case kept = replay == null ? null : CaseReader.read(Files.readString(replay));
        long first = Objects.requireNonNullElse(firstSeed, kept == null ? 0L : kept.seed());
        int count = Objects.requireNonNullElse(seeds, firstSeed == null ? 1_000 : 1);
        List<Long> all =
                only.isEmpty() ? LongStream.range(first, first + count).boxed().toList() : only;
        Findings findings = new Findings(shrink);
        try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
            for (List<Long> some : Lists.partition(all, SEEDS_AT_A_TIME)) {
                List<Future<Verdict>> verdicts = some.stream()
                        .map(seed -> pool.submit(() -> play(kept == null ? Case.drawn(seed, menu) : kept.with(seed))))
                        .toList();
                for (Future<Verdict> verdict : verdicts) {
                    findings.add(verdict.get());
                    if (print) {
                        System.out.println(verdict.get().describe());
                    }
                }
                System.err.println(findings.score());
            }
            for (Future<String> report : findings.examples().stream()
                    .map(failed -> pool.submit(() -> report(failed)))
                    .toList()) {
                System.out.println(report.get());
            }
        }
        System.out.println(findings);
        return findings.isClean() ? 0 : findings.hasWrongSeeds() ? 1 : ONLY_SLOW;
    }

    private Verdict play(Case plan) {
        return Trial.play(plan, plan.blueprint().read(), new WorkLimit(workMillions * MILLION));
    }

    private String report(Verdict failed) throws IOException {
        String report = Findings.report(failed);
        if (keep != null) {
            Files.writeString(
                    Files.createDirectories(keep).resolve(failed.played().seed() + ".case"), report);
        }
        return report;
    }
}
