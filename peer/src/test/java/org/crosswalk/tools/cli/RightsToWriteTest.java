package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RightsToWriteTest extends WithClerks {
    private static final String HERS = "'student': 1, 'course': 'L101'";
    private static final String LAW = "write student where faculty = 'Law'";
    private static final String REGRADE = update("exam", HERS, "'grade': 9");

    @Test
    void aRightToOneColumnAllowsNothingElse() throws Exception {
        Clerk ada = clerk("ada", GRADES, "read student");
        List<String> before = registry.rows("north", "SELECT * FROM exam");
        for (String edit : List.of(
                update("exam", "'student': 1, 'course': 'A1'", "'grade': 9"),
                update("exam", HERS, "'remark': 'x'"),
                update("exam", HERS, "'student': 3"),
                put("upsert", "exam", HERS + ", 'remark': 'secret r'"),
                put("upsert", "exam", "'student': 3, 'course': 'L101', 'grade': 9"),
                put("insert", "exam", "'student': 3, 'course': 'L101', 'grade': 9"),
                delete("exam", HERS),
                update("student", "'id': 1", "'name': 'Al'"),
                update("student", "'id': 9", "'name': 'Al'"),
                put("insert", "fee", "'purpose': 'x'"))) {
            assertThat(ada.edit(REGRADE, edit)).as(edit).startsWith(FORBIDDEN);
        }
        String last = registry.commit("north", "UPDATE student SET name = 'Al' WHERE id = 1");
        assertThat(ada.edit("{'op': 'undo', 'transaction': '" + last + "'}")).startsWith(FORBIDDEN);
        assertThat(ada.call("POST", "/v1/ids", "{\"table\": \"fee\", \"column\": \"id\"}"))
                .startsWith(FORBIDDEN);
        assertThat(registry.rows("north", "SELECT * FROM exam")).isEqualTo(before);

        assertThat(ada.edit(REGRADE, put("upsert", "exam", "'student': 2, 'course': 'L101', 'grade': 8")))
                .startsWith("200");
        assertThat(registry.rows("north", "SELECT grade FROM exam ORDER BY grade"))
                .containsExactly("5", "8", "9");
    }

    @Test
    void anEditMeetsTheConditionBeforeAndAfter() throws Exception {
        Clerk ada = clerk("ada", LAW, "write fee");
        assertThat(ada.edit(update("student", "'id': 1", "'faculty': 'Art'"))).startsWith(FORBIDDEN);
        assertThat(ada.edit(update("student", "'id': 3", "'faculty': 'Law'"))).startsWith(FORBIDDEN);
        assertThat(ada.edit(put("upsert", "student", "'id': 3, 'name': 'Di', 'faculty': 'Law'")))
                .startsWith(FORBIDDEN);
        assertThat(ada.edit(put("insert", "student", "'id': 4, 'name': 'Di'"))).startsWith(FORBIDDEN);
        assertThat(ada.edit(put("insert", "student", "'id': 4, 'name': 'Di', 'faculty': 'Law'")))
                .startsWith("200");
        assertThat(ada.edit(update("student", "'id': 4", "'id': 5"))).startsWith("200");
        assertThat(ada.edit(delete("student", "'id': 5"), put("insert", "fee", "'purpose': 'x'")))
                .contains("'generated':[{'edit':1");
    }

    @Test
    void aCascadeNeedsTheRightToEachRowThatItReaches() throws Exception {
        Clerk ada = clerk("ada", LAW, "write exam where course = 'L101'");
        assertThat(ada.edit(delete("student", "'id': 1"))).startsWith(FORBIDDEN).doesNotContain("A1");
        assertThat(ada.edit(update("student", "'id': 1", "'id': 7"))).startsWith(FORBIDDEN);
        assertThat(ada.edit(update("student", "'id': 2", "'id': 8"))).startsWith("200");
        assertThat(ada.edit(delete("student", "'id': 8"))).startsWith("200");
        assertThat(registry.rows("north", "SELECT student FROM exam")).containsExactly("1", "1");
    }

    @Test
    void aNewRowCannotBecomeOneWithAHiddenRow() throws Exception {
        registry.commit("south", "INSERT INTO room VALUES ('R1', 'secret')");
        Clerk ada = clerk("ada", "write room where keeper = 'ada'");
        assertThat(ada.edit(put("insert", "room", "'id': 1, 'code': 'R1', 'keeper': 'ada'")))
                .startsWith(FORBIDDEN);
        assertThat(ada.edit(put("insert", "room", "'id': 1, 'code': 'R2', 'keeper': 'ada'")))
                .startsWith("200");
        assertThat(ada.edit(update("room", "'id': 1", "'code': 'R1'"))).startsWith(FORBIDDEN);
    }

    @Test
    void anIdReachesOnlyChildrenThatSheMayWriteWhicheverWaySheGivesIt() throws Exception {
        registry.commit("south", "INSERT INTO room VALUES ('R1', 'ada')");
        Clerk bo = clerk("bo", "write room", "write booking");
        String id = bo.rows("SELECT id FROM room").replaceAll("[\\[\\]]", "");
        assertThat(bo.edit(
                        put("insert", "booking", "'day': 'x', 'room': " + id),
                        put("insert", "room", "'id': 2, 'code': 'R2'")))
                .startsWith("200");
        Clerk ada = clerk("ada", "write room");
        String insert = put("insert", "room", "'id': 1, 'code': 'R1'");

        for (String edit : List.of(
                insert,
                update("room", "'id': " + id, "'id': 1"),
                update("room", "'id': " + id, "'code': 'R2'"),
                update("room", "'id': 2", "'code': 'R1'"))) {
            assertThat(ada.edit(edit)).as(edit).startsWith(FORBIDDEN);
        }
        assertThat(bo.edit(insert)).startsWith("200");
        assertThat(bo.rows("SELECT room FROM booking")).isEqualTo("[[1]]");
    }

    @Test
    void anExpectEntersNoRow() throws Exception {
        registry.commit("south", "INSERT INTO exam VALUES (2, 'A1', 'secret', 3), (3, 'L101', 'secret', 4)");
        Clerk ada = clerk("ada", GRADES);
        String absent = "{'op': 'expect', 'table': 'exam', 'key': {%s}, 'row': null, 'or_merge': true}";
        String visitor = "'student': 3, 'course': 'L101'";
        assertThat(ada.edit(absent.formatted("'student': 2, 'course': 'A1'"), REGRADE))
                .startsWith("200");
        assertThat(ada.edit(absent.formatted(visitor), update("exam", visitor, "'grade': 9")))
                .startsWith(FORBIDDEN);
        registry.commit("south", "DELETE FROM exam");
        assertThat(registry.rows("north", "SELECT count(*) FROM exam")).containsExactly("3");
    }

    @Test
    void anUndoIsJudgedInTheRowThatItsCorrectionHasFollowed() throws Exception {
        registry.commit("south", "INSERT INTO exam VALUES (3, 'L101', 'secret', 9)");
        Clerk ada = clerk("ada", GRADES);
        String undo = undo(ada.edit(update("exam", "'student': 3, 'course': 'L101'", "'grade': 4")), "");
        registry.commit("south", "UPDATE exam SET course = 'M2'");
        assertThat(ada.edit(undo)).startsWith(FORBIDDEN);
        assertThat(registry.rows("north", "SELECT grade FROM exam WHERE course = 'M2'"))
                .containsExactly("4");
    }

    @Test
    void alsoIfThatHasOnlyFollowedItsStudent() throws Exception {
        registry.commit("south", "INSERT INTO exam VALUES (3, 'B1', NULL, 9)");
        Clerk ada = clerk("ada", "write exam where student = 3");
        String undo = undo(ada.edit(update("exam", "'student': 3, 'course': 'B1'", "'grade': 4")), "");
        north("UPDATE student SET id = 4 WHERE id = 3");
        assertThat(ada.edit(undo)).startsWith(FORBIDDEN);
    }

    @Test
    void halfAnUndoOfANewKeyDeletesNothing() throws Exception {
        Clerk ada = clerk("ada", "write exam(student, course, grade) where course = 'L101'");
        String move = ada.edit(update("exam", HERS, "'student': 3"));
        ada.edit(undo(move, ", 'table': 'exam', 'key': {'student': 3, 'course': 'L101'}"));
        assertThat(registry.rows("north", "SELECT grade FROM exam WHERE remark = 'secret r'"))
                .containsExactly("7");
    }

    @Test
    void aMadeUpPlaceholderAddsNoParent() throws Exception {
        String row = "'student': {'placeholder': '" + "1".repeat(32) + "'}";
        assertThat(clerk("ada", "write fee").edit(put("insert", "fee", row))).startsWith(FORBIDDEN);
    }

    private static String undo(String answer, String row) {
        assertThat(answer).startsWith("200");
        return "{'op': 'undo', 'transaction': '%s'%s}"
                .formatted(answer.replaceAll(".*'transaction':'([^']*)'.*", "$1"), row);
    }

    @Test
    void refusalsTellNothingOfWhatIsHidden() throws Exception {
        Clerk ada = clerk("ada", GRADES, "write student(name) where faculty = 'Law'");
        assertThat(ada.edit(update("student", "'id': 3", "'name': 'x'")))
                .isEqualTo(ada.edit(update("student", "'id': 9", "'name': 'x'")));
        assertThat(ada.edit(delete("student", "'id': 3"))).isEqualTo(ada.edit(delete("student", "'id': 9")));
        assertThat(ada.edit(update("exam", "'student': 9, 'course': 'L101'", "'grade': 1")))
                .contains("409", "missing_row");
        assertThat(ada.edit(update("student", "'id': 1", "'name': 'secret a'")))
                .contains("409", "'check'")
                .doesNotContain("secret");

        String expect = "{'op': 'expect', 'table': 'student', 'key': {'id': %d}, 'row': %s}";
        assertThat(ada.edit(expect.formatted(1, "{'diagnosis': 'x'}"), REGRADE)).startsWith(FORBIDDEN);
        assertThat(ada.edit(expect.formatted(3, "{'name': 'x'}"), REGRADE)).contains("stale", "is not there");
        assertThat(ada.edit(expect.formatted(3, "null"), expect.formatted(1, "{'name': 'Ada'}"), REGRADE))
                .startsWith("200");
    }

    @Test
    void aLargeTransactionIsCheckedToItsEnd() throws Exception {
        Clerk ada = clerk("ada", LAW);
        String many = IntStream.range(10, 6010)
                .mapToObj(id -> put("insert", "student", "'id': " + id + ", 'name': 'Di', 'faculty': 'Law'"))
                .collect(Collectors.joining(", "));
        assertThat(ada.edit(many, delete("student", "'id': 3"))).startsWith(FORBIDDEN);
        assertThat(ada.edit(many)).startsWith("200");
        assertThat(registry.rows("north", "SELECT count(*) FROM student")).containsExactly("6003");
    }

    @Test
    void eachPersonHasHerOwnRequestIds() throws Exception {
        String request = "{'id': 'sheet', 'edits': [" + REGRADE + "]}";
        Clerk ada = clerk("ada", GRADES);
        assertThat(ada.commit(request)).startsWith("200").isEqualTo(ada.commit(request));
        assertThat(clerk("bo", "read student").commit(request)).startsWith(FORBIDDEN);
    }

    @Test
    void rightsFollowTheirTablesAndColumns() throws Exception {
        Clerk ada = clerk("ada", "write exam where grade > 6", "read fee", "read student(name)", "read exam(remark)");
        registry.stop("north");
        registry.stop("south");
        Site site = new Site(registry.folder, scratch);
        try {
            site.up();
            alterTables();

            assertThat(ada.edit(update("exam", HERS, "'grade': 6"))).startsWith(FORBIDDEN);
            assertThat(ada.edit(REGRADE)).startsWith("200");
            assertThat(ada.rows("SELECT * FROM exam")).isEqualTo("[[1,'L101',9]]");
            assertThat(ada.edit(delete("exam", HERS))).startsWith("200");
            assertThat(ada.rows("SELECT * FROM charge")).isEqualTo("[]");
            assertThat(ada.rows("SELECT called FROM student WHERE id = 1")).isEqualTo("[['Ada']]");
            assertThat(ada.query("SELECT name FROM student")).startsWith(FORBIDDEN);
            assertThat(clerk("bo", "write charge").edit(put("insert", "charge", "'purpose': 'x'")))
                    .startsWith("200");
            assertThat(Site.run(0, "user", "list", registry.folder, "north"))
                    .contains("ada gets nothing from \"read exam(remark)\"");
        } finally {
            site.down();
        }
    }

    private void alterTables() throws Exception {
        Files.writeString(
                registry.folder.resolve("peers/north/schema.sql"),
                "ALTER TABLE exam DROP COLUMN remark; ALTER TABLE fee RENAME TO charge;"
                        + "ALTER TABLE student RENAME COLUMN name TO called; ALTER TABLE student RENAME COLUMN faculty TO name;",
                StandardOpenOption.APPEND);
        Path mappings = registry.folder.resolve("mappings/all.map");
        Files.writeString(mappings, Files.readString(mappings).replace("remark: r, ", ""));
        registry.ok("apply", "--drop-rows");
    }
}
