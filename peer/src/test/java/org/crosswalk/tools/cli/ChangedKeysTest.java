package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Receipts and history of rows whose origin changes their keys. */
class ChangedKeysTest extends WithOwnNetwork {
    @BeforeEach
    void connect() throws Exception {
        campus("north", "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER);");
        campus("south", "CREATE TABLE exam (id INTEGER PRIMARY KEY CHECK (id < 10), grade INTEGER);");
        start("mapping exams: north.exam(id: i, grade: g) -> south.exam(id: i, grade: g).");
    }

    @Test
    void anInsertHasArrivedThoughItsNewKeyIsHeld() {
        String entered = registry.commit("north", "INSERT INTO exam VALUES (1, 7)");
        registry.commit("north", "UPDATE exam SET id = 11");

        assertThat(registry.run("arrived", entered).out()).contains("It has arrived");
    }

    @Test
    void historyFollowsRowsThatSwapTheirKeys() {
        String entered = registry.commit("north", "INSERT INTO exam VALUES (1, 7)");
        registry.commit("north", "INSERT INTO exam VALUES (2, 8)");
        registry.commit("north", """
                BEGIN; UPDATE exam SET id = 3 WHERE id = 1; UPDATE exam SET id = 1 WHERE id = 2; UPDATE exam SET id = 2 WHERE id = 3; COMMIT""");

        registry.commit("north", "UPDATE exam SET grade = 9 WHERE id = 2");

        for (String peer : List.of("north", "south")) {
            assertThat(registry.ok("history", peer, "exam", "id=2"))
                    .containsSubsequence(
                            entered, "insert grade 8", "delete grade 8", "new key grade 7", "update grade 7 -> 9")
                    .doesNotContain("8 -> 7");
        }
    }

    @Test
    void historyFollowsARowToAKeyThatAnotherHasJustLeft() {
        String entered = registry.commit("north", "INSERT INTO exam VALUES (1, 7)");
        String other = registry.commit("north", "INSERT INTO exam VALUES (2, 8)");
        registry.commit(
                "north", "BEGIN; UPDATE exam SET id = 3 WHERE id = 2; UPDATE exam SET id = 2 WHERE id = 1; COMMIT");
        registry.commit("north", "UPDATE exam SET id = 4 WHERE id = 2");

        for (String peer : List.of("north", "south")) {
            assertThat(registry.ok("history", peer, "exam", "id=4"))
                    .contains(entered)
                    .doesNotContain(other);
            assertThat(registry.ok("history", peer, "exam", "id=3"))
                    .contains(other)
                    .doesNotContain(entered);
        }
    }
}
