package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A laptop that is limited to a course gets only that course's students. */
@Timeout(240)
class LaptopParentsTest {
    private Site site;

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        site = new Site(folder.resolve("network"), folder.resolve("data"));
        new TestNetwork(site.net()).campus("north");
        Files.writeString(site.net().resolve("peers/north/schema.sql"), """
                CREATE TABLE town (id INTEGER PRIMARY KEY);
                CREATE TABLE unit (id INTEGER PRIMARY KEY, part_of INTEGER REFERENCES unit);
                CREATE TABLE student (id INTEGER PRIMARY KEY, name VARCHAR(3), town INTEGER REFERENCES town);
                CREATE TABLE course (id TEXT PRIMARY KEY, unit INTEGER REFERENCES unit);
                CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER REFERENCES student ON DELETE CASCADE, course TEXT REFERENCES course);
                CREATE TABLE fee (id INTEGER PRIMARY KEY, student INTEGER REFERENCES student);
                CREATE TABLE scale (id INTEGER PRIMARY KEY);
                """);
        site.up();
        sql("north", """
                INSERT INTO town VALUES (1), (2);
                INSERT INTO unit VALUES (1, NULL), (2, 1);
                INSERT INTO student VALUES (1, 'Ada', 1), (2, 'Bo', NULL), (3, 'Cy', 2);
                INSERT INTO course VALUES ('L1', 2), ('A1', NULL);
                INSERT INTO exam VALUES (1, 1, 'L1'), (2, 2, 'L1'), (3, 3, 'A1');
                INSERT INTO fee VALUES (1, 3);
                INSERT INTO scale VALUES (1)""");
    }

    @AfterEach
    void down() {
        site.down();
    }

    @ParameterizedTest
    @ValueSource(strings = {"exam: course = 'L1'", "course: id = 'L1'"})
    void parentsComeAndGoWithTheRowsThatReferToThem(String filter) throws IOException {
        laptop(filter);
        assertThat(ids("student")).isEqualTo("[[1],[2]]");
        assertThat(ids("town")).isEqualTo("[[1]]");
        assertThat(ids("course")).isEqualTo("[[\"L1\"]]");
        assertThat(ids("unit")).isEqualTo("[[1],[2]]");
        assertThat(ids("scale")).isEqualTo("[[1]]");
        assertThat(ids("fee")).isEqualTo("[]");

        sql("pad", "UPDATE student SET name = 'Al' WHERE id = 1; INSERT INTO exam VALUES (4, 2, 'L1')");
        sql("north", "INSERT INTO exam VALUES (5, 3, 'L1'); DELETE FROM exam WHERE id < 3");
        assertThat(ids("student")).isEqualTo("[[2],[3]]");
        assertThat(ids("town")).isEqualTo("[[2]]");
        assertThat(site.rows("north", "SELECT name FROM student WHERE id = 1")).isEqualTo("[[\"Al\"]]");

        sql("pad", "DELETE FROM exam WHERE id = 4");
        assertThat(ids("student")).isEqualTo("[[3]]");
        assertThat(site.students("north")).isEqualTo(3);
        assertThat(site.client("pad").status().held()).isZero();
    }

    @Test
    void leavingOutATableKeepsItsParents() throws IOException {
        laptop("fee: FALSE");
        assertThat(ids("fee")).isEqualTo("[]");
        assertThat(ids("student")).isEqualTo("[[1],[2],[3]]");
        assertThat(ids("exam")).isEqualTo("[[1],[2],[3]]");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "write *", "write * where id < 10"})
    void itsShellMakesNoEditOfACellThatItIsNotSent(String personsRight, @TempDir Path scratch) throws Exception {
        run(
                0,
                "laptop",
                site.net(),
                "north",
                "pad",
                "--api",
                "127.0.0.1:" + TestNetwork.freePort(),
                "--may",
                "write student(town)",
                "write exam(id, course)",
                "read unit(id)");
        site.up();
        site.settle();
        Path desk = scratch.resolve("desk");
        Site.system("cp", "-r", site.net(), desk);
        if (!personsRight.isEmpty()) {
            Files.writeString(
                    desk.resolve("secrets/pad/token"),
                    run(0, "user", "add", site.net(), "pad", "ada", "--may", personsRight));
        }

        for (String statement : List.of(
                "UPDATE student SET town = length(name) - 1",
                "UPDATE student SET town = 1 WHERE name IS NULL",
                "BEGIN; UPDATE student SET town = 2; UPDATE student SET town = 1 WHERE name IS NULL; COMMIT",
                "DELETE FROM exam WHERE student IN (SELECT id FROM student WHERE coalesce(name, '') = '')")) {
            assertThat(run(1, "sql", desk, "pad", statement)).contains("name, which this laptop is not sent");
        }
        run(
                0,
                "sql",
                desk,
                "pad",
                "BEGIN; UPDATE student SET town = 1 WHERE id = 2; UPDATE student SET town = 3 - town; COMMIT");
        site.settle();

        assertThat(site.rows("north", "SELECT * FROM student ORDER BY id"))
                .isEqualTo("[[1,\"Ada\",2],[2,\"Bo\",2],[3,\"Cy\",1]]");
    }

    @Test
    void itsRightsOutlastARenameAtTheCampusAndCanOnlyGrow() throws IOException {
        assertThat(run(1, "laptop", site.net(), "north", "pad", "--may", "write exam(mark)"))
                .contains("exam has no column mark");
        laptop("exam: course = 'L1'");
        assertThat(run(1, "sql", site.net(), "pad", "INSERT INTO student VALUES (3, 'X', NULL)"))
                .contains("this laptop may not");

        String clash = run(0, "sql", site.net(), "pad", "INSERT INTO exam VALUES (3, 1, 'L1')")
                .replaceFirst("(?s).*(pad:\\d+).*", "$1");
        site.settle();
        assertThat(run(1, "arrived", site.net(), clash)).contains("north has refused it");
        assertThat(site.client("pad").status().held()).isEqualTo(1);
        run(0, "undo", site.net(), clash);
        site.settle();
        assertThat(site.client("north").status().held()).isZero();

        Path rights = site.net().resolve("peers/pad/peer.toml");
        String first = Files.readString(rights);
        Files.writeString(rights, first.replace("write exam where", "read exam where"));
        assertThat(run(1, "apply", site.net())).contains("can only be added to");
        Files.writeString(rights, first.replace("may = [", "may = ['write student where id > 100',"));
        Files.writeString(
                site.net().resolve("peers/north/schema.sql"),
                "ALTER TABLE student RENAME TO pupil;",
                StandardOpenOption.APPEND);
        Path mappings = site.net().resolve("mappings/laptops/pad.map");
        Files.writeString(mappings, Files.readString(mappings).replace("north.student", "north.pupil"));
        run(0, "apply", site.net());
        sql("pad", "INSERT INTO student VALUES (101, 'Di', NULL)");
        assertThat(site.rows("north", "SELECT name FROM pupil WHERE id > 2 ORDER BY id"))
                .isEqualTo("[[\"Cy\"],[\"Di\"]]");
    }

    @Test
    void itGetsAllOfATableWhoseRowsReferToEachOtherOnlyIfThatIsAgreed() {
        assertThat(run(1, "laptop", site.net(), "north", "pad", "--where", "exam: course = 'L1'"))
                .contains("every row of unit", "--whole unit");
        assertThat(site.net().resolve("peers/pad")).doesNotExist();
    }

    @Test
    void editsUnderTheOldColumnsArriveAfterThoseHaveChanged() throws Exception {
        laptop("exam: course = 'L1'");
        sql("pad", "UPDATE course SET unit = NULL; INSERT INTO scale VALUES (2)");
        run(0, "offline", site.net(), "pad");
        sql(
                "pad",
                "UPDATE student SET name = 'Al' WHERE id = 1; INSERT INTO exam VALUES (4, 2, 'L1'); UPDATE course SET unit = 1");
        site.kill("pad");
        for (String peer : List.of("north", "pad")) {
            Files.writeString(site.net().resolve("peers/" + peer + "/schema.sql"), """
                    ALTER TABLE student ALTER COLUMN name TYPE VARCHAR(20);
                    ALTER TABLE student RENAME COLUMN name TO called;
                    ALTER TABLE course DROP COLUMN unit;
                    """, StandardOpenOption.APPEND);
        }
        Path mappings = site.net().resolve("mappings/laptops/pad.map");
        Files.writeString(
                mappings,
                Files.readString(mappings).replace(" name:", " called:").replaceAll(", unit: \\w+", ""));
        Path rights = site.net().resolve("peers/pad/peer.toml");
        Files.writeString(
                rights, Files.readString(rights).replace("name", "called").replaceAll(".*write course.*\n", ""));
        run(0, "apply", site.net(), "--drop-rows");
        sql("north", "UPDATE student SET called = 'Bonaventura' WHERE id = 2");
        assertThat(site.rows("north", "SELECT id FROM scale ORDER BY id")).isEqualTo("[[1],[2]]");

        site.up();
        run(0, "online", site.net(), "pad");
        site.settle();
        for (String peer : List.of("north", "pad")) {
            assertThat(
                            site.rows(
                                    peer,
                                    "SELECT e.id, called FROM exam e JOIN student s ON s.id = student WHERE course = 'L1' ORDER BY 1"))
                    .isEqualTo("[[1,\"Al\"],[2,\"Bonaventura\"],[4,\"Bonaventura\"]]");
            assertThat(site.client(peer).status().held()).isZero();
        }
    }

    @Test
    void aCopyOfARunningFolderWaitsForNoPeerOfTheOriginal(@TempDir Path other) throws Exception {
        Site.system("cp", "-a", site.net(), other.resolve("copy"));
        assertThat(run(1, "laptop", other.resolve("copy"), "north", "pad"))
                .contains("Running from " + site.net().toRealPath());
    }

    private void laptop(String filter) {
        run(
                0,
                "laptop",
                site.net(),
                "north",
                "pad",
                "--where",
                filter,
                "--whole",
                "unit",
                "--may-delete",
                "--api",
                "127.0.0.1:" + TestNetwork.freePort());
        site.up();
        site.settle();
    }

    private void sql(String peer, String statements) {
        run(0, "sql", site.net(), peer, statements);
        site.settle();
    }

    private String ids(String table) throws IOException {
        return site.rows("pad", "SELECT id FROM " + table + " ORDER BY id");
    }
}
