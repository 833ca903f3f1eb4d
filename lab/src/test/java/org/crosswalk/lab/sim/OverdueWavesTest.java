package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;

/** Overdue waves of one origin have one step prepared, and may then show one by one after all. */
class OverdueWavesTest implements Observer {
    private final Network network = Networks.of("""
        CREATE TABLE exam (id INTEGER PRIMARY KEY);
        CREATE TABLE note (id INTEGER PRIMARY KEY);
        CREATE TABLE memo (id INTEGER PRIMARY KEY);
        """, """
        mapping a: north.exam(id: i) -> south.exam(id: i).
        mapping b: north.note(id: i) -> east.note(id: i).
        mapping c: east.note(id: i) -> south.note(id: i).
        mapping d: north.memo(id: i) -> west.memo(id: i).
        mapping e: west.memo(id: i) -> south.memo(id: i).
        """, "north", "south", "east", "west");
    private final Cluster cluster =
            new Cluster(network, 1, new Timing(2, 2, 2, 10, 8_000, new Limits(4_000, 1 << 18, 2)), this);

    @Test
    void aSmallOneShowsWhileALargeOneStillWaits() {
        cluster.startAll();
        cluster.runUntilQuiet();
        cluster.setCut("east", "south", true);
        cluster.setCut("west", "south", true);
        List<Edit> sheet = new ArrayList<>(List.of(row("note", 1), row("memo", 1)));
        IntStream.range(0, 20).forEach(id -> sheet.add(row("exam", id)));
        cluster.commit("north", null, sheet);
        cluster.commit("north", null, List.of(row("exam", 100)));
        cluster.runFor(500);
        cluster.host("north").kill();
        cluster.runFor(Cluster.QUIET_MS);
        cluster.setCut("west", "south", false);
        cluster.runFor(Cluster.QUIET_MS);

        cluster.host("north").start();
        cluster.runFor(Cluster.QUIET_MS);
        assertThat(cluster.host("south").tables().rows("exam")).hasSize(1);

        cluster.setCut("east", "south", false);
        cluster.runUntilQuiet();
        assertThat(cluster.host("south").tables().rows("exam")).hasSize(21);
        assertThat(cluster.host("south").tables().rows("note")).hasSize(1);
    }

    private Edit row(String table, int id) {
        return insert(Networks.table(network, "north", table), id);
    }
}
