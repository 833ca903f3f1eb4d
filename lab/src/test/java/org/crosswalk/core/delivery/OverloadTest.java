package org.crosswalk.core.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import org.crosswalk.core.storage.Limits;
import org.junit.jupiter.api.Test;

/** Home's grades go to the hub, and to far. Nothing of home's goes to the bystander. */
class OverloadTest {
    private static final int PROMISED_MS = 10_000;

    /** An origin has 20 changes under way. */
    private final Peers peers = new Peers(
            new Limits(10, 2_000, 256),
            "home.grade -> hub.grade",
            "home.grade -> far.grade",
            "home.other -> keeper.other",
            "far.other -> bystander.other");

    private final Peers.Peer home = peers.peer("home");
    private final Peers.Peer hub = peers.peer("hub");
    private final Peers.Peer far = peers.peer("far");
    private final Peers.Peer bystander = peers.peer("bystander");

    private void submitSheets(int count) {
        for (int sheet = 0; sheet < count; sheet++) {
            home.submitGrades(10);
        }
    }

    @Test
    void aBusyNeighbourHoldsBackTheOriginAndCostsOthersLittle() {
        hub.turnMs = 9_000;
        hub.saysBusy = true;
        long bystandersBytes = bystander.receivedBytes;
        submitSheets(20);

        assertThat(peers.runUntil(() -> home.commits * 10 > hub.grades() + 40, 120_000))
                .isFalse();
        assertThat(home.commits).isBetween(5, 19);
        assertThat(bystander.receivedBytes - bystandersBytes).isLessThan(Followers.FEW_BYTES);

        hub.turnMs = 0;
        assertThat(peers.runUntil(() -> hub.grades() == 200 && far.grades() == 200, 60_000))
                .isTrue();
    }

    @Test
    void aBusyNeighbourDelaysNothingThatDoesNotGoThere() {
        hub.turnMs = 60_000;
        hub.saysBusy = true;
        peers.runFor(200);
        submitSheets(1);

        assertThat(peers.runUntil(() -> far.grades() == 10, PROMISED_MS)).isTrue();
    }

    @Test
    void aFrozenNeighbourHoldsUpNobody() {
        hub.turnMs = 60_000;
        peers.runFor(200);
        submitSheets(20);

        assertThat(peers.runUntil(() -> far.grades() == 200, PROMISED_MS)).isTrue();
    }

    @Test
    void aBusyNeighbourThatFreezesHoldsUpNobody() {
        hub.turnMs = 60_000;
        hub.saysBusy = true;
        peers.runFor(200);
        submitSheets(20);
        peers.runFor(20_000);
        hub.saysBusy = false;

        assertThat(peers.runUntil(() -> far.grades() == 200, PROMISED_MS)).isTrue();
    }

    @Test
    void aNeighbourThatWasSilentForAMomentHoldsBackTheOriginAgain() {
        hub.turnMs = 9_000;
        peers.runFor(200);
        submitSheets(20);
        peers.runFor(6_000);
        assertThat(home.commits).isEqualTo(20);
        hub.saysBusy = true;
        peers.runFor(1_000);
        submitSheets(20);
        peers.runFor(20_000);

        assertThat(home.commits).isLessThan(30);
    }

    @Test
    void aSlowLineHoldsUpNobodyElse() {
        peers.line("home", "hub").bytesPerSecond = 300;
        for (int second = 1; second <= 60; second++) {
            submitSheets(2);
            peers.runFor(1_000);
            assertThat(far.grades()).isGreaterThanOrEqualTo(20 * (second - PROMISED_MS / 1_000));
        }
        assertThat(hub.grades()).isLessThan(600);

        assertThat(peers.runUntil(() -> hub.grades() == 1_200, 600_000)).isTrue();
    }

    @Test
    void anOutageCostsABystanderNoMoreWhenItLastsLonger() {
        peers.disconnect("hub");
        long[] received = new long[2];
        for (int half = 0; half < 2; half++) {
            for (int second = 0; second < 20; second++) {
                submitSheets(10);
                peers.runFor(1_000);
            }
            peers.runFor(PROMISED_MS);
            received[half] = bystander.receivedBytes;
        }
        assertThat(far.grades()).isEqualTo(4_000);
        assertThat(received[1]).isEqualTo(received[0]);

        peers.connect("hub");
        peers.runFor(200_000);
        assertThat(hub.grades()).isEqualTo(4_000);
        assertThat(bystander.receivedBytes - received[1]).isLessThan(2L * Followers.FEW_BYTES);
        assertThat(bystander.held()).isZero();
    }
}
