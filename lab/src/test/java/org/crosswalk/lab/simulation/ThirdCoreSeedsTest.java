package org.crosswalk.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.stream.LongStream;
import org.crosswalk.lab.simulation.script.Feature;
import org.crosswalk.lab.simulation.script.Menu;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Plays fixed seeds on the third core. Each set of features is one in which fresh seeds seldom fail, since any change of timing gives a seed another run. */
@Tag("third")
class ThirdCoreSeedsTest {
    /** Invented ids have tests of their own, and long histories take too long. */
    private static final Menu PLAIN = Menu.without(
            Feature.INVENTED_IDS,
            Feature.NESTED_IDS,
            Feature.ID_CHURN,
            Feature.SELF_MAPPINGS,
            Feature.HOT_ROWS,
            Feature.WIPES,
            Feature.RESTORES);

    @Test
    void randomNetworksKeepEveryPromiseUnderFaults() {
        requirePasses(80, PLAIN);
    }

    @ParameterizedTest
    @EnumSource(names = {"CAMPUSES", "INVENTED_IDS", "UNDOS", "EXPRESSIONS", "WIPES", "SEVERAL_DISKS", "REDEFINITIONS"})
    void soDoThoseWith(Feature feature) {
        requirePasses(8, new Menu(PLAIN.unstaged().allowed(), Set.of(feature)));
    }

    private static void requirePasses(int seeds, Menu menu) {
        Findings findings = new Findings(1);
        LongStream.range(0, seeds).mapToObj(seed -> Trial.play(seed, menu)).forEach(findings::add);
        assertThat(findings.score())
                .as(() -> findings + "\n"
                        + findings.examples().stream().map(Findings::report).toList())
                .isEqualTo(seeds + " passed, 0 undecided, 0 slow, 0 wrong");
    }
}
