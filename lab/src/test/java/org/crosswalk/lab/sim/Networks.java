package org.crosswalk.lab.sim;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** Small networks whose peers all have one schema, and edits of them. */
final class Networks {
    private Networks() {}

    /** A peer whose name starts with "laptop" has no link address. */
    static Network of(String schema, String mappings, String... peers) {
        Map<String, String> files = new TreeMap<>(Map.of("mappings/all.map", mappings));
        for (String peer : peers) {
            String link = peer.startsWith("laptop") ? "" : "link = '" + peer + ":8001'";
            files.put("peers/" + peer + "/schema.sql", schema);
            files.put("peers/" + peer + "/peer.toml", "api = '" + peer + ":7001'\n" + link);
        }
        return NetworkReader.read(files);
    }

    static Table table(Network network, String peer, String name) {
        return network.peer(peer).tables().get(name);
    }

    /** Takes an integer or a text for each column. */
    static Edit insert(Table table, Object... values) {
        return new Edit.Insert(
                table,
                IntStream.range(0, values.length).boxed().collect(Collectors.toMap(i -> i, i -> value(values[i]))));
    }

    static Edit update(Table table, int id, int column, Object value) {
        return new Edit.Update(table, List.of(value(id)), Map.of(column, value(value)));
    }

    static Edit delete(Table table, int id) {
        return new Edit.Delete(table, List.of(value(id)));
    }

    static Value value(Object value) {
        return value instanceof Integer number ? new Value.Int(number) : new Value.Text((String) value);
    }
}
