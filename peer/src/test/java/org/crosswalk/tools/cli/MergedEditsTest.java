package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** North ranks south above itself, and east as itself. A client of north's says with {@code or_merge} what it had read. */
class MergedEditsTest extends WithRegistry {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/ranked");
    }

    @Test
    void anUpdateOverridesOnlyWhatItsAuthorSaw() throws IOException {
        registry.commit("south", "INSERT INTO exam VALUES (1, 5, 'A'), (2, 5, 'A'), (3, 5, 'A')");
        registry.commit("east", "INSERT INTO exam VALUES (4, 6, 'A')");
        registry.commit("south", "UPDATE exam SET grade = 6 WHERE id > 1");
        for (int id = 1; id <= 4; id++) {
            commit(
                    id,
                    "{'grade': 5, 'room': 'A'}",
                    "'op': 'update', 'key': {'id': %d}, 'set': {'grade': %s, 'room': 'B'}"
                            .formatted(id, id == 3 ? "null" : "9"));
        }
        assertThat(exams()).containsExactly("1,9,B", "2,6,B", "3,6,B", "4,9,B");
    }

    @Test
    void anInsertCompetesWithARowThatHasArrivedAndOutlastsIt() throws IOException {
        registry.commit("south", "INSERT INTO exam VALUES (1, 5, 'A')");
        commit(1, "null", "'op': 'upsert', 'row': {'id': 1, 'grade': 9, 'room': 'A'}");
        assertThat(exams()).containsExactly("1,5,A");
        registry.commit("south", "DELETE FROM exam");
        assertThat(exams()).containsExactly("1,9,A");
    }

    @Test
    void aRaceForAKeyEndsAsIfTheOwnTransactionHadComeFirst() throws IOException {
        registry.commit(
                "east",
                "INSERT INTO exam (id) VALUES (1), (2); INSERT INTO seat VALUES (1, 9, NULL); INSERT INTO seat VALUES (4, 4, 2); DELETE FROM exam WHERE id = 1");
        String seat =
                "{'or_hold': true, 'edits': [{'op': 'insert', 'table': 'seat', 'row': {'id': %d, 'number': %s, 'exam': %s}}]}";
        post("north", seat.formatted(2, 9, null));
        post("north", seat.formatted(3, null, 1));
        post("north", "{'or_hold': true, 'edits': [{'op': 'delete', 'table': 'exam', 'key': {'id': 2}}]}");
        assertThat(registry.rows("north", "SELECT * FROM seat ORDER BY id")).containsExactly("2,9,", "3,,1");
        assertThat(exams()).containsExactly("1,,");
        assertThat(client("north").status().held()).isEqualTo(3);

        assertThatThrownBy(() -> post("north", seat.formatted(5, 9, null))).hasMessageContaining("UNIQUE");
        assertThatThrownBy(() -> post("north", seat.formatted(5, null, 7))).hasMessageContaining("would not exist");
    }

    @Test
    void partsShowTogetherElsewhereAlsoAfterARestart() throws Exception {
        String part = "{'more': true, 'edits': [{'op': 'insert', 'table': 'exam', 'row': {'id': %d}}]}";
        post("south", part.formatted(1));
        registry.restart("south", scratch.resolve("south"));
        post("south", part.formatted(2));
        assertThatBothShowOnlyAtTheEnd();
    }

    private void assertThatBothShowOnlyAtTheEnd() throws Exception {
        TestNetwork.await(
                "north has both",
                () -> client("south").status().links().getFirst().backlog() == 0
                        && client("south").status().onOneDisk() == 0);
        registry.ok("sql", "east", "INSERT INTO exam (id) VALUES (3)");
        TestNetwork.await("another origin goes on", () -> exams().contains("3,,"));
        assertThat(exams()).containsExactly("3,,");

        post("south", "{'more': false, 'edits': []}");
        TestNetwork.await("they show", () -> exams().size() > 1);
        assertThat(exams()).containsExactly("1,,", "2,,", "3,,");
    }

    @Test
    void partsShowTogetherAtTheirOrigin() throws Exception {
        String part = "{'more': %s, 'edits': [{'op': 'insert', 'table': 'exam', 'row': {'id': %d}}]}";
        post("south", part.formatted(true, 1));
        registry.restart("south", scratch.resolve("south"));
        try (ExecutorService readers = Executors.newCachedThreadPool()) {
            Future<List<String>> query =
                    readers.submit(() -> registry.rows("south", "SELECT id FROM exam ORDER BY id"));
            Future<String> export = readers.submit(() -> registry.ok("export", "south", "exam"));
            assertThatThrownBy(() -> query.get(1, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);
            post("south", part.formatted(false, 2));

            assertThat(query.get()).containsExactly("1", "2");
            assertThat(export.get().lines()).hasSize(3);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"%s; %s", "BEGIN; %s; %s; COMMIT", "%s\n%s"})
    void aLaterRowWithTheSameValuesIsNotTheOneThatWasRead(String turns) throws IOException {
        registry.commit("south", "INSERT INTO exam VALUES (1, 5, 'A'), (2, 5, 'A')");
        String read = client("north").lastEventId().replaceFirst(".*-", "");
        turns.formatted(
                        "DELETE FROM exam WHERE id = 1",
                        "INSERT INTO exam VALUES (1, 5, 'A'); UPDATE exam SET grade = 6 WHERE id = 2")
                .lines()
                .forEach(statements -> registry.commit("south", statements));
        String delete =
                "{'keys_as_of': %s, 'edits': [{'op': 'expect', 'table': 'exam', 'key': {'id': %2$d}, 'row': {}}, {'op': 'delete', 'table': 'exam', 'key': {'id': %2$d}}]}";

        assertThatThrownBy(() -> post("north", delete.formatted(read, 1))).hasMessageContaining("may have left");
        post("north", delete.formatted(read, 2));

        assertThat(exams()).containsExactly("1,5,A");
    }

    @Test
    void partsStayHiddenAfterTheirOriginHasLostItsDisk() throws Exception {
        post("south", "{'more': true, 'edits': [{'op': 'insert', 'table': 'exam', 'row': {'id': 1}}]}");
        TestNetwork.await("north has the part", () -> client("south").status().onOneDisk() == 0);

        registry.restart("south", scratch.resolve("empty"));
        TestNetwork.await("south has recovered", () -> {
            try {
                post("south", "{'id': 'second', 'edits': [{'op': 'insert', 'table': 'exam', 'row': {'id': 2}}]}");
                return true;
            } catch (IOException _) {
                return false;
            }
        });
        assertThatBothShowOnlyAtTheEnd();
    }

    @Test
    void aRunEndsAtItsFirstRefusal() throws IOException {
        String read = client("north").lastEventId().replaceFirst(".*-", "");
        String insert = "{'id': '%s', 'edits': [{'op': 'insert', 'table': 'exam', 'row': {'id': %d}}]}";
        String regrade = "{'id': 'b', 'keys_as_of': " + read
                + ", 'edits': [{'op': 'expect', 'table': 'exam', 'key': {'id': 1}, 'row': {}},"
                + " {'op': 'update', 'table': 'exam', 'key': {'id': 1}, 'set': {'grade': 7}}]}";
        String run = List.of(insert.formatted("a", 1), regrade, insert.formatted("c", 1), insert.formatted("d", 2))
                .toString();

        var answer = client("north")
                .send(
                        "POST",
                        "/v1/attachment/transactions",
                        run.replace('\'', '"').getBytes(UTF_8));

        assertThat(answer.path("transactions")).hasSize(2).doesNotHaveDuplicates();
        assertThat(exams()).containsExactly("1,7,");
    }

    private List<String> exams() {
        return registry.rows("north", "SELECT * FROM exam ORDER BY id");
    }

    private void commit(int id, String seen, String edit) throws IOException {
        String body =
                "{'edits': [{'op': 'expect', 'table': 'exam', 'key': {'id': %d}, 'row': %s, 'or_merge': true}, {'table': 'exam', %s}]}"
                        .formatted(id, seen, edit);
        post("north", body);
    }

    private void post(String peer, String body) throws IOException {
        client(peer).commit(body.replace('\'', '"').getBytes(UTF_8));
    }

    private PeerClient client(String peer) throws IOException {
        return PeerClient.of(registry.folder, registry.network.peer(peer));
    }

    @Test
    void aTransactionThatHasWaitedCompetesWithItsOwnTimeButBeatsWhatItSaw() throws Exception {
        registry.commit("east", "INSERT INTO exam VALUES (1, 5, 'A'), (2, 5, 'A')");
        registry.commit("east", "UPDATE exam SET grade = 6");
        String regrade =
                "{'waited_ms': 86400000, 'edits': [{'op': 'expect', 'table': 'exam', 'key': {'id': %d}, 'row': {'grade': %d}, 'or_merge': true},"
                        + " {'op': 'update', 'table': 'exam', 'key': {'id': %1$d}, 'set': {'grade': 9, 'room': 'B'}}]}";

        post("north", regrade.formatted(1, 5));
        post("north", regrade.formatted(2, 6));

        registry.ok("wait");
        assertThat(exams()).containsExactly("1,6,B", "2,9,B");
    }

    @Test
    @ExpectedToFail("no frame says that they are parts of one commit")
    void partsAreHeldTogether() throws Exception {
        registry.commit("north", "INSERT INTO seat VALUES (1, 9, NULL)");
        post("east", "{'more': true, 'edits': [{'op': 'insert', 'table': 'exam', 'row': {'id': 1}}]}");
        post("east", "{'more': false, 'edits': [{'op': 'insert', 'table': 'seat', 'row': {'id': 2, 'number': 9}}]}");
        TestNetwork.await(
                "north holds the seat",
                () -> registry.run("held", "north").out().contains("unique"));
        assertThat(exams()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"5, 6", "6, 9"})
    void soDoesALargeOne(int seen, int winner) throws Exception {
        registry.commit("east", "INSERT INTO exam VALUES (1, 5, 'A')");
        registry.commit("east", "UPDATE exam SET grade = 6");
        String inserts = IntStream.range(2, 5_000)
                .mapToObj("{'op': 'insert', 'table': 'exam', 'row': {'id': %d}}"::formatted)
                .collect(Collectors.joining(","));

        post("north", """
                {'waited_ms': 86400000, 'edits': [{'op': 'expect', 'table': 'exam', 'key': {'id': 1}, 'row': {'grade': %d}, 'or_merge': true},
                {'op': 'update', 'table': 'exam', 'key': {'id': 1}, 'set': {'grade': 9, 'room': 'B'}}, %s]}""".formatted(seen, inserts));

        assertThat(exams()).hasSize(4_999).startsWith("1," + winner + ",B");
    }
}
