package org.crosswalk.host.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.TreeMap;
import java.util.TreeSet;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.api.Status;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class QuietTest {
    private static final long LATER_NS = Quiet.LINK_PATIENCE.toNanos();

    private Quiet quiet;

    @BeforeEach
    void define(@TempDir Path folder) throws IOException {
        quiet = new Quiet(new TestNetwork(folder)
                .campus("a")
                .laptop("b")
                .students("a", "b")
                .read());
    }

    @Test
    void needsTwoIdleSweepsWithNothingInBetween() {
        assertThat(quiet.isReached(sweep(a(true, 1, true), b(false, true)), 0)).isFalse();
        assertThat(quiet.isReached(sweep(a(true, 2, true), b(false, true)), 0)).isFalse();
        assertThat(quiet.isReached(sweep(a(true, 2, true), b(false, true)), 0)).isTrue();
    }

    @Test
    void waitsForAPeerWithWorkLeftOrTooBusyToSay() {
        StatusSurvey busy = sweep(a(true, 1, true));
        busy.busy().add("b");
        for (StatusSurvey sweep : List.of(sweep(a(false, 1, true), b(false, true)), busy)) {
            assertThat(quiet.isReached(sweep, 0) || quiet.isReached(sweep, 9 * LATER_NS))
                    .isFalse();
        }
    }

    @Test
    void givesAMissingLinkTimeAndThenCallsItCut() {
        StatusSurvey sweep = sweep(a(true, 1, true), b(false, false));
        assertThat(quiet.isReached(sweep, 0) || quiet.isReached(sweep, LATER_NS - 1))
                .isFalse();
        assertThat(quiet.isReached(sweep, LATER_NS)).isTrue();
        assertThat(quiet.cutLinks(sweep)).containsExactly("a - b");
    }

    @Test
    void doesNotWaitForTheLinkOfAPeerThatIsOfflineOrDown() {
        StatusSurvey down = sweep(a(true, 1, false));
        down.silent().add("b");
        for (StatusSurvey sweep : List.of(sweep(a(true, 1, false), b(true, false)), down)) {
            quiet.isReached(sweep, 0);
            assertThat(quiet.isReached(sweep, 0)).isTrue();
        }
    }

    @Test
    void givesTimeToASilentPeerThatItsNeighbourStillHears() {
        StatusSurvey sweep = sweep(a(true, 1, true));
        sweep.silent().add("b");
        assertThat(quiet.isReached(sweep, 0) || quiet.isReached(sweep, 1)).isFalse();
        assertThat(quiet.isReached(sweep, LATER_NS)).isTrue();
    }

    private static Status a(boolean idle, long activity, boolean connected) {
        return status("a", false, idle, activity, new Status.Link("b", connected, 0, 0, 0));
    }

    private static Status b(boolean offline, boolean connected) {
        return status("b", offline, true, 0, new Status.Link("a", connected, 0, 0, 0));
    }

    private static Status status(String peer, boolean offline, boolean idle, long activity, Status.Link link) {
        return new Status(
                peer,
                "ready",
                List.of(),
                "",
                List.of(),
                List.of(),
                false,
                offline,
                0,
                0,
                new Status.Rows(0, List.of()),
                new Status.Rows(0, List.of()),
                List.of(),
                0,
                List.of(),
                idle,
                activity,
                List.of(link));
    }

    private static StatusSurvey sweep(Status... statuses) {
        StatusSurvey sweep = new StatusSurvey(new TreeMap<>(), new TreeSet<>(), new TreeSet<>(), new TreeMap<>());
        for (Status status : statuses) {
            sweep.statuses().put(status.peer(), status);
        }
        return sweep;
    }
}
