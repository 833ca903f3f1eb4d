package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What {@code arrived} says of a NULL in the place of another peer's value. */
class ReceiptsOfNullsTest extends WithOwnNetwork {
    private static final String SCHEMA = "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER, remark TEXT);";
    private static final String EXAM = "exam(id: i, grade: g, remark: r)";

    @BeforeEach
    void enter() throws Exception {
        campus("north", SCHEMA, "accept_deletes = ['south']");
        campus("south", SCHEMA);
        laptop("pad", SCHEMA);
        start(copies("north", "pad", EXAM), copies("north", "south", EXAM));
        registry.commit("north", "INSERT INTO exam VALUES (1, 4, NULL), (2, 5, NULL)");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE exam SET grade = NULL",
                "UPDATE exam SET grade = NULL, remark = 'absent'",
                "BEGIN; DELETE FROM exam WHERE id = 2; UPDATE exam SET grade = NULL; COMMIT"
            })
    void theOriginIsSaidToKeepItsValue(String sql) {
        String cleared = registry.commit("pad", sql);

        assertThat(registry.rows("north", "SELECT grade FROM exam WHERE id = 1"))
                .containsExactly("4");
        assertThat(registry.ok("arrived", cleared)).containsPattern("north .*it keeps the values");
    }

    @Test
    void noRegistryIsSaidToShowWhatHasBeenUndone() {
        String cleared = registry.commit("north", "UPDATE exam SET grade = NULL");

        registry.ok("undo", cleared, "exam", "id=1");
        registry.ok("wait");
        assertThat(registry.ok("arrived", cleared)).contains("shows it").doesNotContain("undone");

        registry.ok("undo", cleared);
        registry.ok("wait");
        assertThat(registry.ok("arrived", cleared)).contains("undone since").doesNotContain("shows it");
    }

    @Test
    void notSoIfItAcceptsTheNullOrHadNoValue() {
        assertThat(registry.ok("arrived", registry.commit("pad", "UPDATE exam SET remark = NULL")))
                .doesNotContain("keeps");
        assertThat(registry.ok("arrived", registry.commit("south", "UPDATE exam SET grade = NULL")))
                .doesNotContain("keeps");
        assertThat(registry.rows("north", "SELECT count(grade) FROM exam")).containsExactly("0");
    }
}
