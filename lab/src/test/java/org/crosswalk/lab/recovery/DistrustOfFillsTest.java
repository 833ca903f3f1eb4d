package org.crosswalk.lab.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** A table's distrust applies to the ids that were filled in before it, and lets them back in when it goes. */
class DistrustOfFillsTest {
    private static final String SUBJECT = "CREATE TABLE subject (id INT PRIMARY KEY, code TEXT NOT NULL UNIQUE);";
    private static final Value ID = new Value.Int(666);

    private final Cluster cluster = new Cluster(network(""), 1, Timing.USUAL, new Observer() {});

    @Test
    void aFilledIdComesAndGoesWithTheDistrustOfItsTable() {
        cluster.startAll();
        commit("north", new Edit.Insert(table("north", "course"), Map.of(0, new Value.Text("LAW"))));
        commit("south", new Edit.Update(table("south", "subject"), List.of(idAt("south")), Map.of(0, ID)));
        assertThat(idAt("west")).isEqualTo(ID);

        distrust("\"south\"");
        assertThat(idAt("west").isReal()).isFalse();
        distrust("\"east\"");
        assertThat(idAt("west")).isEqualTo(ID);
        distrust("\"east\", \"south\"");
        assertThat(idAt("west").isReal()).isFalse();

        cluster.host("west").wipe();
        cluster.host("west").start();
        cluster.runUntilQuiet();
        assertThat(idAt("west").isReal()).isFalse();

        distrust("");
        assertThat(idAt("west")).isEqualTo(ID);
        distrust("\"south\"");
        assertThat(idAt("west").isReal()).isFalse();
        distrust("");
        assertThat(idAt("west")).isEqualTo(ID);
    }

    private void commit(String peer, Edit edit) {
        cluster.commit(peer, null, List.of(edit));
        cluster.runUntilQuiet();
    }

    private void distrust(String origins) {
        for (Host host : cluster.hosts()) {
            host.redefine(network(origins));
            host.start();
        }
        cluster.runUntilQuiet();
    }

    private Value idAt(String peer) {
        Map<List<Value>, List<Value>> rows = cluster.host(peer).tables().rows("subject");
        assertThat(rows).hasSize(1);
        return rows.keySet().iterator().next().getFirst();
    }

    private Table table(String peer, String name) {
        return requireNonNull(cluster.host(peer).tables().peer().tables().get(name));
    }

    private static Network network(String distrusted) {
        String copies = "mapping %s: %s.subject(id: c, code: k) -> %1$s.subject(id: c, code: k).\n";
        return NetworkReader.read(Map.of(
                "peers/north/schema.sql",
                "CREATE TABLE course (code TEXT PRIMARY KEY);",
                "peers/north/peer.toml",
                addresses("north"),
                "peers/south/schema.sql",
                SUBJECT,
                "peers/south/peer.toml",
                addresses("south"),
                "peers/west/schema.sql",
                SUBJECT,
                "peers/west/peer.toml",
                addresses("west") + "[trust.tables.subject]\ndistrust = [" + distrusted + "]",
                "peers/east/schema.sql",
                SUBJECT,
                "peers/east/peer.toml",
                addresses("east"),
                "mappings/all.map",
                "mapping courses: north.course(code: k) -> south.subject(id: c, code: k).\n"
                        + copies.formatted("west", "south")
                        + copies.formatted("east", "west")));
    }

    private static String addresses(String peer) {
        return "api = \"%1$s:7001\"\nlink = \"%1$s:8001\"\n".formatted(peer);
    }
}
