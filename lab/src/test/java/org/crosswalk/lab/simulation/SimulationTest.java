package org.crosswalk.lab.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertNotEquals;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.crosswalk.lab.simulation.script.Case;
import org.crosswalk.lab.simulation.script.Feature;
import org.crosswalk.lab.simulation.script.Menu;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SimulationTest {
    /** Lost disks and the staged features have tests of their own, and long histories take too long. */
    private static final Menu MENU =
            Menu.without(Feature.WIPES, Feature.RESTORES, Feature.HOT_ROWS).unstaged();

    private static final int SEEDS = 400;

    @Test
    void aFixedSetOfSeedsKeepsEveryPromise() {
        requirePasses(SEEDS, MENU);
    }

    @ParameterizedTest
    @EnumSource(names = {"ID_CHURN", "JOIN_UPDATES", "KEY_REUSE", "LEG_OUTAGES"})
    void stagedFeaturesKeepEveryPromise(Feature staged) {
        // The one that is left out is the known gap edits-race-on-cycles-that-contradict-each-other.case.
        requirePasses(
                LongStream.range(0, 25)
                        .filter(seed -> staged != Feature.ID_CHURN || seed != 8)
                        .toArray(),
                new Menu(MENU.allowed(), EnumSet.of(staged, Feature.LEG_OUTAGES)));
    }

    @ParameterizedTest
    @EnumSource(names = {"NESTED_IDS", "CONTESTS"})
    void dearStagedFeaturesKeepEveryPromise(Feature staged) {
        stagedFeaturesKeepEveryPromise(staged);
    }

    @Test
    void undosKeepEveryPromise() {
        Set<Feature> allowed = EnumSet.range(Feature.COMPOSITES, Feature.CRASHES);
        allowed.addAll(Set.of(Feature.CYCLES, Feature.FILTERS, Feature.CONVERSIONS));
        requirePasses(60, new Menu(allowed, Set.of(Feature.UNDOS)));
    }

    @ParameterizedTest
    @EnumSource(names = {"EXPRESSIONS", "FAILING_CONDITIONS"})
    void soDoTheMappingsThatAreDrawnOnRequest(Feature feature) {
        Menu calm = Menu.without(
                        Feature.WIPES, Feature.RESTORES, Feature.HOT_ROWS, Feature.CAMPUSES, Feature.INVENTED_IDS)
                .unstaged();
        requirePasses(60, new Menu(calm.allowed(), Set.of(feature)));
    }

    @Test
    void lostDisksAreRecovered() {
        Set<Feature> allowed =
                Set.of(Feature.CYCLES, Feature.MARKS, Feature.CONCURRENCY, Feature.CUTS, Feature.CRASHES);
        requirePasses(50, new Menu(allowed, Set.of(Feature.WIPES, Feature.RESTORES, Feature.FULL_DISKS)));
    }

    @Test
    void soAreSeveralAtOnceAndDuringAChangeOfDefinition() {
        Set<Feature> allowed = Set.of(Feature.CYCLES, Feature.MARKS, Feature.CONCURRENCY, Feature.JOINS);
        requirePasses(30, new Menu(allowed, Set.of(Feature.SEVERAL_DISKS)));
        requirePasses(30, new Menu(allowed, Set.of(Feature.SEVERAL_DISKS, Feature.REDEFINITIONS)));
    }

    @ParameterizedTest
    @ValueSource(
            longs = {
                3047085, // A lifted hold brings back what the edit deletes.
                3088554, // An echo passes in an alias.
                3010877, // A later transaction derives an old insert again.
                3062285, // A derivation is void only with an unsealed edit, and must not be forgotten.
                7348050, // A gathered row is derived again while another derivation covers it.
                3015962 // An echo that could not be computed passes in a table.
            })
    void rareCasesKeepEveryPromise(long seed) {
        Verdict verdict = Trial.play(seed, Menu.without().unstaged());
        assertNull(verdict.failure(), verdict::describe);
    }

    @ParameterizedTest
    @ValueSource(
            longs = {
                3092579, // Many placeholders are all bound to each other at once.
                7075779 // A text grows on a cycle that also invents.
            })
    void knotsKeepEveryPromise(long seed) {
        rareCasesKeepEveryPromise(seed);
    }

    /** Its iterations are of the cheapest kind, so five seconds have room for more of them. */
    @Test
    void aHiddenRowThatNoChildAsksForRivalsALoan() {
        Case knot = Case.drawn(2081973, Menu.without().unstaged());
        Verdict verdict = Trial.play(knot, knot.blueprint().read(), new WorkLimit(335_000_000));
        assertNull(verdict.failure(), verdict::describe);
    }

    @Test
    void rankedCyclesThatInventIdsEndInTime() {
        rareCasesKeepEveryPromise(7016572);
    }

    @Test
    void aCaseThatWorksPastItsLimitIsSlow() {
        Case drawn = Case.drawn(0, MENU);
        assertEquals(
                "TooSlow",
                Trial.play(drawn, drawn.blueprint().read(), new WorkLimit(1_000))
                        .kind());
    }

    @Test
    void aMarkerThatABindingBringsLateLeavesThePastAsItWas() {
        Menu calm = Menu.without(Feature.CAMPUSES, Feature.MARKS, Feature.HOT_ROWS, Feature.WIPES, Feature.RESTORES);
        Set<Feature> required = EnumSet.of(
                Feature.CYCLES,
                Feature.INVENTED_IDS,
                Feature.PLACEHOLDER_EDITS,
                Feature.UNIQUES,
                Feature.DEFAULTS,
                Feature.CONCURRENCY,
                Feature.ACCEPT_DELETES,
                Feature.RANKS,
                Feature.CONVERSIONS,
                Feature.FAILING_CASTS,
                Feature.OFFLINE,
                Feature.UNDOS);
        Verdict verdict = Trial.play(5802529, new Menu(calm.allowed(), required).unstaged());
        assertNull(verdict.failure(), verdict::describe);
    }

    private static void requirePasses(int seeds, Menu menu) {
        requirePasses(LongStream.range(0, seeds).toArray(), menu);
    }

    private static void requirePasses(long[] seeds, Menu menu) {
        Findings findings = new Findings(1);
        LongStream.of(seeds).parallel().mapToObj(seed -> Trial.play(seed, menu)).forEachOrdered(findings::add);
        assertTrue(
                findings.isClean(),
                () -> findings.examples().stream()
                        .map(Findings::report)
                        .collect(Collectors.joining("\n", "", findings.toString())));
        assertEquals(seeds.length + " passed, 0 undecided, 0 slow, 0 wrong", findings.score(), findings::toString);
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
                    Trial.play(played, played.blueprint().read(), WorkLimit.USUAL)
                            .describe());
        }
    }
}
