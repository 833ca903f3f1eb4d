package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.definition.NetworkReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The command line, in a copy of the network's folder that has a clerk's token in place of the peer's. */
class ClerksCommandsTest extends WithClerks {
    @Test
    void sheImportsAndExportsHerGrades() throws Exception {
        Path desk = desk(GRADES);
        Path sheet = Files.writeString(scratch.resolve("grades.csv"), "student,course,grade\n1,L101,3\n1,A1,3\n");
        assertThat(run(1, "import", desk, "north", "exam", sheet, "--upsert")).contains("may not");
        Files.writeString(sheet, "student,course,grade\n1,L101,3\n");
        run(0, "import", desk, "north", "exam", sheet, "--upsert");
        run(0, "export", desk, "north", "exam", scratch.resolve("out.csv"));
        assertThat(scratch.resolve("out.csv"))
                .content()
                .contains("1,L101,3", "2,L101,6")
                .hasLineCount(3);
    }

    @Test
    void anUpdateOfAllRowsReachesOnlyHers() throws Exception {
        regradeAll(desk("write exam where course = 'L101'"));
    }

    @Test
    void anUpdateNeedsOnlyTheColumnsThatItNames() throws Exception {
        regradeAll(desk(GRADES));
    }

    @Test
    void aLaterStatementFindsTheRowsThatAHiddenColumnMakesHers() throws Exception {
        run(
                0,
                "sql",
                desk("write student(name) where faculty = 'Law'"),
                "north",
                "BEGIN; SELECT * FROM student; UPDATE student SET name = name || '1'; UPDATE student SET name = name || '2'; COMMIT");
        assertThat(registry.rows("north", "SELECT name, faculty FROM student ORDER BY id"))
                .containsExactly("Ada12,Law", "Bo12,Law", "secret Cy,Art");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "UPDATE exam SET grade = grade + length(remark) * 0",
                "UPDATE exam SET grade = CASE WHEN remark IS NULL THEN 0 ELSE grade END",
                "UPDATE exam SET grade = (SELECT count(remark) FROM exam)",
                "UPDATE exam SET grade = 0 WHERE course NOT IN (SELECT course FROM exam WHERE remark IS NULL OR remark > '')",
                "UPDATE exam SET grade = 0 WHERE course IN (SELECT a.course FROM exam a JOIN exam b USING (remark))",
                "UPDATE exam SET grade = 0 WHERE course IN (WITH x(s, c, r, g) AS (SELECT * FROM exam) SELECT c FROM x WHERE r = r)",
                "UPDATE exam SET grade = (SELECT 1 WHERE exam.remark > '')",
                "UPDATE exam SET grade = length(coalesce(remark, ''))",
                "BEGIN; UPDATE exam SET grade = 1; UPDATE exam SET grade = length(remark); COMMIT",
                "INSERT INTO exam SELECT 3, 'L101', remark, grade FROM exam WHERE course = 'A1'",
                "BEGIN; INSERT INTO exam SELECT * FROM exam; ROLLBACK"
            })
    void nothingIsMadeOfACellThatIsHiddenFromHer(String sql) throws Exception {
        assertThat(run(1, "sql", deskWithSomeRemarks(), "north", sql))
                .containsPattern("may not read .*remark")
                .doesNotContain("secret");
        assertThat(registry.rows("north", "SELECT grade FROM exam ORDER BY grade"))
                .containsExactly("5", "6", "7");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "remark IS NULL|5 7 1",
                "remark IS NOT NULL|5 9 6",
                "NOT (remark = 'x' OR grade = 0)|5 9 6",
                "coalesce(course, remark) = 'L101'|5 9 1",
                "lower(course) <> 'a1'|5 9 1"
            })
    void aConditionOnAHiddenCellLeavesItsRowAlone(String condition, String grades) throws Exception {
        run(
                0,
                "sql",
                deskWithSomeRemarks(),
                "north",
                "BEGIN; UPDATE exam SET grade = grade; UPDATE exam SET grade = length(coalesce(remark, '')) + 1 WHERE "
                        + condition + "; COMMIT");

        assertThat(registry.rows("north", "SELECT grade FROM exam ORDER BY student, course"))
                .containsExactly(grades.split(" ", -1));
    }

    @Test
    void herHistoryTellsAHiddenCellFromANull() throws Exception {
        assertThat(run(0, "history", deskWithSomeRemarks(), "north", "exam"))
                .contains("remark (hidden), grade 5", "remark NULL, grade 6");
    }

    @Test
    void anOutdatedFolderNeedNotKnowHerHiddenColumns() throws Exception {
        Path desk = desk(GRADES);
        Path schema = desk.resolve("peers/north/schema.sql");
        Files.writeString(schema, Files.readString(schema).replaceFirst("remark ", "dropped_since TEXT, remark "));

        regradeAll(desk);
    }

    @Test
    void sheFollowsAndUndoesHerOwnTransaction() throws Exception {
        Path desk = desk(GRADES);
        String hers =
                run(0, "sql", desk, "north", "UPDATE exam SET grade = 2").replaceFirst("(?s).*(north:\\d+).*", "$1");
        assertThat(run(0, "arrived", desk, hers)).contains("shows it");
        assertThat(run(0, "why", desk, "north", "exam", "student=1"))
                .contains(hers)
                .doesNotContain("secret");
        assertThat(clerk("bo", GRADES).edit("{'op': 'undo', 'transaction': '" + hers + "'}"))
                .startsWith(FORBIDDEN);
        run(0, "undo", desk, hers, "exam", "student=1");
        assertThat(registry.rows("north", "SELECT grade FROM exam ORDER BY grade"))
                .containsExactly("2", "5", "7");

        run(0, "user", "remove", registry.folder, "north", "ada");
        assertThat(clerk("ada", "write exam(grade) where grade < 5")
                        .edit("{'op': 'undo', 'transaction': '" + hers + "'}"))
                .startsWith(FORBIDDEN);
        assertThat(registry.rows("north", "SELECT grade FROM exam ORDER BY grade"))
                .containsExactly("2", "5", "7");
    }

    @Test
    void duringAnUpgradeSheOnlyReads() throws Exception {
        Site site = EarlierRelease.FORMAT_4.unpackEdits(Files.createDirectory(scratch.resolve("old")));
        try {
            site.up("south");
            String token = run(0, "user", "add", site.net(), "south", "ada", "--may", "write student where id = 1");
            Clerk ada = new Clerk(
                    http, Addresses.apiUri(NetworkReader.read(site.net()).peer("south")), token.strip());
            assertThat(ada.rows("SELECT id FROM student")).isEqualTo("[[1]]");
            assertThat(ada.edit(put("insert", "student", "'id': 99, 'name': 'Di'")))
                    .startsWith(FORBIDDEN)
                    .contains("being upgraded");
        } finally {
            site.down();
        }
    }

    private void regradeAll(Path desk) {
        run(0, "sql", desk, "north", "BEGIN; UPDATE exam SET grade = 8; UPDATE exam SET grade = grade + 1; COMMIT");
        assertThat(registry.rows("north", "SELECT grade FROM exam ORDER BY grade"))
                .containsExactly("5", "9", "9");
    }

    private Path desk(String... rights) throws Exception {
        Path desk = scratch.resolve("desk");
        Site.system("cp", "-r", registry.folder, desk);
        Files.writeString(
                desk.resolve("secrets/north/token"), clerk("ada", rights).token());
        return desk;
    }

    private Path deskWithSomeRemarks() throws Exception {
        return desk("write exam(grade)", "write exam where course = 'L101'");
    }
}
