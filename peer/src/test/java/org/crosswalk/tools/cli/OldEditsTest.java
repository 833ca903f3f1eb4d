package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** An edit from before the upgrade belongs to its row as a new one does. {@code formats/make-edits.sh} tells what was entered. */
@Timeout(180)
class OldEditsTest {
    @TempDir
    Path folder;

    private Site site;

    @AfterEach
    void down() {
        site.down();
    }

    /**
     * South has regraded Ada's exam in MUS1. North deletes that exam, and moves her exam in GEO1, with a mark of 30, to its course.
     * South ranks itself first, so that the later stamp does not decide.
     */
    @ParameterizedTest
    @EnumSource(names = {"FORMAT_4", "FORMAT_6", "FORMAT_9"})
    void itDoesNotPassToTheRowThatTakesOverItsKey(EarlierRelease release) throws IOException {
        upgrade(release);

        edit("north", "DELETE FROM exam WHERE student = 1 AND course = 'MUS1'");
        edit("north", "UPDATE exam SET course = 'MUS1' WHERE student = 1 AND course = 'GEO1'");

        assertThat(markOfAda("MUS1")).isEqualTo("[[30]]");
    }

    /** South has filled in the id 502 for ART1, and then given Ada a 99 in it. */
    @ParameterizedTest
    @EnumSource(names = {"FORMAT_4", "FORMAT_6", "FORMAT_9"})
    void itFollowsACorrectedId(EarlierRelease release) throws IOException {
        upgrade(release);

        edit("south", "UPDATE course SET id = 602 WHERE id = 502");

        assertThat(markOfAda("ART1")).isEqualTo("[[99]]");
    }

    private void upgrade(EarlierRelease release) throws IOException {
        site = release.unpackEdits(folder);
        site.up();
        Files.writeString(
                site.net().resolve("peers/south/peer.toml"),
                "\n[trust]\nrank = { south = 9 }\n",
                StandardOpenOption.APPEND);
        run(0, "apply", site.net());
        run(0, "online", site.net(), "laptop");
        site.settle();
    }

    private String markOfAda(String course) throws IOException {
        return site.rows(
                "south",
                "SELECT mark FROM exam JOIN course ON course.id = exam.course WHERE student = 1 AND code = '%s'"
                        .formatted(course));
    }

    private void edit(String peer, String statement) {
        run(0, "sql", site.net(), peer, statement);
        site.settle();
    }
}
