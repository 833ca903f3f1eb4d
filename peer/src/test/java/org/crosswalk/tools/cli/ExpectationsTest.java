package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ExpectationsTest extends WithNumberedRows {
    private static final String SET = "{'op': 'update', 'table': 'tally', 'key': {'id': 1}, 'set': {'n': 6}}";

    @BeforeEach
    void fill() {
        registry.commit("campus", "INSERT INTO tally VALUES (1, 5, NULL)");
    }

    @Test
    void aTransactionIsRefusedWholeOnceWhatItReadHasChanged() throws IOException {
        assertThat(refused("stale", edits(SET, expect(1, "{'n': 4}"))))
                .isEqualTo("tally(id = 1) has changed since it was read: n is 5, not 4");
        assertThat(refused("stale", edits(expect(1, "{'note': ''}"), SET))).contains("note is NULL");
        assertThat(refused("stale", edits(expect(1, "null"), SET))).contains("expected to be absent");
        assertThat(refused("stale", edits(expect(2, "{}"), SET))).contains("tally(id = 2) is not there");
        assertThatThrownBy(() -> send("campus", edits(expect(1, "{}")))).hasMessageContaining("not an expect");
        assertThat(registry.rows("campus", "SELECT n FROM tally")).containsExactly("5");

        send("campus", edits(SET, expect(1, "{'n': 5, 'note': null}"), expect(1, "{}"), expect(2, "null")));
        assertThat(registry.rows("campus", "SELECT n FROM tally")).containsExactly("6");
    }

    @Test
    void anIdStandsForOneSetOfEditsAcrossRestartsAndTheLossOfTheDisk() throws Exception {
        String first = "{'id': 'sheet', 'edits': [" + expect(1, "{'n': 5}") + ", " + SET + "]}";
        String other = first.replace("6", "7");
        refused("stale", first.replace("5", "4"));
        JsonNode answer = send("campus", first);
        registry.ok("wait");

        for (String data : new String[] {"campus", "empty"}) {
            assertThat(refused("id_reused", other))
                    .contains(answer.path("transaction").asText());
            registry.restart("campus", scratch.resolve(data));
            registry.ok("wait");
            assertThat(send("campus", first.replace("{'n': 6}", "{ 'N': 6.0 }")))
                    .isEqualTo(answer);
        }
        refused("id_reused", other);
        assertThat(registry.rows("campus", "SELECT n FROM tally")).containsExactly("6");
    }

    private static String expect(int id, String row) {
        return "{'op': 'expect', 'row': " + row + ", 'table': 'tally', 'key': {'id': " + id + "}}";
    }

    private static String edits(String... edits) {
        return "{'edits': [" + String.join(", ", edits) + "]}";
    }
}
