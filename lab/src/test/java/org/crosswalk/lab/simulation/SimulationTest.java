package org.crosswalk.lab.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.crosswalk.lab.simulation.script.Case;
import org.crosswalk.lab.simulation.script.Feature;
import org.crosswalk.lab.simulation.script.Menu;
import org.junit.jupiter.api.Test;

class SimulationTest {
    /** Lost disks have a test of their own, and rows with long histories do not yet keep every promise. */
    private static final Menu MENU = Menu.without(Feature.WIPES, Feature.RESTORES, Feature.HOT_ROWS);

    private static final int SEEDS = 400;

    /** The seeds that do not pass, and why. docs/testing.md lists them too. */
    private static final Map<Long, String> NOT_PASSING = Map.of(
            14L, "known wrong: the engine takes too long on a cycle that computes keys and has a cross product",
            368L, "known wrong: the engine takes too long on a cycle that computes keys from placeholders",
            342L, "known wrong: the engine takes too long",
            376L, "known wrong: the breaker cuts a dispute short, and the tables differ",
            299L, "trips the breaker, though its tables are right");

    private static final Set<String> KNOWN_KINDS = Set.of("TooSlow", "PeersConverge after the breaker");

    @Test
    void aFixedSetOfSeedsKeepsEveryPromise() {
        requirePasses(SEEDS, MENU, NOT_PASSING.keySet());
    }

    @Test
    void undosMeanWhatTheReferenceSays() {
        Set<Feature> allowed = EnumSet.range(Feature.COMPOSITES, Feature.CRASHES);
        allowed.addAll(Set.of(Feature.CYCLES, Feature.FILTERS, Feature.CONVERSIONS));
        requirePasses(60, new Menu(allowed, Set.of(Feature.UNDOS)), Set.of());
    }

    @Test
    void lostDisksAreRecovered() {
        Set<Feature> allowed =
                Set.of(Feature.CYCLES, Feature.MARKS, Feature.CONCURRENCY, Feature.CUTS, Feature.CRASHES);
        requirePasses(50, new Menu(allowed, Set.of(Feature.WIPES, Feature.RESTORES, Feature.FULL_DISKS)), Set.of());
    }

    /** Whether an excepted seed runs out of time first depends on the machine. It may not fail in any other way, or pass. */
    private static void requirePasses(int seeds, Menu menu, Set<Long> excepted) {
        Findings findings = new Findings(1);
        Set<Long> notPassed = new TreeSet<>();
        LongStream.range(0, seeds)
                .parallel()
                .mapToObj(seed -> Trial.play(seed, menu))
                .forEachOrdered(verdict -> {
                    long seed = verdict.played().seed();
                    if (verdict.failure() != null || verdict.hasGivenUp()) {
                        notPassed.add(seed);
                    }
                    if (!excepted.contains(seed) || !KNOWN_KINDS.contains(verdict.kind())) {
                        findings.add(verdict);
                    }
                });

        assertTrue(
                findings.isClean(),
                () -> findings.examples().stream()
                        .map(Findings::report)
                        .collect(Collectors.joining("\n", "", findings.toString())));
        assertEquals(new TreeSet<>(excepted), notPassed, "the seeds that do not pass");
    }

    @Test
    void aCaseReplaysExactlyFromItsSeedAndFromTheEditsThatItDrew() {
        for (long seed = 0; seed < 10; seed++) {
            Verdict first = Trial.play(seed, MENU);
            Case played = first.played();
            assertNotEquals(List.of(), first.attempts());
            assertEquals(first.describe(), Trial.play(seed, MENU).describe());
            assertEquals(
                    first.describe(),
                    Trial.play(played, played.blueprint().read(), Trial.MOST_ENGINE_MS)
                            .describe());
        }
    }
}
