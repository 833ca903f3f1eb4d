package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.crosswalk.host.client.Answer;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.sql.syntax.Script;
import org.crosswalk.model.value.Value;
import org.crosswalk.tools.shell.ShellSession;
import org.jline.terminal.Terminal;
import org.jline.terminal.impl.DumbTerminal;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** What the statements of one transaction see of each other, and of other clients. */
@Timeout(180)
class ShellTransactionsTest extends WithRegistry {
    private PeerClient client;
    private ShellSession shell;

    @Override
    Path network() {
        return Path.of("src/test/resources/networks/actions");
    }

    @BeforeEach
    void fill() throws IOException {
        sql("""
                INSERT INTO student VALUES (1, 'Ada'), (2, 'Bo'), (3, 'Cy');
                INSERT INTO exam (student, course, grade) VALUES (1, 'A', 9), (2, 'A', 3), (2, 'B', 5);
                INSERT INTO appeal VALUES (1, 1, 'A'), (2, 2, 'B');
                INSERT INTO room VALUES (1, 101), (2, 102), (3, 103);
                INSERT INTO booking VALUES (1, 101), (2, 102), (3, 103);
                INSERT INTO unit VALUES (1, NULL), (2, 1), (3, 2)""");
        client = PeerClient.of(registry.folder, registry.network.peer("north"));
        shell = new ShellSession(new RemoteTables(registry.network.peer("north"), client));
    }

    @Test
    void aQuerySeesWhatOthersHaveCommittedToTheRestOfAnEditedRow() throws IOException {
        sql("INSERT INTO note (id, text, points) VALUES (1, 'old', 1)");
        shell.run("BEGIN");
        shell.run("UPDATE note SET points = 5 WHERE id = 1");
        shell.run("UPDATE student SET id = 9 WHERE id = 1");
        sql("UPDATE note SET text = 'new', points = 2; UPDATE exam SET grade = 4 WHERE student = 1");
        assertThat(shell.run("SELECT text || points || grade FROM note, exam WHERE student = 9")
                        .rows())
                .extracting(Answer::rows)
                .isEqualTo(List.of(List.of(new Value.Text("new54"))));
        shell.run("COMMIT");
        assertThat(rows("SELECT text, points, grade FROM note, exam WHERE student = 9"))
                .containsExactly("new,5,4");
    }

    @Test
    void laterStatementsSeeWhatActionsDo() {
        sql("""
                BEGIN;
                UPDATE student SET id = 9 WHERE id = 1; UPDATE student SET id = 1 WHERE id = 2; UPDATE student SET id = 2 WHERE id = 9;
                UPDATE exam SET grade = grade + student;
                DELETE FROM student WHERE id NOT IN (SELECT student FROM appeal);
                UPDATE room SET nr = nr + 1;
                DELETE FROM booking WHERE room = 103;
                COMMIT""");
        assertThat(rows("SELECT name, course, grade FROM student LEFT JOIN exam ON student = id ORDER BY 1, 2"))
                .containsExactly("Ada,A,11", "Bo,A,4", "Bo,B,6");
        assertThat(rows("SELECT * FROM booking ORDER BY id")).containsExactly("1,102", "3,104");
    }

    @Test
    void aScriptWithActionsReadsAndEndsTheSameInOneTransactionAsInMany() throws IOException {
        List<String> edits = List.of(
                "UPDATE student SET id = %3$d WHERE id %% 4 = %1$d AND id = (SELECT min(id) FROM student WHERE id %% 4 = %1$d)",
                "INSERT INTO student VALUES (%3$d, 'x')",
                "INSERT INTO exam SELECT id, 'C%3$d', %1$d, NULL FROM student WHERE id %% 2 = %2$d",
                "INSERT INTO appeal SELECT %3$d, student, course FROM exam WHERE grade = %1$d ORDER BY 2, 3 LIMIT 1",
                "UPDATE exam SET course = course || 'x', grade = grade + 1 WHERE student %% 4 = %1$d",
                "DELETE FROM student WHERE id %% 8 = %1$d",
                "UPDATE appeal SET student = NULL WHERE student %% 8 = %1$d",
                "INSERT INTO unit SELECT %3$d, max(id) FROM unit WHERE id %% 4 <> %1$d",
                "UPDATE unit SET id = id + 1000 * %3$d WHERE id %% 2 = %2$d AND id < 1000",
                "DELETE FROM unit WHERE id %% 8 = %1$d");
        String all = "SELECT student, course, grade FROM exam UNION ALL SELECT student, course, id FROM appeal"
                + " UNION ALL SELECT id, 'unit', parent FROM unit ORDER BY 1, 2, 3;";
        Random random = new Random(2);
        StringBuilder script = new StringBuilder();
        for (int i = 10; i < 130; i++) {
            script.append(edits.get(random.nextInt(edits.size())).formatted(random.nextInt(4), random.nextInt(2), i));
            script.append(';').append(all);
        }
        List<String> inOne = rows("BEGIN;" + script + "ROLLBACK");
        List<String> last = rows("BEGIN;" + script.toString().replace(all, "") + all + "COMMIT");
        assertThat(rows(all)).isEqualTo(last).hasSizeGreaterThan(10);

        sql("DELETE FROM appeal; DELETE FROM student; DELETE FROM unit; DELETE FROM room");
        assertThat(rows(all)).isEmpty();
        fill();
        assertThat(inOne).isEqualTo(rows(script.toString()));
    }

    @Test
    void whatCannotBeForeseenIsRefused() {
        String swap = "BEGIN; UPDATE room SET nr = 102 WHERE id = 1; UPDATE room SET nr = 101 WHERE id = 2;";
        assertThat(registry.failure("sql", "north", swap + "DELETE FROM booking WHERE room = 101; COMMIT"))
                .contains("to booking is not known before the commit", "the same UNIQUE value");
        sql(swap + "COMMIT");
        assertThat(rows("SELECT * FROM booking ORDER BY id")).containsExactly("1,102", "2,101", "3,103");
        assertThat(registry.failure("sql", "north", "UPDATE unit SET id = id + 10, parent = 1"))
                .contains("make two statements of it");
    }

    @Test
    void noStatementReadsRowsThatAreStillToFollowAnId() {
        registry.commit("north", "INSERT INTO guest VALUES (1, 'Ada', 8), (2, 'Bo', 3)");
        String tidy = "; DELETE FROM person WHERE id NOT IN (SELECT person FROM sitting); COMMIT";
        for (String fill : List.of("UPDATE person SET id = 7 WHERE no = 1", "INSERT INTO person VALUES (7, 1)")) {
            assertThat(registry.failure("sql", "south", "BEGIN;" + fill + tidy)).contains("hold a placeholder");
        }
        registry.commit(
                "south", "BEGIN; UPDATE person SET id = 7 WHERE no = 1; UPDATE person SET id = 8 WHERE no = 2; COMMIT");
        assertThat(registry.failure("sql", "south", "BEGIN; UPDATE person SET id = 70 WHERE no = 1" + tidy))
                .contains("an id that is corrected");
        assertThat(registry.rows("south", "SELECT * FROM sitting ORDER BY 1")).containsExactly("7,8", "8,3");
    }

    @Test
    void anUpdateOfARowThatWasCopiedIsNotLostWithIt() throws IOException {
        String copy = "INSERT INTO archive SELECT student, course, grade FROM exam WHERE student = ";
        run("BEGIN", copy + 1);
        sql("UPDATE exam SET grade = 10 WHERE student = 1");
        run("DELETE FROM exam WHERE student = 1", "COMMIT");

        run("BEGIN", copy + 2, "DELETE FROM student WHERE id = 2");
        sql("UPDATE exam SET grade = 6 WHERE course = 'B'");
        run("COMMIT");
        assertThat(rows("SELECT * FROM archive ORDER BY 1, 2")).containsExactly("1,A,10", "2,A,3", "2,B,6");
    }

    @Test
    void aCommitFailsIfItsUserHasNotSeenWhatItOverwrites() throws IOException {
        String read = "SELECT * FROM exam WHERE student = 1";
        String write = "UPDATE exam SET grade = 5 WHERE student = 1";
        run("BEGIN", read, write);
        sql("UPDATE exam SET grade = 7 WHERE student = 1");
        assertThatThrownBy(() -> run("COMMIT")).hasMessageContaining("nothing was committed");

        run("BEGIN", read);
        sql("UPDATE exam SET grade = 8 WHERE student = 1");
        assertThatThrownBy(() -> run(write, "COMMIT")).hasMessageContaining("nothing was committed");
        assertThat(rows("SELECT grade FROM exam WHERE student = 1")).containsExactly("8");

        run("BEGIN", read, "SELECT CURRENT_TIMESTAMP", write);
        sql("UPDATE exam SET grade = 8 WHERE student = 2");
        run("COMMIT");
    }

    @Test
    void nothingIsMadeOfAnOldCopyOfAnEditedRow() throws IOException {
        for (String edit : List.of("UPDATE exam SET token = NULL", "UPDATE student SET id = id + 10")) {
            run("BEGIN", edit);
            sql("DELETE FROM archive; UPDATE exam SET grade = grade + 1");
            run("INSERT INTO archive SELECT student, course, grade FROM exam", "COMMIT");
            assertThat(rows("SELECT * FROM archive ORDER BY 1, 2"))
                    .isEqualTo(rows("SELECT student, course, grade FROM exam ORDER BY 1, 2"));
        }
        run("BEGIN", "UPDATE exam SET token = NULL");
        sql("UPDATE exam SET grade = 0");
        assertThatThrownBy(() -> run("DELETE FROM exam WHERE grade = 0", "COMMIT"))
                .hasMessageContaining("nothing was committed");
    }

    @Test
    void anIdThatIsAlwaysGeneratedCannotBeSet() {
        sql("INSERT INTO serial DEFAULT VALUES; UPDATE serial SET id = DEFAULT");
        assertThat(registry.failure("sql", "north", "UPDATE serial SET id = 5")).contains("GENERATED ALWAYS");
    }

    @Test
    void thePromptGivesWhatWasTyped() throws IOException {
        String typed = "\tSELECT 'a\tb!! \\ c';";
        try (Terminal terminal = new DumbTerminal(
                new ByteArrayInputStream((typed + "\n").getBytes(UTF_8)), OutputStream.nullOutputStream())) {
            assertThat(SqlShell.reader(terminal).readLine()).isEqualTo(typed);
        }
    }

    @Test
    void aTransactionInWhichAStatementFailedIsNotCommitted() throws IOException {
        run("BEGIN", "DELETE FROM unit");
        shell.fail();
        assertThatThrownBy(() -> run("DELETE FROM room")).hasMessageContaining("ROLLBACK");
        assertThatThrownBy(() -> run("COMMIT")).hasMessageContaining("nothing was committed");
        assertThat(shell.inTransaction()).isFalse();
        assertThat(rows("SELECT count(*) FROM unit, room")).containsExactly("9");
    }

    @Test
    void aCommentHidesItsStatementsUntilItIsClosed() {
        for (String open : List.of("/* a;\nDELETE FROM unit;", "SELECT 1; /* /* a */ DELETE FROM unit;", "/*/;")) {
            assertThat(Script.of(open).complete()).as(open).isFalse();
            assertThat(Script.of(open + "*/ SELECT 2;").statements().getLast().text())
                    .isEqualTo("SELECT 2");
        }
        assertThatThrownBy(() -> SqlCommand.checked("SELECT 'Zo\uFFFD'")).hasMessageContaining("locale");
    }

    @Test
    void eachValueOfAnInsertKeepsItsOwnType() {
        sql("INSERT INTO note (id, text, share) (VALUES (1, '007', 0.12345678901234567891), (1 + 1, 1.50, sqrt(4)),"
                + " (3, 'x' || 'y', 1 / 2), (4, TRUE, DEFAULT))");
        assertThat(rows("SELECT text, CAST(share AS TEXT) FROM note ORDER BY id"))
                .containsExactly("007,0.12345678901234567891", "1.50,2", "xy,0", "true,");
    }

    @Test
    void aTransactionHasOneTime() {
        sql("""
                BEGIN;
                INSERT INTO note (id, at) VALUES (1, CURRENT_TIMESTAMP), (2, CURRENT_TIMESTAMP), (3, NULL);
                UPDATE note SET at = CURRENT_TIMESTAMP, day = CURRENT_DATE WHERE id = 3;
                COMMIT""");
        assertThat(rows("SELECT count(at), count(DISTINCT at) FROM note")).containsExactly("3,1");
        assertThat(registry.ok("sql", "north", "SELECT 1+1, year(current_date) > 0", "--format", "csv")
                        .lines())
                .containsExactly("1+1,year(current_date) > 0", "2,true");
    }

    @Test
    void anUpsertGetsAnIdOnlyIfItsRowIsNewAfterTheActions() throws IOException {
        String token = rows("SELECT token FROM exam WHERE student = 1").getFirst();
        JsonNode answer = client.commit("""
                {"edits": [{"op": "update", "table": "student", "key": {"id": 1}, "set": {"id": 5}},
                  {"op": "expect", "table": "student", "key": {"id": 2}, "row": {}},
                  {"op": "update", "table": "student", "key": {"id": 3}, "set": {"id": 1}},
                  {"op": "upsert", "table": "exam", "row": {"student": 5, "course": "A", "grade": 1}},
                  {"op": "upsert", "table": "exam", "row": {"student": 1, "course": "A", "grade": 2}}]}""".getBytes(UTF_8));
        assertThat(answer.path("generated")).hasSize(1);
        assertThat(answer.at("/generated/0/edit").asInt()).isEqualTo(4);
        assertThat(rows("SELECT token FROM exam WHERE student IN (1, 5) ORDER BY student"))
                .containsExactly(answer.at("/generated/0/row/token").asText(), token);
    }

    private void run(String... statements) throws IOException {
        for (String statement : statements) {
            shell.run(statement);
        }
    }

    private void sql(String script) {
        registry.ok("sql", "north", script);
    }

    private List<String> rows(String script) {
        return registry.rows("north", script);
    }
}
