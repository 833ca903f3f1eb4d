package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.insertStudents;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Rows that are older than a column keep the default that it came with. North and south each have a student of their own. */
@Timeout(300)
class DefaultsTest {
    private Site site;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        site = new Site(folder.resolve("network"), folder.resolve("data"));
        new TestNetwork(site.net()).campus("north").campus("south").students("north", "south");
        site.up();
        site.client("north").commit(insertStudents(1, 1));
        site.client("south").commit(insertStudents(2, 1));
        site.settle();
    }

    @AfterEach
    void down() {
        site.down();
    }

    @ParameterizedTest
    @CsvSource({"DEFAULT 5, DEFAULT 6, 5", "NOT NULL DEFAULT 1, NOT NULL, 1", "'', DEFAULT 3, null"})
    void alsoAtAPeerThatMissedTheColumnAndAfterALostDisk(String first, String later, String kept) throws Exception {
        site.kill("south");
        for (String rules : List.of(first, later)) {
            for (String peer : List.of("north", "south")) {
                Files.writeString(
                        site.net().resolve("peers/" + peer + "/schema.sql"),
                        TestNetwork.SCHEMA.replace("NOT NULL);", "NOT NULL, year INTEGER " + rules + ");"));
            }
            run(0, "apply", site.net());
            site.settle();
            assertThat(year("north", 1)).isEqualTo(kept);
        }

        site.up();
        assertThat(year("south", 2)).isEqualTo(kept);
        site.settle();
        assertThat(year("south", 2)).isEqualTo(kept);
        assertThat(site.students("south")).isEqualTo(2);

        site.kill("north");
        PrivateFiles.deleteAll(site.data().resolve("north"));
        site.up();
        site.settle();
        assertThat(year("north", 1)).isEqualTo(kept);
    }

    @Test
    void aPeerThatMissedAColumnAndThenItsNotNullStillStarts() throws Exception {
        site.kill("south");
        for (String rules : List.of("", "NOT NULL DEFAULT 1")) {
            Files.writeString(
                    site.net().resolve("peers/south/schema.sql"),
                    TestNetwork.SCHEMA.replace("NOT NULL);", "NOT NULL, year INTEGER " + rules + ");"));
            run(0, "apply", site.net());
        }
        site.up();
        site.settle();
        // Its own student is older than that default, and stays, with a year that is not known.
        assertThat(year("south", 2)).contains("placeholder");
        assertThat(site.client("south").held(null, 10).findValuesAsText("reason"))
                .isEmpty();
    }

    /** The store then has no note of the column, as if an earlier release had added it. */
    @Test
    void alsoIfTheColumnCameWithALostDiskAndTheRecordOfDefinitionsIsLostLater() throws Exception {
        site.kill("north");
        PrivateFiles.deleteAll(site.data().resolve("north"));
        for (String rules : List.of("DEFAULT 5", "DEFAULT 6")) {
            Files.writeString(
                    site.net().resolve("peers/north/schema.sql"),
                    TestNetwork.SCHEMA.replace("NOT NULL);", "NOT NULL, year INTEGER " + rules + ");"));
            run(0, "apply", site.net());
            site.up();
            site.settle();
        }
        site.down();
        Files.delete(site.net().resolve(".applied"));
        site.up();

        Files.writeString(
                site.net().resolve("peers/north/peer.toml"),
                "[trust]\nrank = { south = 1 }\n",
                StandardOpenOption.APPEND);
        run(0, "apply", site.net());
        site.settle();

        assertThat(year("north", 1)).isEqualTo("5");
    }

    private String year(String peer, int student) throws IOException {
        return site.rows(peer, "SELECT year FROM student WHERE id = " + student).replaceAll("[\\[\\]]", "");
    }
}
