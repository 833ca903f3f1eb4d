package org.crosswalk.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.cli.Site.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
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
    @ExpectedToFail("an edit that was converted from format 4 names no row, and is never stale")
    void anOldEditDoesNotPassToTheRowThatTakesOverItsKey() throws IOException {
        assertThat(afterATakeOver(EarlierRelease.FORMAT_4)).isEqualTo("[[30]]");
    }

    @Test
    void norDoesOneOfFormatSix() throws IOException {
        assertThat(afterATakeOver(EarlierRelease.FORMAT_6)).isEqualTo("[[30]]");
    }

    @Test
    @ExpectedToFail("no rule reads a row that was inherited from a peer that is not upgraded")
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

    /**
     * South has regraded Ada's exam in MUS1. North deletes that exam, and moves her exam in GEO1, with a mark of 30, to its course.
     * South ranks itself first, so that the later stamp does not decide.
     */
    private String afterATakeOver(EarlierRelease release) throws IOException {
        Site site = release.unpackEdits(folder);
        Files.writeString(
                site.net().resolve("peers/south/peer.toml"),
                "\n[trust]\nrank = { south = 9 }\n",
                StandardOpenOption.APPEND);
        try {
            site.up();
            run(0, "apply", site.net());
            run(0, "online", site.net(), "laptop");
            site.settle();
            edit(site, "north", "DELETE FROM exam WHERE student = 1 AND course = 'MUS1'");
            edit(site, "north", "UPDATE exam SET course = 'MUS1' WHERE student = 1 AND course = 'GEO1'");
            return site.rows(
                    "south",
                    "SELECT mark FROM exam JOIN course ON course.id = exam.course WHERE student = 1 AND code = 'MUS1'");
        } finally {
            site.down();
        }
    }

    private static void edit(Site site, String peer, String statement) {
        run(0, "sql", site.net(), peer, statement);
        site.settle();
    }
}
