package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.time.ZoneOffset.UTC;
import static java.time.temporal.ChronoUnit.MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.util.List;
import org.crosswalk.host.client.PeerClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A default such as {@code now()} is evaluated once, at the origin. */
@Timeout(120)
class TimeOfInsertTest extends WithRegistry {
    private static final String TIMES = "SELECT entered FROM visit ORDER BY id";

    @Override
    Path network() {
        return Path.of("src/test/resources/networks/times");
    }

    @Test
    void aRequestHasOneTimeWhichTravelsAndOutlastsARepeat() throws IOException, InterruptedException {
        String edits = """
                {"op": "insert", "table": "visit", "row": {"id": 1}}, {"op": "upsert", "table": "visit", "row": {"id": 2}}""";
        LocalDateTime before = LocalDateTime.now(UTC).truncatedTo(MICROS);
        JsonNode first = commit("one", edits);
        LocalDateTime time =
                LocalDateTime.parse(first.at("/generated/0/row/entered").asText());
        assertThat(time).isBetween(before, LocalDateTime.now(UTC));
        assertThat(first.at("/generated/1/row")).isEqualTo(first.at("/generated/0/row"));
        assertThat(first.at("/generated/0/row/day").asText())
                .isEqualTo(time.toLocalDate().toString());

        registry.restart("north", scratch.resolve("north"));
        assertThat(commit("one", edits)).isEqualTo(first);
        assertThatThrownBy(() -> commit("one", edits.replace("1}", "1, \"entered\": \"" + time + "\"}")))
                .hasMessageContaining("had other edits");
        commit("two", """
                {"op": "upsert", "table": "visit", "row": {"id": 2, "note": "late"}}""");
        registry.ok("wait");
        for (String peer : List.of("north", "south")) {
            assertThat(registry.rows(peer, TIMES)).map(LocalDateTime::parse).containsExactly(time, time);
        }
        assertThat(registry.rows("south", "SELECT count(changed) FROM visit")).containsExactly("0");
    }

    @Test
    void sqlAndImportFillItInAndKeepWhatIsGiven() throws IOException {
        registry.ok("sql", "north", """
                INSERT INTO visit (id) VALUES (1), (2);
                INSERT INTO visit (id, entered, changed) VALUES (3, '2001-02-03T04:05:06', NULL)""");
        registry.ok("import", "north", "visit", Files.writeString(scratch.resolve("visits.csv"), "id,note\n4,new\n"));
        assertThat(registry.rows(
                        "north", "SELECT id FROM visit WHERE entered = changed AND day > '2020-01-01' ORDER BY id"))
                .containsExactly("1", "2", "4");
        registry.ok("sql", "north", "UPDATE visit SET changed = DEFAULT WHERE id = 3");
        assertThat(registry.rows("north", "SELECT entered FROM visit WHERE changed > entered"))
                .containsExactly("2001-02-03T04:05:06");
    }

    @Test
    void aKeyThatIsTakenTodayIsRefused() {
        String insert = """
                {"op": "insert", "table": "roll_call", "row": {}}""";
        assertThatThrownBy(() -> commit("one", insert + "," + insert)).hasMessageContaining("already exists");
    }

    private JsonNode commit(String id, String edits) throws IOException {
        return PeerClient.of(registry.folder, registry.network.peer("north"))
                .commit("{\"id\": \"%s\", \"edits\": [%s]}".formatted(id, edits).getBytes(UTF_8));
    }
}
