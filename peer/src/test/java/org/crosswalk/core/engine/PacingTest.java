package org.crosswalk.core.engine;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.delivery.Message;
import org.crosswalk.model.value.Tau;
import org.junit.jupiter.api.Test;

class PacingTest {
    private static final Tau WAVE = Tau.stamp(100, 1);

    private final Pacing pacing = new Pacing();

    @Test
    void aLongPathIsNeverPaced() {
        Cause cause = afterRewrites(0, 100);
        pacing.noteRewrite(cause);
        assertThat(cause.isPaced()).isFalse();
        assertThat(pacing.runsAway(cause)).isFalse();
        assertThat(pacing.mayJoin(cause)).isFalse();
    }

    @Test
    void aWaveThatKeepsComingBackIsPacedAndNoOtherWithIt() {
        Cause cause = afterRewrites(0, 2);
        IntStream.range(0, 8).forEach(_ -> pacing.noteRewrite(cause));
        assertThat(pacing.runsAway(cause)).isTrue();
        Cause other = new Cause(null, cause.flags(), Tau.stamp(101, 1));
        assertThat(pacing.runsAway(other)).isFalse();
        assertThat(pacing.mayJoin(other)).isFalse();
    }

    @Test
    void aWaveIsNotPacedWhileItsLapsHaveCostLessThanOrdinaryWork() {
        pacing.noteSent(afterRewrites(0, 0), 100);
        Cause cause = afterRewrites(0, 2);
        IntStream.range(0, 20).forEach(_ -> pacing.noteRewrite(cause));
        pacing.noteSent(cause, 99);
        assertThat(pacing.runsAway(cause)).isFalse();
        assertThat(pacing.mayJoin(cause)).isFalse();

        pacing.noteSent(cause, 1);
        assertThat(pacing.runsAway(cause)).isTrue();
    }

    @Test
    void noAllowanceLetsASmallWaveGoRoundForLong() {
        pacing.noteSent(afterRewrites(0, 0), 5_000);
        Cause cause = afterRewrites(0, 2);
        IntStream.range(0, 24).forEach(_ -> pacing.noteRewrite(cause));
        assertThat(pacing.runsAway(cause)).isTrue();
    }

    @Test
    void theManyMessagesOfALateFanOutAreNoLaps() {
        IntStream.range(0, 100).forEach(_ -> pacing.noteRewrite(afterRewrites(0, 1)));
        assertThat(pacing.runsAway(afterRewrites(0, 2))).isFalse();
    }

    @Test
    void aRepairGoesByItsChainAloneAndJoinsNobody() {
        Cause repair = afterRewrites(Message.REPAIR, 4);
        IntStream.range(0, 100).forEach(_ -> pacing.noteRewrite(repair));
        assertThat(pacing.runsAway(repair)).isFalse();
        assertThat(pacing.mayJoin(repair)).isFalse();
        assertThat(pacing.runsAway(repair.afterRewrite())).isTrue();
    }

    @Test
    void aLullDoublesWhenALossComesAfterIt() {
        Lulls lulls = new Lulls();
        long first = lulls.lullMs(WAVE, false);
        assertThat(lulls.lullMs(WAVE, false)).isEqualTo(first);
        assertThat(lulls.lullMs(WAVE, true)).isEqualTo(first);
        assertThat(lulls.lullMs(WAVE, false)).isEqualTo(2 * first);
    }

    private static Cause afterRewrites(int flags, int count) {
        return Stream.iterate(new Cause(null, flags, WAVE), Cause::afterRewrite)
                .skip(count)
                .findFirst()
                .orElseThrow();
    }
}
