package org.crosswalk.lab.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.lab.simulation.script.Case;

/** Sums up the verdicts of many seeds. */
final class Findings {
    private static final int SEEDS_NAMED = 20;

    private final int examplesOfEachKind;
    private final Map<String, Long> tally = new TreeMap<>();
    private final Map<String, List<Long>> wrongSeeds = new TreeMap<>();
    private final Map<String, List<Long>> undecidedSeeds = new TreeMap<>();
    private final List<Long> slowSeeds = new ArrayList<>();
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
        if (verdict.kind().isEmpty()) {
            verdict.undecided()
                    .ifPresentOrElse(
                            why -> undecidedSeeds
                                    .computeIfAbsent(why, _ -> new ArrayList<>())
                                    .add(verdict.played().seed()),
                            () -> passed++);
            return;
        }
        List<Long> seeds =
                verdict.isSlow() ? slowSeeds : wrongSeeds.computeIfAbsent(verdict.kind(), _ -> new ArrayList<>());
        seeds.add(verdict.played().seed());
        if (seeds.size() <= examplesOfEachKind) {
            examples.add(verdict);
        }
    }

    List<Verdict> examples() {
        return examples;
    }

    boolean isClean() {
        return !hasWrongSeeds() && slowSeeds.isEmpty();
    }

    boolean hasWrongSeeds() {
        return !wrongSeeds.isEmpty();
    }

    String score() {
        return "%d passed, %d undecided, %d slow, %d wrong"
                .formatted(passed, count(undecidedSeeds), slowSeeds.size(), count(wrongSeeds));
    }

    @Override
    public String toString() {
        StringBuilder text = new StringBuilder();
        tally.forEach((what, count) -> text.append("%9d %s%n".formatted(count, what)));
        undecidedSeeds.forEach((why, seeds) -> text.append(line(why, seeds)));
        if (!slowSeeds.isEmpty()) {
            text.append(line("are too slow", slowSeeds));
        }
        wrongSeeds.forEach((kind, seeds) -> text.append(line("fail " + kind, seeds)));
        return text.append(score()).toString();
    }

    private static String line(String what, List<Long> seeds) {
        return "%9d seeds %s, first %s%n"
                .formatted(seeds.size(), what, seeds.stream().limit(SEEDS_NAMED).toList());
    }

    private static int count(Map<String, List<Long>> groups) {
        return groups.values().stream().mapToInt(List::size).sum();
    }
}
