package org.crosswalk.core.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import org.crosswalk.core.storage.Limits;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Home's sheets are stuck before a relay, and before a peer that stays away. Aside follows home through the relay, and gets none of them. */
class LateAnswersTest {
    private static final int SHEETS = 400;
    private static final int GRADES = 30;
    private static final int PROMISED_MS = 10_000;

    private final Peers peers = new Peers(
            Limits.USUAL,
            "home.grade -> relay.grade",
            "relay.grade -> beyond.grade",
            "home.grade -> away.grade",
            "home.other -> relay.other",
            "relay.other -> aside.other");

    private final Peers.Peer home = peers.peer("home");
    private final Peers.Peer aside = peers.peer("aside");

    @BeforeEach
    void bringTheRelayBackWhileHomeIsBusy() {
        home.submit("other", 1);
        peers.runFor(1_000);
        peers.disconnect("home", "relay");
        peers.disconnect("away");
        for (int sheet = 0; sheet < SHEETS; sheet++) {
            home.submitGrades(GRADES);
        }
        peers.runFor(30_000);
        home.turnMs = 200;
        peers.runFor(2_000);
        peers.connect("home", "relay");
        // The relay passes on the notices first.
        peers.runFor(1_500);
    }

    @Test
    void theyGoAtOnceOnlyWhereTheirWaveHasBeen() {
        long before = aside.receivedBytes;
        peers.runFor(PROMISED_MS - 1_500);

        assertThat(peers.peer("beyond").grades()).isEqualTo(SHEETS * GRADES);
        assertThat(aside.receivedBytes - before).isLessThan(SHEETS);
    }

    @Test
    void theOthersGetThemLater() {
        peers.runFor(PROMISED_MS - 1_500);
        long before = aside.receivedBytes;
        peers.runFor(PROMISED_MS);

        assertThat(aside.receivedBytes - before).isGreaterThan((long) Long.BYTES * SHEETS);
    }
}
