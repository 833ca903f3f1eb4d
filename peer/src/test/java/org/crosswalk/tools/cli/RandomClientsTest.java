package org.crosswalk.tools.cli;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.host.client.Answer;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.HistoryPages;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.tools.shell.ShellSession;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random transactions at two campuses, of which south gives north's students ids of its own. What a client is told must agree with the
 * tables. {@code -Dseeds=100} plays more.
 */
class RandomClientsTest extends WithOwnNetwork {
    private static final int TRANSACTIONS = 30;
    private static final List<String> PEERS = List.of("north", "south");
    private static final List<String> TABLES = List.of("student", "exam");
    private static final String SCHEMA = """
            CREATE TABLE student (id INTEGER PRIMARY KEY, number TEXT NOT NULL UNIQUE, name TEXT);
            CREATE TABLE exam (student INTEGER REFERENCES student ON DELETE CASCADE ON UPDATE CASCADE, course TEXT, grade INTEGER,
              PRIMARY KEY (student, course));""";

    /** Each # becomes a small number. */
    private static final List<String> STATEMENTS = List.of(
            "INSERT INTO student VALUES (##, 'N#', 'name #')",
            "INSERT INTO student (id, number) VALUES (##, 'N#')",
            "INSERT INTO exam SELECT id, 'C#', # FROM student WHERE number >= 'N#'",
            "INSERT INTO exam SELECT id, 'C##', # FROM student WHERE number <= 'N#'",
            "UPDATE student SET number = 'N#' WHERE number = 'N#'",
            "UPDATE student SET id = ## WHERE number = 'N#'",
            "UPDATE student SET name = 'name #' WHERE number = 'N#'",
            "UPDATE exam SET grade = # WHERE course <= 'C#'",
            "UPDATE exam SET grade = NULL WHERE course = 'C#'",
            "DELETE FROM exam WHERE course = 'C#'",
            "DELETE FROM student WHERE number = 'N#' AND id NOT IN (SELECT student FROM exam)");

    private final List<String> script = new ArrayList<>();

    static IntStream seeds() {
        return IntStream.range(0, Integer.getInteger("seeds", 3));
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void whatIsToldAgreesWithTheTables(int seed) throws Exception {
        campus("north", SCHEMA);
        campus("south", SCHEMA);
        start("""
                mapping exams: north.student(id: s, number: n, name: a), north.exam(student: s, course: c, grade: g)
                  -> south.student(id: p, number: n, name: a), south.exam(student: p, course: c, grade: g).""");
        Random random = new Random(seed);
        int committed = 0;
        for (int i = 0; i < TRANSACTIONS; i++) {
            committed += commits(remote(PEERS.get(random.nextInt(2))), random) ? 1 : 0;
        }
        assertThat(committed).isGreaterThan(3);
        for (String peer : PEERS) {
            for (String table : TABLES) {
                judgeHistoryAndWhy(remote(peer), table);
            }
        }
        for (String table : TABLES) {
            assertThat(remote("north")
                            .client()
                            .get("/v1/conflicts?table=" + table)
                            .path("rows"))
                    .as("north hears nobody: %s", script)
                    .isEmpty();
        }
    }

    private RemoteTables remote(String name) throws IOException {
        return new RemoteTables(
                registry.network.peer(name), PeerClient.of(registry.folder, registry.network.peer(name)));
    }

    /** What a transaction is allowed to read before its commit must show after it. */
    private boolean commits(RemoteTables remote, Random random) throws IOException {
        List<String> statements = Stream.generate(() -> Pattern.compile("#")
                        .matcher(STATEMENTS.get(random.nextInt(STATEMENTS.size())))
                        .replaceAll(_ -> String.valueOf(1 + random.nextInt(4))))
                .limit(1 + random.nextInt(3))
                .toList();
        ShellSession shell = ShellSession.ofScript(remote);
        Map<String, Answer> read = new HashMap<>();
        try {
            shell.run("BEGIN");
            for (String statement : statements) {
                shell.run(statement);
            }
            for (String table : TABLES) {
                try {
                    read.put(
                            table,
                            requireNonNull(shell.run("SELECT * FROM " + table).rows()));
                } catch (StatementException refusal) {
                    assertThat(refusal).hasMessageContaining("later transaction");
                }
            }
            shell.run("COMMIT");
        } catch (StatementException _) {
            return false;
        } catch (ApiException refusal) {
            assertThat(refusal.status()).as("%s", statements).isEqualTo(409);
            return false;
        }
        script.add("\n" + remote.peer().name() + ": " + statements);
        for (Map.Entry<String, Answer> table : read.entrySet()) {
            assertThat(remote.query("SELECT * FROM " + table.getKey()).rows())
                    .as("%s", script)
                    .containsExactlyInAnyOrderElementsOf(table.getValue().rows());
        }
        registry.ok("wait");
        return true;
    }

    /** Each change begins where the last under its key ended, and the last of all is the row that shows and is explained. */
    private void judgeHistoryAndWhy(RemoteTables remote, String table) throws IOException {
        Map<JsonNode, JsonNode> rows = new HashMap<>();
        new HistoryPages(remote.client())
                .forEach(
                        Map.of("table", table, "limit", "7"),
                        page -> page.forEach(change -> {
                            assertThat(change.path("before"))
                                    .as("%s", script)
                                    .isEqualTo(rows.getOrDefault(change.path("key"), NullNode.getInstance()));
                            rows.put(change.path("key"), change.path("after"));
                        }));
        for (Map.Entry<JsonNode, JsonNode> row : rows.entrySet()) {
            JsonNode why = remote.client().why(table, row.getKey().toString());
            if (why.path("key").equals(row.getKey())) {
                assertThat(why.path("row")).as("%s", script).isEqualTo(row.getValue());
            }
        }
        assertThat(rows.values().stream()
                        .filter(JsonNode::isObject)
                        .map(row -> row.valueStream().map(Answer::value).toList()))
                .as("%s", script)
                .containsExactlyInAnyOrderElementsOf(
                        remote.query("SELECT * FROM " + table).rows());
    }
}
