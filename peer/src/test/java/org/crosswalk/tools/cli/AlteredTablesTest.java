package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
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

/** North's exams go to south, which invents the ids of their courses. Both change their tables while south is away with a correction. */
@Timeout(300)
class AlteredTablesTest {
    private static final String MAPPINGS = """
            mapping out: north.exam(id: i, code: k, grade: g) -> south.course(id: c, code: k), south.result(id: i, course: c, grade: g).
            mapping back: south.result(id: i, grade: g) -> north.exam(id: i, grade: g).
            """;

    private Site site;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        site = new Site(folder.resolve("network"), folder.resolve("data"));
        new TestNetwork(site.net()).campus("north").campus("south");
        write("peers/north/schema.sql", """
                CREATE TABLE exam (room TEXT NOT NULL UNIQUE, id SERIAL PRIMARY KEY, code TEXT, grade INTEGER CHECK (grade < 11));
                """);
        write("peers/south/schema.sql", """
                CREATE TABLE course (id INTEGER PRIMARY KEY, code VARCHAR(2) NOT NULL UNIQUE);
                CREATE TABLE result (id INTEGER PRIMARY KEY, course INTEGER REFERENCES course, grade INTEGER);
                """);
        write("mappings/all.map", MAPPINGS);
        site.up();
        sql("north", "INSERT INTO exam VALUES ('A', 1, 'L1', 7)");
        sql("north", "INSERT INTO exam VALUES ('B', 2, 'LAW2', 5)");
        sql("south", "UPDATE course SET id = 50 WHERE code = 'L1'");
        run(0, "offline", site.net(), "south");
        sql("south", "UPDATE result SET grade = 8 WHERE id = 1");
        site.kill("south");
    }

    @AfterEach
    void down() {
        site.down();
    }

    @Test
    void rowsCorrectionsAndFilledIdsStayAlsoAfterALostDisk() throws Exception {
        append("north", """
                ALTER TABLE exam DROP COLUMN room;
                ALTER TABLE exam RENAME COLUMN grade TO mark;
                ALTER TABLE exam RENAME TO sitting;
                ALTER TABLE sitting ALTER COLUMN mark TYPE DECIMAL(3,1);
                ALTER TABLE sitting ADD COLUMN room TEXT;
                """);
        append("south", """
                ALTER TABLE course ALTER COLUMN code TYPE TEXT;
                ALTER TABLE course RENAME COLUMN code TO label;
                ALTER TABLE course RENAME TO subject;
                ALTER TABLE result ALTER COLUMN grade TYPE DECIMAL(3,1);
                """);
        write("mappings/all.map", """
                mapping out: north.sitting(id: i, code: k, mark: g) -> south.subject(id: c, label: k), south.result(id: i, course: c, grade: g).
                mapping back: south.result(id: i, grade: g) -> north.sitting(id: i, mark: g).
                """);
        assertThat(run(1, "apply", site.net()))
                .contains("north.sitting", "column north.exam.room is dropped", "--drop-rows")
                .doesNotContain("mapping");
        run(0, "apply", site.net(), "--drop-rows");
        site.up();
        run(0, "online", site.net(), "south");
        sql("north", "UPDATE sitting SET mark = 5.5, room = 'C' WHERE id = 2");

        for (String lost : List.of("", "north", "south")) {
            if (!lost.isEmpty()) {
                site.kill(lost);
                PrivateFiles.deleteAll(site.data().resolve(lost));
                site.up();
                site.settle();
            }
            assertThat(csv("north", "SELECT * FROM sitting ORDER BY id"))
                    .containsExactly("id,code,mark,room", "1,L1,8.0,", "2,LAW2,5.5,C");
            assertThat(csv(
                            "south",
                            "SELECT r.id, label, grade FROM result r JOIN subject s ON s.id = course ORDER BY 1"))
                    .containsExactly("id,label,grade", "1,L1,8.0", "2,LAW2,5.5");
            assertThat(site.rows("south", "SELECT course FROM result WHERE id = 1"))
                    .isEqualTo("[[50]]");
            assertThat(run(0, "history", site.net(), "north", "sitting", "id=2"))
                    .contains("mark 5.0, room NULL, room (dropped) 'B'", "mark 5.0 -> 5.5, room NULL -> 'C'");
        }

        assertThat(run(1, "sql", site.net(), "north", "UPDATE sitting SET mark = 11"))
                .contains("sitting(");
        assertThat(csv("north", "INSERT INTO sitting (code, mark) VALUES ('L1', 4) RETURNING id, code"))
                .anyMatch(line -> line.matches("\\d+,L1"));
        assertThat(run(0, "why", site.net(), "south", "result", "id=2"))
                .contains("sitting", "5.5")
                .doesNotContain("'B'");
    }

    @Test
    void aDecimalThatIsTooSmallForAValueIsRefused() throws Exception {
        sql("north", "UPDATE exam SET grade = 10 WHERE id = 2");
        append("north", "ALTER TABLE exam ALTER COLUMN grade TYPE DECIMAL(2,1);");

        assertThat(run(1, "apply", site.net())).contains("nothing was changed", "1 of the values in north.exam.grade");
    }

    @Test
    void aNarrowerMappingCannotTakeTheNameOfOneWhoseRowsWereKept() throws Exception {
        String narrower = MAPPINGS.replace("grade: g) -> south", "grade: g), i > 5 -> south");
        write("mappings/all.map", MAPPINGS.substring(MAPPINGS.indexOf("mapping back")));
        run(0, "apply", site.net(), "--keep-rows");

        write("mappings/all.map", narrower);
        assertThat(run(1, "apply", site.net())).contains("nothing was changed", "another name");

        write("mappings/all.map", narrower.replace("mapping out", "mapping later"));
        run(0, "apply", site.net());
    }

    private void sql(String peer, String statement) {
        run(0, "sql", site.net(), peer, statement);
        site.settle();
    }

    private List<String> csv(String peer, String statement) {
        return run(0, "sql", site.net(), peer, statement, "--format", "csv")
                .lines()
                .toList();
    }

    private void write(String file, String text) throws IOException {
        Files.createDirectories(site.net().resolve(file).getParent());
        Files.writeString(site.net().resolve(file), text);
    }

    private void append(String peer, String statements) throws IOException {
        Files.writeString(site.net().resolve("peers/" + peer + "/schema.sql"), statements, StandardOpenOption.APPEND);
    }
}
