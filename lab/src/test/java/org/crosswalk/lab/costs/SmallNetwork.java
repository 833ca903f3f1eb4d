package org.crosswalk.lab.costs;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;

/** A few peers on a bench. */
final class SmallNetwork {
    final Bench bench;
    private final Network network;

    SmallNetwork(Map<String, String> schemas, String mappings) {
        Map<String, String> files = new TreeMap<>(Map.of("mappings/all.map", mappings));
        schemas.forEach((peer, schema) -> {
            files.put("peers/" + peer + "/schema.sql", schema);
            files.put("peers/" + peer + "/peer.toml", "api = \"%s:7001\"\nlink = \"%1$s:8001\"".formatted(peer));
        });
        network = NetworkReader.read(files);
        bench = new Bench(network, new byte[32]);
    }

    Edit insert(String peer, String table, Value... values) {
        Map<Integer, Value> cells = new HashMap<>();
        List.of(values).forEach(value -> cells.put(cells.size(), value));
        return new Edit.Insert(network.peer(peer).tables().get(table), cells);
    }

    Edit update(String peer, String table, Value key, int column, Value value) {
        return new Edit.Update(network.peer(peer).tables().get(table), List.of(key), Map.of(column, value));
    }

    List<Step.Change> rows(String peer, String table) {
        return bench.engine(peer).rows(network.peer(peer).tables().get(table), null, Integer.MAX_VALUE);
    }
}
