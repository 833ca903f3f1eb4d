package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What a query computes from a placeholder never gets a value, so no statement stores it. */
@Timeout(120)
class ComputedPlaceholderTest extends WithRegistry {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/actions");
    }

    @Test
    void isNotStoredThoughThePlaceholderItselfIs() {
        registry.commit("north", "INSERT INTO guest VALUES (1, 'Ada', 8)");
        for (String statement : List.of(
                "UPDATE sitting SET mark = CASE WHEN person >= 900 THEN mark + 1 ELSE mark END",
                "UPDATE sitting SET mark = mark * (SELECT id FROM person)",
                "INSERT INTO sitting SELECT 5, id * 2 FROM person")) {
            assertThat(registry.failure("sql", "south", statement))
                    .contains("sitting.mark", "computed from a placeholder");
        }
        registry.commit("south", "UPDATE sitting SET person = (SELECT id FROM person)");
        registry.commit("south", "UPDATE person SET id = 7");
        assertThat(registry.rows("south", "SELECT * FROM sitting")).containsExactly("7,8");
    }
}
