package org.crosswalk.lab.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.lab.simulation.script.Case;
import org.crosswalk.lab.simulation.script.Menu;
import org.junit.jupiter.api.Test;

class FindingsTest {
    private final Findings findings = new Findings(0);

    @Test
    void slowSeedsAreCountedApartFromWrongOnesAndAreNoPass() {
        add(1, null);
        add(2, new WorkLimit.Exceeded());
        assertThat(findings.isClean()).isFalse();
        assertThat(findings.hasWrongSeeds()).isFalse();

        add(3, new AssertionError("a step is skipped"));
        assertThat(findings.hasWrongSeeds()).isTrue();
        assertThat(findings.toString())
                .contains("1 seeds are too slow, first [2]")
                .endsWith("1 passed, 0 undecided, 1 slow, 1 wrong");
    }

    private void add(long seed, Throwable failure) {
        findings.add(new Verdict(Case.drawn(seed, Menu.without()), List.of(), failure, Map.of()));
    }
}
