package org.crosswalk.core.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.crosswalk.core.storage.Limits;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Peers whose turns take as long as on a crowded machine, under a steady load. All times are virtual. */
class ShortOutageTest {
    private static final int OUTAGE_SECONDS = 20;
    private static final int PROMISED_SECONDS = 10;

    private final Peers peers =
            new Peers(Limits.USUAL, "home.grade -> hub.grade", "hub.grade -> relay.grade", "relay.grade -> far.grade");

    @ParameterizedTest
    @CsvSource({"100, true", "300, true", "100, false", "300, false"})
    void allThatWasEnteredMeanwhileShowsWithinTenSecondsOfItsEnd(int gradesInASecond, boolean isFrozen) {
        List.of("home", "hub", "relay", "far").forEach(name -> peers.peer(name).turnMs = 300);
        work(gradesInASecond, 5);
        if (isFrozen) {
            peers.line("home", "hub").bytesPerSecond = 0;
        } else {
            peers.disconnect("hub");
        }
        work(gradesInASecond, OUTAGE_SECONDS);
        peers.line("home", "hub").bytesPerSecond = Integer.MAX_VALUE;
        if (!isFrozen) {
            peers.connect("hub");
        }

        work(gradesInASecond, PROMISED_SECONDS);
        assertThat(peers.peer("far").grades()).isGreaterThanOrEqualTo(gradesInASecond * (5 + OUTAGE_SECONDS));
    }

    private void work(int gradesInASecond, int seconds) {
        for (int sheet = 0; sheet < 10 * seconds; sheet++) {
            peers.peer("home").submitGrades(gradesInASecond / 10);
            peers.runFor(100);
        }
    }
}
