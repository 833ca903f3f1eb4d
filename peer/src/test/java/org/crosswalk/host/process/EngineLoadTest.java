package org.crosswalk.host.process;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EngineLoadTest {
    private final EngineLoad load = new EngineLoad();
    private long nowNs = -7_000_000_000L;
    private long usedNs = 90_000_000_000L;

    @Test
    void onlyLastingWorkIsAStrain() {
        assertThat(isStrainedAfter(0.25, 60)).isFalse();
        assertThat(isStrainedAfter(1, 1)).isFalse();
        assertThat(isStrainedAfter(0.55, 8)).isTrue();
        assertThat(isStrainedAfter(0.1, 5)).isFalse();
    }

    @Test
    void aNewThreadGoesOnWhereTheLastHasEnded() {
        assertThat(isStrainedAfter(0.9, 20)).isTrue();
        usedNs = 0;
        assertThat(isStrainedAfter(0.9, 1)).isTrue();
    }

    private boolean isStrainedAfter(double cores, int seconds) {
        for (int second = 0; second < seconds; second++) {
            nowNs += 1_000_000_000;
            usedNs += (long) (cores * 1e9);
            load.look(nowNs, usedNs);
        }
        return load.isStrained();
    }
}
