package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** Two tables have the longest names that PostgreSQL allows, and differ only in their last letters. */
class AttachedLongNamesTest extends WithLikeCampuses {
    private static final String STEM = "results_of_the_written_examinations_of_the_winter_term_in_2025";

    @Override
    Path network() {
        return Path.of("src/test/resources/networks/attached-long-names");
    }

    @Test
    void eachHasACopyOfItsOwn() throws Exception {
        north("INSERT INTO #a VALUES (1, 5); INSERT INTO #b VALUES (1, 6)".replace("#", STEM));
        attach("north");
        north("UPDATE " + STEM + "b SET grade = 7");

        awaitAtPeer("north", "SELECT a.grade, b.grade FROM #a a, #b b".replace("#", STEM), "5,7");
    }

    @Test
    void theCopyThatAnEarlierReleaseHasMadeStaysWithItsTable() throws Exception {
        north("INSERT INTO " + STEM + "b VALUES (1, 5), (2, 6)");
        attach("north");
        stopAttach("north");
        for (String copy : north("SELECT oid::regclass FROM pg_class WHERE relname LIKE '_results%' AND relkind = 'r'")
                .lines()
                .toList()) {
            north(
                    north("TABLE " + copy).isEmpty()
                            ? "DROP TABLE " + copy
                            : "ALTER TABLE " + copy + " RENAME TO _" + STEM);
        }
        north("ALTER PUBLICATION crosswalk DROP TABLE #a; DELETE FROM #b WHERE id = 1".replace("#", STEM));
        attach("north");

        awaitAtPeer("north", "SELECT id FROM " + STEM + "b", "2");
        assertThat(registry.rows("north", "SELECT id FROM " + STEM + "a")).isEmpty();
    }
}
