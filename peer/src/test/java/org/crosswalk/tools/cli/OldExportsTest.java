package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.host.client.PeerClient;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** An export with a placeholder in a foreign key of several columns, imported after the id has been filled in. */
@Timeout(120)
class OldExportsTest extends WithRegistry {
    @Override
    Path network() {
        return Path.of("src/test/resources/networks/composite");
    }

    @Test
    void anOldExportFollowsAnIdInACompositeReference() {
        registry.commit("north", "INSERT INTO thesis VALUES (1, 'A')");
        Path file = scratch.resolve("theses.csv");
        registry.ok("export", "west", "thesis", file);
        registry.commit("west", "UPDATE course SET id = 17");

        assertThat(registry.ok("import", "west", "thesis", file, "--upsert")).contains("Nothing was committed");
        assertThat(registry.rows("west", "SELECT * FROM thesis")).containsExactly("1,17,1");
    }

    @Test
    void aClientThatSendsAPartOfTheReferenceIsFollowedToo() throws IOException {
        registry.commit("north", "INSERT INTO thesis VALUES (1, 'A')");
        PeerClient west = PeerClient.of(registry.folder, registry.network.peer("west"));
        JsonNode course = west.query(List.of("SELECT course FROM thesis")).at("/0/rows/0/0");
        registry.commit("west", "UPDATE course SET id = 17");

        west.commit("""
                {"edits": [{"op": "upsert", "table": "thesis", "row": {"id": 1, "course": %s}}]}""".formatted(course).getBytes(UTF_8));
        assertThat(registry.rows("west", "SELECT * FROM thesis")).containsExactly("1,17,1");
    }

    @Test
    void aRowIsMovedToTheParentThatAPlaceholderStoodForAlsoWithoutTheOtherColumn() throws IOException {
        registry.commit("north", "INSERT INTO thesis VALUES (1, 'A'), (2, 'B'), (3, 'C')");
        String ofA =
                registry.rows("west", "SELECT course FROM thesis WHERE id = 1").getFirst();
        registry.commit("west", "UPDATE course SET id = 17 WHERE code = 'A'");
        registry.commit("west", "UPDATE course SET id = 18 WHERE code = 'B'");

        Path file =
                Files.writeString(scratch.resolve("moves.csv"), "id,course\n1,%1$s\n2,%1$s\n3,%1$s\n".formatted(ofA));
        registry.ok("import", "west", "thesis", file, "--upsert");
        assertThat(registry.rows("west", "SELECT * FROM thesis ORDER BY id"))
                .containsExactly("1,17,1", "2,17,1", "3,17,1");
    }
}
