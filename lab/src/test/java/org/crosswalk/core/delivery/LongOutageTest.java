package org.crosswalk.core.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import org.crosswalk.core.storage.Limits;
import org.junit.jupiter.api.Test;

/** So many of home's grades are stuck between the relay and far that their notices are several windows long. */
class LongOutageTest {
    private static final int SHEETS = 7_500;
    private static final int GRADES = 30;

    private final Peers peers = new Peers(Limits.USUAL, "home.grade -> relay.grade", "relay.grade -> far.grade");
    private final Peers.Peer home = peers.peer("home");
    private final Peers.Peer relay = peers.peer("relay");

    @Test
    void aNewConnectionIsNotSentAllNoticesAtOnce() {
        peers.disconnect("far");
        for (int sheet = 0; sheet < SHEETS; sheet++) {
            home.submitGrades(GRADES);
        }
        assertThat(peers.runUntil(() -> home.commits == SHEETS, 600_000)).isTrue();
        peers.runFor(10_000);
        Peers.Line back = peers.line("relay", "home");
        long before = home.receivedBytes;

        back.bytesPerSecond = 100_000;
        peers.connect("home", "relay");
        assertThat(peers.runUntil(() -> back.queuedBytes() > 1.2 * Flow.MOST_UNREAD_BYTES, 60_000))
                .isFalse();
        assertThat(home.receivedBytes - before).isGreaterThan(3L * Flow.MOST_UNREAD_BYTES / 2);

        home.submitGrades(1);
        peers.runFor(10_000);
        assertThat(relay.grades()).isEqualTo(SHEETS * GRADES + 1);
    }
}
