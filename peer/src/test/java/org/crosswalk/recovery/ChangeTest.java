package org.crosswalk.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.network.Network;
import org.junit.jupiter.api.Test;

class ChangeTest {
    @Test
    void aPreviewNamesTheTablesThatAHoldCanEmpty() {
        Change change = new Change(network(""), network("CHECK (grade <= 10)"));

        assertThat(change.reach()).containsExactly("north.exam", "north.student", "south.exam");
        assertThat(change.reachByHolds()).containsExactly("south.student");
    }

    private static Network network(String check) {
        String schema =
                "CREATE TABLE student (id INTEGER PRIMARY KEY); CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER %s);";
        return NetworkReader.read(Map.of(
                "peers/north/schema.sql", schema.formatted(check),
                "peers/north/peer.toml", "api = \"north:1\"\nlink = \"north:2\"",
                "peers/south/schema.sql", schema.formatted(""),
                "peers/south/peer.toml", "api = \"south:1\"",
                "mappings/all.map", "mapping exams: north.exam(id: i, grade: g) -> south.exam(id: i, grade: g)."));
    }
}
