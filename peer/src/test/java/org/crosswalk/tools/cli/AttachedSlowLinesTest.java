package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;

import org.junit.jupiter.api.Test;

/** A connection lives for as long as bytes move on it. */
class AttachedSlowLinesTest extends WithLikeCampuses {
    private static final int BYTES_A_SECOND = 40_000;

    /** It takes 30 seconds. */
    private static final String LONG_TEXT = "repeat('x', 1200000)";

    @Test
    void aFirstCopyAndAStreamOutlastALongValue() throws Exception {
        mostRows = 100_000;
        north("INSERT INTO sitting (id, note) VALUES (1, " + LONG_TEXT + ")");
        sql("south", "ALTER TABLE guest ADD scan text");
        try (Firewall toNorth = new Firewall(postgres.port);
                Firewall toSouth = new Firewall(postgres.port)) {
            toNorth.slowDownTo(BYTES_A_SECOND);
            startAttach("north", toNorth.port());
            startAttach("south", toSouth.port());
            await("attach has started", () -> said("south").contains("Attached"));
            toSouth.slowDownTo(BYTES_A_SECOND);
            sql("south", "INSERT INTO guest (number, scan) VALUES ('S1', " + LONG_TEXT + ")");

            awaitAtPeer("south", "SELECT number FROM guest", "S1");
            toSouth.slowDownTo(Integer.MAX_VALUE);
            toNorth.slowDownTo(Integer.MAX_VALUE);
            awaitAtPeer("north", "SELECT id FROM sitting", "1");
            assertThat(said("north") + said("south")).doesNotContain("Trying again");
            stopAttach("north");
            stopAttach("south");
        }
    }

    @Test
    void soDoesAnArrivalThatReadsOneWhileItHasLocks() throws Exception {
        mostRows = 100_000;
        north("INSERT INTO sitting (id, note) VALUES (1, " + LONG_TEXT + ")");
        try (Firewall firewall = new Firewall(postgres.port)) {
            startAttach("north", firewall.port());
            await("attach has started", () -> said("north").contains("Attached"));
            registry.ok("wait");
            firewall.slowDownAfter("FOR NO KEY UPDATE", BYTES_A_SECOND);
            south("UPDATE sitting SET seats = 9");

            awaitRows("north", "SELECT seats FROM sitting", "9");
            assertThat(said("north")).doesNotContain("Trying again");
            stopAttach("north");
        }
    }

    @Test
    void oneThatDiesAmidAStatementIsMadeAgain() throws Exception {
        try (Firewall firewall = new Firewall(postgres.port)) {
            startAttach("north", firewall.port());
            await("attach has started", () -> said("north").contains("Attached"));
            firewall.forgetAllAt("by the window");
            south("INSERT INTO sitting (id, note) VALUES (1, 'a seat by the window')");

            awaitRows("north", "SELECT id FROM sitting", "1");
            assertThat(said("north")).contains("Trying again");
            stopAttach("north");
        }
    }
}
