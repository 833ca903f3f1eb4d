package org.crosswalk.core.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import org.crosswalk.core.storage.Limits;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Grades go from first through home to a peer that says that it is busy, and takes nothing. Other rows go from both to far. */
class SlowNeighbourTest {
    private static final int PROMISED_MS = 10_000;
    private static final int SHEET = 500;
    private static final int SHEETS = 60;

    private final Peers peers = new Peers(
            Limits.USUAL,
            "first.grade -> home.grade",
            "home.grade -> slow.grade",
            "first.other -> far.other",
            "home.other -> far.other");

    private final Peers.Peer first = peers.peer("first");
    private final Peers.Peer home = peers.peer("home");
    private final Peers.Peer slow = peers.peer("slow");
    private final Peers.Peer far = peers.peer("far");

    @BeforeEach
    void beginALongTurn() {
        slow.turnMs = 60_000;
        slow.saysBusy = true;
        peers.runFor(200);
    }

    private static void importAt(Peers.Peer origin) {
        for (int sheet = 0; sheet < SHEETS; sheet++) {
            origin.submitGrades(SHEET);
        }
    }

    private void requireOthersInTime(Peers.Peer origin, Runnable eachSecond) {
        for (int second = 1; second <= 30; second++) {
            eachSecond.run();
            origin.submit("other", 1);
            peers.runFor(1_000);
            assertThat(far.count("other")).isGreaterThan(second - PROMISED_MS / 1_000);
        }
    }

    @Test
    void anImportIsHeldBackAndTheOriginsOtherEditsAreNot() {
        importAt(home);
        requireOthersInTime(home, () -> {});
        assertThat(home.grades()).isLessThanOrEqualTo(2 * Limits.USUAL.unsealedRows() + SHEET);

        slow.turnMs = 0;
        assertThat(peers.runUntil(() -> slow.grades() == SHEETS * SHEET, 60_000))
                .isTrue();
    }

    @Test
    void theImportGoesOnWhenThatNeighbourFreezes() {
        importAt(home);
        requireOthersInTime(home, () -> {});
        slow.saysBusy = false;

        assertThat(peers.runUntil(() -> home.grades() == SHEETS * SHEET, PROMISED_MS))
                .isTrue();
    }

    @Test
    void aFewEditsThatWaitTwoHopsAwayDelayNoOthers() {
        requireOthersInTime(first, () -> first.submitGrades(100));
    }

    @Test
    void whereOthersAreBusyTooItIsWaitedFor() {
        far.turnMs = 500;
        far.saysBusy = true;
        peers.runFor(1_000);
        first.submitGrades(10);
        peers.runFor(30_000);
        assertThat(home.grades()).isZero();

        far.turnMs = 0;
        assertThat(peers.runUntil(() -> home.grades() == 10, PROMISED_MS)).isTrue();
    }

    @Test
    void anImportAloneIsNotSealedAndKeepsToItsWindow() {
        importAt(first);
        peers.runFor(30_000);

        assertThat(first.grades()).isLessThanOrEqualTo(2 * Limits.USUAL.unsealedRows() + SHEET);
        assertThat(home.grades()).isZero();
    }

    @Test
    @ExpectedToFail(
            "a relay cannot know that the origin has other edits, and waits for a busy neighbour that has much to take")
    void anImportThatWaitsTwoHopsAwayDelaysNoOthers() {
        importAt(first);
        requireOthersInTime(first, () -> {});
    }
}
