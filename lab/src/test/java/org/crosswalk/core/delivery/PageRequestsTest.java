package org.crosswalk.core.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import org.crosswalk.core.storage.Limits;
import org.junit.jupiter.api.Test;

/** Home's grades reach far through the relay. The only other way between the two passes three peers that have nothing of home's. */
class PageRequestsTest {
    private static final int PROMISED_MS = 10_000;

    private final Peers peers = new Peers(
            Limits.USUAL,
            "home.grade -> relay.grade",
            "relay.grade -> far.grade",
            "one.other -> home.other",
            "two.other -> one.other",
            "three.other -> two.other",
            "far.other -> three.other");

    private final Peers.Peer far = peers.peer("far");

    /** Returns when home has sealed the grade, and before the relay has passed that on. */
    private void loseTheSealWithTheRelay() {
        peers.peer("home").submitGrades(1);
        assertThat(peers.runUntil(() -> peers.peer("relay").grades() == 1, PROMISED_MS))
                .isTrue();
        peers.disconnect("relay");
        assertThat(far.grades()).isZero();
    }

    @Test
    void aSealComesRoundAnAbsentRelay() {
        loseTheSealWithTheRelay();

        assertThat(peers.runUntil(() -> far.grades() == 1, PROMISED_MS)).isTrue();
    }

    @Test
    void aRequestOutlastsAConnectionThatIsReplacedWithinOneTurn() {
        peers.disconnect("one", "two");
        loseTheSealWithTheRelay();
        peers.runFor(30_000);
        peers.connect("two", "three");
        peers.runFor(PROMISED_MS);
        peers.connect("one", "two");

        assertThat(peers.runUntil(() -> far.grades() == 1, PROMISED_MS)).isTrue();
    }

    @Test
    void aSealComesAsSoonAsThereIsAWay() {
        peers.disconnect("one", "two");
        loseTheSealWithTheRelay();
        peers.runFor(30_000);
        long received = peers.peer("two").receivedBytes;
        peers.runFor(30_000);
        assertThat(far.grades()).isZero();
        assertThat(peers.peer("two").receivedBytes).isEqualTo(received);
        peers.connect("one", "two");

        assertThat(peers.runUntil(() -> far.grades() == 1, PROMISED_MS)).isTrue();
    }
}
