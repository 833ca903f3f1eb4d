package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What {@code arrived} says of a correction that has been at home, and has left again. */
@Timeout(180)
class TakenBackTest extends WithRegistry {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/guarded");
    }

    @Test
    void oneOutlastsItsGuardAndIsLostOnceItIsUndone() {
        settled("north", "INSERT INTO exam VALUES (1, 2), (2, NULL)");
        settled("south", "INSERT INTO approval VALUES (1), (2)");
        String appeal = settled("south", "UPDATE exam SET grade = 8 WHERE id = 1");
        String first = settled("south", "UPDATE exam SET grade = 7 WHERE id = 2");
        assertThat(arrived(appeal)).contains("It has arrived");

        settled("south", "DELETE FROM approval");
        assertThat(registry.rows("north", "SELECT grade FROM exam ORDER BY id")).containsExactly("8", "7");
        assertThat(arrived(appeal)).contains("It has arrived");

        registry.ok("undo", appeal);
        registry.ok("undo", first);
        registry.ok("wait");
        assertThat(registry.rows("north", "SELECT grade FROM exam WHERE id = 1"))
                .containsExactly("2");
        assertThat(arrived(appeal)).contains("north has it, but a value lost", "grade = 8", "has taken it back");
        assertThat(arrived(first)).contains("north has it, but a value lost", "grade = 7");
    }

    @Test
    void oneThatALaterEditHasReplacedHasArrived() {
        settled("north", "INSERT INTO exam VALUES (1, 2), (2, 2)");
        settled("south", "INSERT INTO approval VALUES (1), (2)");
        String appeal = settled("south", "UPDATE exam SET grade = 8");

        settled("south", "UPDATE exam SET grade = 9 WHERE id = 1");
        settled("north", "UPDATE exam SET grade = NULL WHERE id = 2");

        assertThat(arrived(appeal)).contains("north shows it");
    }

    private String settled(String peer, String sql) {
        String transaction = registry.commit(peer, sql);
        registry.ok("wait");
        return transaction;
    }

    private String arrived(String transaction) {
        return WithConsortium.squeezed(registry.run("arrived", transaction).out());
    }
}
