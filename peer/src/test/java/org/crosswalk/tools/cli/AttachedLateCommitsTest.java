package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import org.crosswalk.host.client.PeerClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit of south's database counts as later than it was made, and so passes an edit of north's. */
class AttachedLateCommitsTest extends WithLikeCampuses {
    private static final String LISTED = """
            SELECT split_part(reason, ' ', 1), changes::jsonb #>> '{0, 0, after, seats}' FROM crosswalk.orphaned""";

    @BeforeEach
    void attachWithTwoSittings() throws Exception {
        vouchesForChangedRows = true;
        sql("south", "INSERT INTO sitting (id, seats) VALUES (1, 5), (2, 5)");
        attach("south");
        registry.ok("wait");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEditThatAComparisonHasPassedIsListed(boolean arrivesAfterIt) throws Exception {
        stopAttach("south");
        sql(
                "south",
                "SELECT pg_drop_replication_slot(slot) FROM crosswalk.state; COMMIT; UPDATE sitting SET seats = 6");
        if (arrivesAfterIt) {
            registry.ok("offline", "south");
        }
        String later = editAtNorth(!arrivesAfterIt);

        attach("south");
        awaitAllLookedAt();
        registry.ok("online", "south");

        awaitRows("south", LISTED, later + "|9");
        sql("south", "UPDATE sitting SET seats = 9 WHERE id = 1");
        awaitAtPeer("north", "SELECT seats FROM sitting ORDER BY id", "9", "6");
    }

    @Test
    void soIsOneThatAHeldCommitHasPassed() throws Exception {
        sql("south", "UPDATE sitting SET seats = 6; INSERT INTO guest (number, weight) VALUES ('S1', 'NaN')");
        awaitRows("south", "SELECT count(*) FROM crosswalk.held", "1");
        String later = editAtNorth(true);

        sql("south", "UPDATE guest SET weight = 1");

        awaitRows("south", LISTED, later + "|9");
    }

    @Test
    void soIsOneThatAWaitingCommitWithANewKeyHasPassed() throws Exception {
        stopAttach("south");
        sql("south", "UPDATE sitting SET seats = 6, id = id + 10");
        letAnHourPass("south");
        String later = editAtNorth(true);

        attach("south");

        awaitRows("south", LISTED, later + "|9");
    }

    @Test
    void soIsOneThatHasPutBackTheValueWhichTheDatabaseHad() throws Exception {
        stopAttach("south");
        sql(
                "south",
                "SELECT pg_drop_replication_slot(slot) FROM crosswalk.state; COMMIT; UPDATE sitting SET seats = 6");
        editAtNorth(true);
        registry.commit("north", "UPDATE sitting SET seats = 5 WHERE id = 1");
        registry.ok("wait");

        attach("south");

        awaitRows("south", "SELECT changes::jsonb #>> '{0, 0, after, seats}' FROM crosswalk.orphaned", "5");
    }

    @Test
    void anEditThatTheDatabaseHasSeenIsNot() throws Exception {
        editAtNorth(true);
        awaitRows("south", "SELECT seats FROM sitting WHERE id = 1", "9");
        stopAttach("south");
        registry.commit("north", "UPDATE sitting SET note = 'another cell'");
        sql(
                "south",
                "SELECT pg_drop_replication_slot(slot) FROM crosswalk.state; COMMIT; UPDATE sitting SET seats = 6");

        attach("south");
        awaitAllLookedAt();

        assertThat(sql("south", LISTED)).isEmpty();
    }

    private void awaitAllLookedAt() throws Exception {
        awaitRows("south", "SELECT bool_and(due > since) FROM crosswalk.late", "t");
    }

    private String editAtNorth(boolean isAwaited) throws IOException {
        String transaction = PeerClient.of(registry.folder, registry.network.peer("north"))
                .commit("""
                        {"edits": [{"op": "update", "table": "sitting", "key": {"id": 1}, "set": {"seats": 9}}]}""".getBytes(UTF_8))
                .path("transaction")
                .asText();
        if (isAwaited) {
            registry.ok("wait");
        }
        return transaction;
    }
}
