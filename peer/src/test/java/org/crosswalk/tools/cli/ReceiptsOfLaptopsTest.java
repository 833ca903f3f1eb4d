package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** What {@code arrived} says of a correction that was made offline. */
class ReceiptsOfLaptopsTest extends WithNumberedRows {
    @Test
    void itHasLostIfItsRowWasEnteredAnewMeanwhile() {
        registry.commit("campus", "INSERT INTO tally VALUES (1, 4, NULL)");
        registry.ok("offline", "laptop");
        String correction = registry.commit("laptop", "UPDATE tally SET n = 9");
        registry.commit("campus", "DELETE FROM tally; INSERT INTO tally VALUES (1, 5, NULL)");
        registry.ok("online", "laptop");
        registry.ok("wait");

        assertThat(registry.rows("campus", "SELECT n FROM tally")).doesNotContain("9");
        Registry.Outcome outcome = registry.run("arrived", correction);
        assertThat(outcome.exitCode()).as(outcome.out()).isOne();
        assertThat(outcome.out()).contains("has deleted the row that it was made in");
    }
}
