package org.crosswalk.host.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;

/** A client's folder may be older or newer than what its peer runs. So whoever fits values to columns asks the peer for them. */
public final class ColumnsInForce {
    private ColumnsInForce() {}

    /** The same tables, with the types, defaults and NOT NULL rules that the peer has now in the columns that the token may read. */
    public static RemoteTables of(RemoteTables remote) throws IOException {
        Peer peer = remote.peer();
        SequencedMap<String, Table> tables = new LinkedHashMap<>(peer.tables());
        for (JsonNode described : remote.client().get("/v1/network").path("tables")) {
            tables.computeIfPresent(described.path("name").asText(), (_, table) -> asDescribed(table, described));
        }
        return new RemoteTables(
                new Peer(peer.name(), peer.api(), peer.link(), tables, peer.trust()),
                remote.client(),
                remote.patience(),
                remote.reason());
    }

    private static Table asDescribed(Table table, JsonNode described) {
        List<Table.Column> columns = new ArrayList<>(table.columns());
        for (JsonNode column : described.path("columns")) {
            int position = table.position(column.path("name").asText());
            if (position >= 0) {
                Table.Column known = columns.get(position);
                Type type = Type.parse(column.path("type").asText());
                columns.set(
                        position,
                        new Table.Column(
                                known.name(),
                                type,
                                column.path("not_null").asBoolean(),
                                type.fit(Answer.value(column.path("default"))),
                                known.firstName()));
            }
        }
        return columns.equals(table.columns()) ? table : table.withColumns(columns);
    }
}
