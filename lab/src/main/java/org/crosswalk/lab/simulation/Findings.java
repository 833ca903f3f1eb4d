package org.crosswalk.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.lab.simulation.script.Case;

/** Sums up the verdicts of many seeds. */
final class Findings {
    private static final int SEEDS_NAMED = 8;

    private final int examplesOfEachKind;
    private final Map<String, Long> tally = new TreeMap<>();
    private final Map<String, List<Long>> failedSeeds = new TreeMap<>();
    private final List<Verdict> examples = new ArrayList<>();
    private long passed;

    Findings(int examplesOfEachKind) {
        this.examplesOfEachKind = examplesOfEachKind;
    }

    static String report(Verdict failed) {
        Case played = failed.played();
        return "Seed %d fails, with %s:%n%s"
                .formatted(
                        played.seed(),
                        played.features(),
                        Shrinker.shrink(failed).describe().indent(4));
    }

    void add(Verdict verdict) {
        verdict.tally().forEach((what, count) -> tally.merge(what, count, Long::sum));
        if (verdict.failure() == null) {
            passed++;
            return;
        }
        List<Long> seeds = failedSeeds.computeIfAbsent(verdict.kind(), _ -> new ArrayList<>());
        seeds.add(verdict.played().seed());
        if (seeds.size() <= examplesOfEachKind) {
            examples.add(verdict);
        }
    }

    List<Verdict> examples() {
        return examples;
    }

    boolean isClean() {
        return failedSeeds.isEmpty();
    }

    String score() {
        return "%d passed, %d failed"
                .formatted(
                        passed,
                        failedSeeds.values().stream().mapToInt(List::size).sum());
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        tally.forEach((what, count) -> text.append("%9d %s%n".formatted(count, what)));
        failedSeeds.forEach((kind, seeds) -> text.append("%9d seeds fail %s, first %s%n"
                .formatted(seeds.size(), kind, seeds.stream().limit(SEEDS_NAMED).toList())));
        return text.append(score()).toString();
    }
}
