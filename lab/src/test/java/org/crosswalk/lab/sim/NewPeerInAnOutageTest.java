package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North and east feed south, which feeds east too. Both edit all the time, and west is added behind south while east is away.
 * The same change adds a column, so a repair with its whole past gets stuck on its way to east. */
class NewPeerInAnOutageTest {
    private static final String MAPPINGS = """
        mapping a: north.student(id: s, name: n) -> south.student(id: s, name: n).
        mapping b: east.student(id: s, name: n) -> south.student(id: s, name: n).
        mapping c: south.student(id: s, name: n) -> east.student(id: s, name: n).
        """;
    private static final String ONWARD =
            "mapping d: south.student(id: s, name: n, year: y) -> west.student(id: s, name: n, year: y).";

    private Cluster cluster;
    private int round;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void itWaitsForNothing(long seed) {
        cluster = new Cluster(network(MAPPINGS + ONWARD), seed, Timing.USUAL, new Observer() {});
        define(MAPPINGS, "north", "south", "east");
        cluster.runUntilQuiet();
        edit(15);
        cluster.runUntilQuiet();
        cluster.host("east").setOffline(true);
        edit(15);
        define(MAPPINGS + ONWARD, "north", "south");
        edit(15);
        define(MAPPINGS + ONWARD, "west");
        edit(15);
        cluster.runUntilQuiet();
        assertThat(cluster.host("west").engine().held(null, 2)).isEmpty();
        assertThat(cluster.host("west").tables().rows("student").keySet())
                .isEqualTo(cluster.host("south").tables().rows("student").keySet());
    }

    private void edit(int times) {
        for (int i = 0; i < times; i++, round++) {
            edit("north", 10 * round);
            edit("east", 1_000_000 + 10 * round);
            cluster.runFor(20);
        }
    }

    private void edit(String peer, int id) {
        Table student = cluster.host(peer).tables().peer().tables().get("student");
        List<Edit> edits = new ArrayList<>(List.of(insert(student, id, "new"), insert(student, id + 1, "new")));
        if (round > 0) {
            edits.addAll(List.of(update(student, id - 10, 1, "renamed"), delete(student, id - 9)));
        }
        cluster.submit(peer, null, edits, _ -> {});
    }

    private void define(String mappings, String... peers) {
        for (String peer : peers) {
            cluster.host(peer).redefine(network(mappings));
            cluster.host(peer).start();
        }
    }

    private static Network network(String mappings) {
        return Networks.of(
                "CREATE TABLE student (id INTEGER PRIMARY KEY, name TEXT NOT NULL%s);"
                        .formatted(mappings.contains("year") ? ", year INTEGER DEFAULT 7" : ""),
                mappings,
                "north",
                "south",
                "east",
                "west");
    }
}
