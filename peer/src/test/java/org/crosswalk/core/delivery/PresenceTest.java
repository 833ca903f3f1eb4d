package org.crosswalk.core.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PresenceTest {
    private static final long NONE = Long.MAX_VALUE;

    private final OwnLoad own = new OwnLoad();
    private final Presence presence = new Presence(own);

    @BeforeEach
    void greet() {
        presence.greeted(0, true);
    }

    private void timeOut() {
        presence.timedOut(presence.deadlineMs(true, NONE));
        assertThat(presence.isBehind()).isTrue();
    }

    @Test
    void aNeighbourThatOwesNothingMayBeSilentForEver() {
        assertThat(presence.deadlineMs(false, NONE)).isEqualTo(NONE);
    }

    @Test
    void progressDoesNotExcuseAnOldMessageButBeingBusyDoes() {
        presence.progressed(3_000);
        assertThat(presence.deadlineMs(true, 100)).isEqualTo(4_100);

        presence.heardBusy(3_500);
        assertThat(presence.deadlineMs(true, 100)).isEqualTo(7_500);
    }

    @Test
    void aPeerThatHasOversleptBlamesNobody() {
        own.begin(15_000, 1_000);

        assertThat(presence.deadlineMs(true, 100)).isEqualTo(19_000);
    }

    @Test
    void aBusyPeerStillGivesUpOnASilentNeighbour() {
        for (long nowMs = 900; nowMs < 4_000; nowMs += 900) {
            own.took(900);
            own.begin(nowMs, nowMs);
        }

        assertThat(own.isBusy()).isTrue();
        assertThat(presence.deadlineMs(true, 100)).isEqualTo(4_000);
    }

    @Test
    void aShortSilenceIsForgivenAndALongOneWithALongBacklogIsNot() {
        timeOut();
        presence.noteQueued(8_001);
        presence.progressed(9_000);
        assertThat(presence.isBehind()).isFalse();

        timeOut();
        presence.noteQueued(8_001);
        presence.progressed(30_000);
        assertThat(presence.isBehind()).isTrue();
        presence.caughtUp(30_000, Long.MAX_VALUE);
        assertThat(presence.isBehind()).isFalse();
    }

    @Test
    void aConnectionThatDropsUnderStrainIsForgivenUnlessItsPeerRestarts() {
        presence.heardBusy(1_000);
        presence.disconnected(2_000);
        timeOut();
        presence.greeted(5_000, false);
        assertThat(presence.isBehind()).isFalse();

        presence.disconnected(6_000);
        timeOut();
        presence.greeted(9_000, true);
        assertThat(presence.isBehind()).isTrue();
    }

    @Test
    void anIdleNeighbourThatHasBeenAwayHasABacklog() {
        presence.disconnected(20_000);
        timeOut();
        presence.greeted(22_000, false);

        assertThat(presence.isBehind()).isTrue();
    }
}
