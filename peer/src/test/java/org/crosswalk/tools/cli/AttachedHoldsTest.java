package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Commits that wait in PostgreSQL while the peer holds other campuses' transactions. South and west feed north, which ranks west higher. */
class AttachedHoldsTest extends WithTwoDatabases {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/attached-three");
    }

    @Test
    void aWaitingEditReachesARowThatIsHeldMeanwhile() throws Exception {
        registry.commit("south", "INSERT INTO guest VALUES (1, 'Ada', 1), (2, 'Bo', 2), (3, 'Cy', 3)");
        attach("north");
        stopAttach("north");
        sql("north", "DELETE FROM guest WHERE id = 1; UPDATE guest SET name = 'Bob' WHERE id = 2");
        registry.commit("west", "INSERT INTO guest VALUES (4, 'Di', 3)");

        attach("north");
        registry.commit("west", "UPDATE guest SET locker = 4");

        awaitRows("north", "SELECT name FROM guest ORDER BY id", "Bob", "Cy", "Di");
    }

    @Test
    void aCommitNeverClashesWithARowThatItHasDeleted() throws Exception {
        registry.commit("south", "INSERT INTO guest (id) VALUES (1); INSERT INTO loan VALUES (1, 1)");
        attach("north");
        stopAttach("north");
        registry.commit("south", "BEGIN; DELETE FROM loan; DELETE FROM guest; COMMIT");
        sql("north", "DELETE FROM loan; INSERT INTO loan VALUES (2, 1)");

        attach("north");

        assertThat(sql("north", "TABLE loan")).isEqualTo("2|1");
    }
}
