package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What an upgrade still costs. {@code formats/make-edits.sh} tells what was entered before it. */
@Timeout(180)
class OpenUpgradesTest {
    @TempDir
    Path folder;

    @Test
    @ExpectedToFail("no mapping reads a peer's old rows, which it shows until all campuses are upgraded")
    void aCorrectionTravelsBetweenUpgradedPeersWhileItsRowsOriginIsNot() throws IOException {
        Site site = EarlierRelease.FORMAT_4.unpackEdits(folder);
        try {
            site.up("south");
            site.up("west");
            site.settle();
            edit(
                    site,
                    "south",
                    "UPDATE exam SET mark = 95 WHERE student = 1 AND course IN (SELECT id FROM course WHERE code = 'MUS1')");

            assertThat(site.rows("west", "SELECT letter FROM result WHERE student = 1 AND course = 'MUS1'"))
                    .isEqualTo("[[\"A\"]]");
        } finally {
            site.down();
        }
    }

    private static void edit(Site site, String peer, String statement) {
        run(0, "sql", site.net(), peer, statement);
        site.settle();
    }
}
