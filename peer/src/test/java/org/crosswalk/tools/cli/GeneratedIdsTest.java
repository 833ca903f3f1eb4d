package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.rocks.Backups;
import org.junit.jupiter.api.Test;

class GeneratedIdsTest extends WithNumberedRows {
    @Test
    void theCommitReturnsTheIdsAndSoDoesItsRepeat() throws Exception {
        String request = """
                {'id': 'two', 'edits': [
                  {'op': 'insert', 'table': 'student', 'row': {'id': 7, 'name': 'Ada', 'token': null}},
                  {'op': 'upsert', 'table': 'student', 'row': {'id': 7, 'name': 'Ada L'}},
                  {'op': 'upsert', 'table': 'student', 'row': {'name': 'Bo'}},
                  {'op': 'insert', 'table': 'exam', 'row': {'id': null, 'student': 7}}]}""";
        JsonNode answer = send("campus", request);

        assertThat(answer.path("generated").findValuesAsText("edit")).containsExactly("2", "3");
        JsonNode bo = answer.at("/generated/0/row");
        assertThat(bo.path("id").asText()).matches("\\d{15}");
        assertThat(UUID.fromString(bo.path("token").asText()).version()).isEqualTo(4);
        registry.ok("wait");
        assertThat(registry.rows("laptop", "SELECT id, token FROM student ORDER BY id"))
                .containsExactly("7,", bo.path("id") + "," + bo.path("token").asText());
        assertThat(registry.rows("laptop", "SELECT id FROM exam"))
                .containsExactly(answer.at("/generated/1/row/id").asText());

        registry.restart("campus", scratch.resolve("empty"));
        registry.ok("wait");
        assertThat(send("campus", request)).isEqualTo(answer);
        assertThat(registry.rows("campus", "SELECT count(*) FROM student")).containsExactly("2");
    }

    @Test
    void aReservedIdCanBeReferredToAndOneThatWasEnteredByHandIsSkipped() throws IOException {
        long id = post("campus", "/v1/ids", "{'table': 'student', 'column': 'ID'}")
                .at("/ids/0")
                .asLong();
        String exam = "{'op': 'insert', 'table': 'exam', 'row': {'id': 1, 'student': " + id + "}";
        String both =
                "{'edits': [{'op': 'insert', 'table': 'student', 'row': {'id': " + id + ", 'name': 'Ada'}}, " + exam;

        assertThat(refused("generated_always", both + "}]}")).contains("exam.id");
        send("campus", both + ", 'overriding': true}]}");
        registry.commit("campus", "INSERT INTO student SELECT max(id) + 1, 'Bo', NULL FROM student");

        assertThat(send("campus", students("c", 1)).at("/generated/0/row/id").asLong())
                .isEqualTo(id + 2);
        assertThatThrownBy(() -> post("campus", "/v1/ids", "{'table': 'tally', 'column': 'id'}"))
                .hasMessageContaining("no generated column");
        assertThatThrownBy(() -> post("campus", "/v1/ids", "{'table': 'exam', 'column': 'id', 'count': 1e99}"))
                .hasMessageContaining("1 to 10000");
    }

    @Test
    void anOfflineLaptopAndARestoredBackupMakeOtherIds() throws Exception {
        Path backup = scratch.resolve("laptop.zip");
        send("laptop", students("a", 10));
        registry.ok("offline", "laptop");
        registry.ok("backup", "laptop", backup);
        registry.ok("online", "laptop");
        send("laptop", students("b", 1500));
        registry.ok("wait");
        registry.stop("laptop");
        Path restored = scratch.resolve("restored");
        Backups.restore(backup, restored);
        registry.restart("laptop", restored);

        send("laptop", students("c", 1500));
        send("campus", students("d", 1500));
        registry.ok("online", "laptop");
        registry.ok("wait");

        for (String peer : registry.network.peers().keySet()) {
            assertThat(registry.rows(peer, "SELECT count(*), count(DISTINCT token) FROM student"))
                    .containsExactly("4510,4510");
        }
    }

    @Test
    void aKeyThatIsTypedInAgainAfterARestoreIsACollision() throws Exception {
        Path backup = scratch.resolve("laptop.zip");
        registry.ok("offline", "laptop");
        registry.ok("backup", "laptop", backup);
        registry.ok("online", "laptop");
        String lost = registry.commit("laptop", "INSERT INTO tally VALUES (3, 400, NULL)");
        registry.stop("laptop");
        Backups.restore(backup, scratch.resolve("restored"));
        registry.restart("laptop", scratch.resolve("restored"));
        String won = registry.commit("laptop", "INSERT INTO tally VALUES (3, 500, NULL)");
        registry.ok("online", "laptop");
        registry.ok("wait");

        assertThat(registry.ok("status")).contains("two rows were inserted as tally(id = 3)");
        Registry.Outcome arrival = registry.run("arrived", won);
        assertThat(arrival.exitCode()).isEqualTo(1);
        assertThat(arrival.out())
                .contains("laptop and a restored copy of it both inserted tally(id = 3): n = 400 of " + lost);
        registry.ok("undo", won);
        registry.ok("wait");
        assertThat(registry.ok("status")).doesNotContain("lost");
        assertThat(registry.rows("campus", "SELECT n FROM tally")).containsExactly("400");
    }

    @Test
    void aPeersIdsStartWithTheRangeThatTheAuthorityGaveIt() throws IOException {
        for (String peer : registry.network.peers().keySet()) {
            assertThat(send(peer, students(peer, 1)).at("/generated/0/row/id").asLong() / 100_000_000_000L)
                    .isEqualTo(Credentials.of(registry.folder, peer).idRange().orElseThrow());
        }
    }

    @Test
    void theShellShowsItsIdsBeforeTheCommit() {
        assertThat(registry.ok("sql", "laptop", "INSERT INTO student (name, token) VALUES ('Ada', NULL)"))
                .matches("1 row inserted as student\\(id = \\d{15}\\) in laptop:\\d+\\.\\s");
        List<String> returned = registry.rows("laptop", """
                BEGIN;
                INSERT INTO student VALUES (DEFAULT, 'B' || 'o', DEFAULT), (5, 'Cy', DEFAULT);
                UPDATE student SET id = DEFAULT WHERE id = 5;
                INSERT INTO exam (student) SELECT id FROM student WHERE token IS NOT NULL ORDER BY name RETURNING id, student;
                COMMIT""");
        assertThat(returned).hasSize(2).allMatch(row -> row.matches("\\d{15},\\d{15}"));
        assertThat(registry.rows(
                        "laptop", "SELECT e.id, s.id FROM exam e JOIN student s ON s.id = student ORDER BY name"))
                .isEqualTo(returned);

        assertThat(registry.failure("sql", "laptop", "INSERT INTO exam SELECT max(id) + 1, max(student), 4 FROM exam"))
                .contains("exam.id is GENERATED ALWAYS");
        registry.ok("sql", "laptop", "INSERT INTO exam OVERRIDING SYSTEM VALUE SELECT 1, max(student), 4 FROM exam");
        assertThat(registry.failure("sql", "laptop", "INSERT INTO student DEFAULT VALUES"))
                .contains("name");
        assertThat(registry.failure("sql", "laptop", "SELECT DEFAULT")).contains("DEFAULT can only stand for");
    }

    @Test
    void aSheetGetsTheIdsThatItLacks() throws IOException {
        Path students = Files.writeString(scratch.resolve("students.csv"), "Token\n\nName;Token\nAda;\nBo;\n");
        Path keyless = Files.writeString(scratch.resolve("keyless.csv"), "student,grade\n1,6\n");
        assertThat(registry.failure("import", "campus", "exam", keyless, "--upsert"))
                .contains("header lacks \"id\"");
        registry.ok("import", "campus", "student", students);
        String ada = registry.rows("campus", "SELECT id FROM student WHERE name = 'Ada'")
                .getFirst();

        Path exams = Files.writeString(
                scratch.resolve("exams.csv"), "id,student,grade\n1,A,6\n,A,7\n,A,8\n".replace("A", ada));
        registry.ok("import", "campus", "exam", exams);
        assertThat(registry.rows("campus", "SELECT length(CAST(id AS TEXT)) FROM exam ORDER BY grade"))
                .containsExactly("1", "15", "15");
        assertThat(registry.rows("campus", "SELECT count(DISTINCT id) FROM student"))
                .containsExactly("2");
    }

    private static String students(String group, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> "{'op': 'insert', 'table': 'student', 'row': {'name': '" + group + i + "'}}")
                .collect(Collectors.joining(", ", "{'edits': [", "]}"));
    }
}
