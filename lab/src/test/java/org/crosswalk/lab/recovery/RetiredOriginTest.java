package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

class RetiredOriginTest {
    private static final String SCHEMA = "CREATE TABLE exam (id INTEGER PRIMARY KEY);";
    private static final Map<String, String> NORTH =
            Map.of("peers/north/schema.sql", SCHEMA, "peers/north/peer.toml", "api = 'north:1'\nlink = 'north:2'");

    @Test
    void theDeleteOfItsRowCanBeUndoneAndBringsNothingBack() {
        Map<String, String> files = new HashMap<>(NORTH);
        files.put("peers/ada/schema.sql", SCHEMA);
        files.put("peers/ada/peer.toml", "api = 'ada:1'\n[trust]\naccept_deletes = ['north']");
        files.put("mappings/all.map", "mapping up: ada.exam(id: i) -> north.exam(id: i).");
        Network network = NetworkReader.read(files);
        Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        commit(cluster, "ada", new Edit.Insert(exam(network, "ada"), Map.of(0, new Value.Int(1))));
        String delete = commit(cluster, "north", new Edit.Delete(exam(network, "north"), List.of(new Value.Int(1))));

        cluster.host("ada").kill();
        cluster.host("north").redefine(NetworkReader.read(NORTH));
        cluster.host("north").start();
        cluster.runUntilQuiet();
        commit(cluster, "north", new Edit.Undo(delete, null, List.of()));

        assertThat(cluster.host("north").read().rows("exam")).isEmpty();
    }

    private static Table exam(Network network, String peer) {
        return network.peer(peer).tables().get("exam");
    }

    private static String commit(Cluster cluster, String peer, Edit edit) {
        Outcome outcome = cluster.commit(peer, null, List.of(edit));
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        cluster.runUntilQuiet();
        return ((Outcome.Committed) outcome).transaction();
    }
}
