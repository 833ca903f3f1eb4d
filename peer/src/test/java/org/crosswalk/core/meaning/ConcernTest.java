package org.crosswalk.core.meaning;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;
import org.junit.jupiter.api.Test;

/** North sends exams to south, which then begins to copy their rooms into a table of its own. */
class ConcernTest {
    @Test
    void aSenderOfValuesIsNotConcerned() {
        assertThat(concernedAtNorth("r")).isEmpty();
    }

    @Test
    void aSenderOfPlaceholdersIsSinceTheyCanNowBeBound() {
        assertThat(concernedAtNorth("unknown")).containsExactly("exam");
    }

    private static List<String> concernedAtNorth(String room) {
        Map<String, String> files = new TreeMap<>();
        for (String peer : List.of("north", "south")) {
            files.put("peers/" + peer + "/peer.toml", "api = \"%s:7001\"\nlink = \"%1$s:8001\"".formatted(peer));
            files.put(
                    "peers/" + peer + "/schema.sql",
                    "CREATE TABLE exam (id INT PRIMARY KEY, room TEXT); CREATE TABLE seat (id INT PRIMARY KEY, room TEXT);");
        }
        files.put(
                "mappings/a.map",
                "mapping exams: north.exam(id: i, room: r) -> south.exam(id: i, room: " + room + ").");
        Network before = NetworkReader.read(files);
        files.put("mappings/b.map", "mapping seats: south.exam(id: i, room: r) -> south.seat(id: i, room: r).");
        Network after = NetworkReader.read(files).after(before, Tau.stamp(1_000, Tau.EDITIONS), false);
        return new Concern(plan(before), plan(after))
                .speakers().stream().map(rel -> rel.table.name()).toList();
    }

    private static Plan plan(Network network) {
        return new Plan(network, "north", new byte[32], new byte[32]);
    }
}
