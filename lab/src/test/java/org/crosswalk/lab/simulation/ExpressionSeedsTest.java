package org.crosswalk.lab.simulation;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.Set;
import java.util.stream.LongStream;
import org.crosswalk.lab.simulation.script.Feature;
import org.crosswalk.lab.simulation.script.Menu;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The mappings that the simulator draws only on request. */
class ExpressionSeedsTest {
    private static final int SEEDS = 60;

    @ParameterizedTest
    @EnumSource(names = {"EXPRESSIONS", "FAILING_CONDITIONS"})
    void theyMeanWhatTheReferenceSays(Feature feature) {
        Menu calm = Menu.without(
                        Feature.WIPES, Feature.RESTORES, Feature.HOT_ROWS, Feature.CAMPUSES, Feature.INVENTED_IDS)
                .unstaged();
        Menu menu = new Menu(calm.allowed(), Set.of(feature));
        Findings findings = new Findings(1);
        LongStream.range(0, SEEDS)
                .parallel()
                .mapToObj(seed -> Trial.play(seed, menu))
                .forEachOrdered(findings::add);
        assertEquals(SEEDS + " passed, 0 undecided, 0 slow, 0 wrong", findings.score(), findings::toString);
    }
}
