package org.crosswalk.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What the commands for SQL and sheets still get wrong. */
@Timeout(120)
class OpenClientLimitsTest extends WithRegistry {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/composite");
    }

    @Test
    @ExpectedToFail("the columns of a reference that an upsert leaves out are taken from their defaults")
    void anOldExportFollowsAnIdInACompositeReference() {
        registry.commit("north", "INSERT INTO thesis VALUES (1, 'A')");
        Path file = scratch.resolve("theses.csv");
        registry.ok("export", "west", "thesis", file);
        registry.commit("west", "UPDATE course SET id = 17");

        registry.ok("import", "west", "thesis", file, "--upsert");
        assertThat(registry.rows("west", "SELECT * FROM thesis")).containsExactly("1,17,1");
    }

    @Test
    @ExpectedToFail("a quoted constant with a time of day is compared with a date as a timestamp in UTC")
    void aDateEqualsItsLocalMidnight() {
        assertThat(registry.rows("north", "SELECT DATE '2001-03-04' = '2001-03-04T00:00:00+01:00'"))
                .containsExactly("true");
    }
}
