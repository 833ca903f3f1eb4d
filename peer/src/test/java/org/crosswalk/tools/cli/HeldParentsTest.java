package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** South holds the delete of a course in which it has entered rows of its own. */
class HeldParentsTest extends WithRegistry {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/held-parent");
    }

    @Test
    void aRowThatIsSentOnWithoutItsHeldParentHasArrived() {
        registry.commit("office", "INSERT INTO course VALUES (50, 'L1')");
        String result = registry.commit("south", "INSERT INTO result VALUES (1, 50, 8)");
        registry.commit("office", "DELETE FROM course");

        registry.ok("arrived", result);
        assertThat(registry.rows("west", "SELECT * FROM exam")).containsExactly("1,L1,8");
    }

    @Test
    void soHasOneWhoseParentWasRenamedFirst() {
        registry.commit("office", "INSERT INTO course VALUES (50, 'L1')");
        String result = registry.commit("south", "INSERT INTO result VALUES (1, 50, 8)");
        registry.commit("office", "UPDATE course SET code = 'L9'");
        registry.commit("office", "DELETE FROM course");

        registry.ok("arrived", result);
        assertThat(registry.rows("west", "SELECT * FROM exam")).containsExactly("1,L9,8");
    }

    @Test
    void soHasOneThatItsRelayHasNotEntered() {
        registry.commit("office", "INSERT INTO course VALUES (50, 'L1')");
        // South only relays this result, and so has logged nothing with it.
        String result = registry.commit("office", "INSERT INTO result VALUES (1, 50, 8)");

        registry.ok("arrived", result);

        registry.commit("office", "DELETE FROM course");
        assertThat(registry.rows("west", "SELECT * FROM exam")).containsExactly("1,L1,8");
        assertThat(registry.ok("arrived", result)).contains("shown at 3 of 3");

        registry.commit("office", "INSERT INTO course VALUES (50, 'L2')");
        registry.ok("arrived", result);
        assertThat(registry.rows("west", "SELECT * FROM exam")).containsExactly("1,L2,8");
    }

    /** Promise 4: deleting a row that a mapping has joined retracts the result everywhere. It lasts only at a peer that holds the delete. */
    @Test
    void whatWasJoinedWithAParentGoesFurtherOnAlthoughItsSourceHoldsTheDelete() {
        registry.commit("office", "INSERT INTO course VALUES (50, 'L1')");
        String lecture = registry.commit("south", "INSERT INTO lecture VALUES (1, 50)");
        assertThat(registry.rows("west", "SELECT * FROM lecture")).containsExactly("1,50");

        registry.commit("office", "DELETE FROM course");
        assertThat(registry.rows("south", "SELECT * FROM lecture")).containsExactly("1,50");
        assertThat(registry.rows("west", "SELECT * FROM lecture")).isEmpty();

        registry.commit("office", "INSERT INTO course VALUES (50, 'L1')");
        assertThat(registry.rows("west", "SELECT * FROM lecture")).containsExactly("1,50");
        registry.ok("arrived", lecture);
    }
}
