package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The commands, in a folder whose schema is not the one that the peer runs. */
class OutdatedFolderTest extends WithOwnNetwork {
    @BeforeEach
    void enter() throws Exception {
        campus(
                "north",
                "CREATE TABLE exam (student INTEGER PRIMARY KEY, grade DECIMAL(4,2) DEFAULT 1.25, room VARCHAR(9) UNIQUE, CHECK (grade > student OR room IS NULL),"
                        + " CHECK (room <> 'A  B'), CHECK (student < 3 -- or a visitor\n OR grade > 0));");
        start();
        registry.commit("north", "INSERT INTO exam VALUES (1, 7.25, NULL), (2, 5, NULL)");
    }

    @Test
    void aMistakeThatHasNotBeenAppliedStopsNoClient() throws Exception {
        Site site = new Site(scratch.resolve("net"), scratch.resolve("data"));
        TestNetwork network = new TestNetwork(site.net()).campus("south");
        site.up();
        try {
            network.mapping("half", "south.student(id:");

            Site.run(0, "sql", site.net(), "south", "INSERT INTO student VALUES (1, 'Ada')");
            Site.run(0, "import", site.net(), "south", "student", sheet("id,name", "2,Bo"));
            Site.run(0, "backup", site.net(), "south", scratch.resolve("south.zip"));
            Site.run(0, "status", site.net());
            site.settle();
            assertThat(Site.run(1, "check", site.net())).contains("half.map");
        } finally {
            site.down();
        }
    }

    @Test
    void aColumnThatTheFolderLacksCanBeWritten() throws Exception {
        Files.writeString(
                registry.folder.resolve("peers/north/schema.sql"),
                "CREATE TABLE exam (student INTEGER PRIMARY KEY, grade DECIMAL(4,2));");

        registry.ok(
                "sql", "north", "BEGIN; UPDATE exam SET room = 'A'; UPDATE exam SET room = room || student; COMMIT");

        assertThat(registry.rows("north", "SELECT room FROM exam ORDER BY 1")).containsExactly("A1", "A2");
    }

    @Test
    void namesAndRulesAreThePeers() throws Exception {
        Files.writeString(
                registry.folder.resolve("peers/north/schema.sql"),
                "CREATE TABLE test (student INTEGER PRIMARY KEY, mark INTEGER CHECK (mark < 6));");

        assertThat(registry.failure("import", "north", "exam", sheet("student,grade,room", "7,6,Aula"), "--dry-run"))
                .contains("line 2", "grade > student");
        registry.ok("import", "north", "exam", sheet("student,grade,room", "7,8,Aula", "5,6,A B"));
        registry.ok("import", "north", "exam", sheet("room,grade", "Aula,9"), "--upsert");

        assertThat(registry.ok("export", "north", "exam")).contains("7,9.00,Aula");
    }

    @Test
    void valuesAreFittedToThePeersColumns() throws Exception {
        Files.writeString(
                registry.folder.resolve("peers/north/schema.sql"),
                "CREATE TABLE exam (student INTEGER PRIMARY KEY, grade DECIMAL(3,1) DEFAULT 2, room VARCHAR(2));");

        registry.ok("sql", "north", """
                INSERT INTO exam VALUES (3, 8.75, NULL);
                UPDATE exam SET grade = DEFAULT WHERE student = 2;
                UPDATE exam SET grade = grade - 1 WHERE student = 1""");
        registry.ok("import", "north", "exam", sheet("student,grade,room", "4,9.15,Aula"));

        assertThat(registry.rows("north", "SELECT * FROM exam ORDER BY 1"))
                .containsExactly("1,6.25,", "2,1.25,", "3,8.75,", "4,9.15,Aula");
    }
}
