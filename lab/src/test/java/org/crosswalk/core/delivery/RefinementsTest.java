package org.crosswalk.core.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.crosswalk.core.storage.Limits;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each of home's sheets is stuck on its way to three peers. Near has all that it needs. */
class RefinementsTest {
    private static final int SHEETS = 400;
    private static final int GRADES = 30;
    private static final int PROMISED_MS = 10_000;
    private static final List<String> ABSENT = List.of("one", "two", "three");

    private final Peers peers = new Peers(
            Limits.USUAL,
            "home.grade -> near.grade",
            "home.grade -> one.grade",
            "home.grade -> two.grade",
            "home.grade -> three.grade");

    private final Peers.Peer home = peers.peer("home");
    private final Peers.Peer near = peers.peer("near");

    @BeforeEach
    void enterTheSheets() {
        ABSENT.forEach(peers::disconnect);
        for (int sheet = 0; sheet < SHEETS; sheet++) {
            home.submitGrades(GRADES);
        }
        peers.runFor(30_000);
        assertThat(near.grades()).isEqualTo(SHEETS * GRADES);
    }

    @Test
    void theirReturnCostsABystanderLessThanAByteForAStuckChange() {
        home.turnMs = 200;
        peers.runFor(2_000);
        long before = near.receivedBytes;
        for (String name : ABSENT) {
            peers.connect(name);
            peers.runFor(5_000);
        }
        peers.runFor(PROMISED_MS);

        ABSENT.forEach(name -> assertThat(peers.peer(name).grades()).isEqualTo(SHEETS * GRADES));
        assertThat(near.receivedBytes - before).isLessThan((long) ABSENT.size() * SHEETS * GRADES);
    }

    @Test
    void oneThatReturnsAloneShowsAllInTime() {
        peers.connect("one");
        peers.runFor(PROMISED_MS);

        assertThat(peers.peer("one").grades()).isEqualTo(SHEETS * GRADES);
    }

    @Test
    void oneThatReturnsAloneShowsAllAlthoughHomeStaysBusy() {
        home.turnMs = 200;
        peers.runFor(2_000);
        peers.connect("one");
        peers.runFor(PROMISED_MS);

        assertThat(peers.peer("one").grades()).isEqualTo(SHEETS * GRADES);
    }
}
