package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.host.client.PeerClient;
import org.junit.jupiter.api.Test;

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

    private List<String> exams() {
        return registry.rows("north", "SELECT * FROM exam ORDER BY id");
    }

    private void commit(int id, String seen, String edit) throws IOException {
        String body =
                "{'edits': [{'op': 'expect', 'table': 'exam', 'key': {'id': %d}, 'row': %s, 'or_merge': true}, {'table': 'exam', %s}]}"
                        .formatted(id, seen, edit);
        PeerClient.of(registry.folder, registry.network.peer("north"))
                .commit(body.replace('\'', '"').getBytes(UTF_8));
    }
}
