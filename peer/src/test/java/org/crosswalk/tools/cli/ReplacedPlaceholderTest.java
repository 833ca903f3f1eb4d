package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A client has read a course's id as a placeholder, and writes with that after it has become 17. */
@Timeout(180)
class ReplacedPlaceholderTest extends WithRegistry {
    private String unknown;

    @Override
    Path network() {
        return Path.of("src/test/resources/networks/invented");
    }

    @BeforeEach
    void fillInTheId() {
        registry.commit(
                "north", "INSERT INTO exam VALUES (1, 'LAW', 7); INSERT INTO thesis VALUES (1, 'LAW'), (2, 'LAW')");
        unknown = registry.rows("west", "SELECT id FROM course").getFirst();
        registry.commit("west", "UPDATE course SET id = 17");
    }

    @Test
    void anUntouchedReferenceGoesOnFollowingItsOrigin() throws IOException {
        registry.ok("offline", "north");
        registry.ok("sql", "north", "UPDATE thesis SET course = 'MED' WHERE id = 1");
        registry.ok("import", "west", "thesis", file("id,course,note\n1,?,\n2,?,seen"), "--upsert");
        registry.ok("online", "north");
        registry.ok("wait");
        assertThat(registry.rows("north", "SELECT * FROM thesis ORDER BY id")).containsExactly("1,MED", "2,LAW");
        assertThat(registry.rows("west", "SELECT course, note FROM thesis WHERE id = 2"))
                .containsExactly("17,seen");
    }

    @Test
    void aNewRowComesUnderTheRealId() throws IOException {
        registry.ok("import", "west", "exam", file("student,course,grade\n1,?,7\n2,?,8"), "--upsert");
        assertThat(registry.rows("west", "SELECT * FROM exam ORDER BY student")).containsExactly("1,17,7", "2,17,8");
    }

    @Test
    void aRowIsNotAbsentUnderItsFormerKey() throws IOException {
        PeerClient client = PeerClient.of(registry.folder, registry.network.peer("west"));
        String request = """
            {"edits": [{"op": "expect", "table": "exam", "key": {"student": %d, "course": {"placeholder": "%s"}}, "row": null},
                       {"op": "upsert", "table": "exam", "row": {"student": %1$d, "course": {"placeholder": "%2$s"}, "grade": 0}}]}""";
        String digits = unknown.substring(unknown.indexOf(':') + 1);
        assertThatThrownBy(() -> client.commit(request.formatted(1, digits).getBytes(UTF_8)))
                .isInstanceOfSatisfying(
                        ApiException.class,
                        refusal -> assertThat(refusal.code()).isEqualTo("stale"));
        client.commit(request.formatted(2, digits).getBytes(UTF_8));
        assertThat(registry.rows("west", "SELECT * FROM exam ORDER BY student")).containsExactly("1,17,7", "2,17,0");
    }

    @Test
    void twoLinesForOneRowAreRefused() throws IOException {
        assertThat(registry.failure("import", "west", "exam", file("student,course,grade\n1,17,9\n1,?,5"), "--upsert"))
                .contains("two lines");
        assertThat(registry.rows("west", "SELECT * FROM exam")).containsExactly("1,17,7");
    }

    @Test
    void alsoForANewRowOrInTwoBatches() throws IOException {
        for (String lines : new String[] {"2,17,9\n2,?,5", "2,?,9\n3,?,1\n3,17,5", "1,17,9\n1,?,5"}) {
            Path file = file("student,course,grade\n" + lines);
            assertThat(registry.failure("import", "west", "exam", file, "--upsert", "--batch", 1))
                    .contains("two lines", "Nothing was committed");
        }
        assertThat(registry.rows("west", "SELECT * FROM exam")).containsExactly("1,17,7");
    }

    private Path file(String lines) throws IOException {
        return Files.writeString(scratch.resolve("rows.csv"), lines.replace("?", unknown));
    }
}
