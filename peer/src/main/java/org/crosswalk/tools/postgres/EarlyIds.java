package org.crosswalk.tools.postgres;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.sql.SQLException;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.json.Json;
import org.crosswalk.host.json.ValueJson;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/**
 * An application may insert a student just as she arrives from another campus, and has been given an id at the peer. That id is then
 * taken back, so that the peer makes one row of the two, under the application's id.
 */
record EarlyIds(RemoteTables remote, Session session, Installation installation) {
    /** Of each transaction that gives ids. */
    static final String REASON = "ids from PostgreSQL";

    /** Undoes the ids, not yet in PostgreSQL, of the rows that have a UNIQUE value of these changes. Tells whether there were any. */
    boolean takeBack(List<RowChange> changes) throws SQLException, IOException {
        Set<RowKey> rivals = new HashSet<>();
        for (List<RowChange> some : RowChange.byTable(changes)) {
            Table table = some.getFirst().shared().table();
            for (List<Integer> unique : table.uniques()) {
                List<List<Value>> values = some.stream()
                        .map(RowChange::after)
                        .filter(Objects::nonNull)
                        .map(row -> SharedTable.pick(row, unique))
                        .filter(cells -> cells.stream().allMatch(Value::isReal))
                        .toList();
                rivals.addAll(new PeerRows(remote).find(table, unique, values).keySet());
            }
        }
        changes.forEach(change -> rivals.remove(change.key()));
        rivals.removeAll(session.findInBases(installation, rivals).keySet());
        boolean isAnyUndone = false;
        for (RowKey rival : rivals) {
            isAnyUndone |= undo(remote.table(rival.table()), rival.values());
        }
        return isAnyUndone;
    }

    private boolean undo(Table table, List<Value> key) throws IOException {
        String keyJson = new String(Json.bytes(out -> ValueJson.writeKey(out, table, key)), StandardCharsets.UTF_8);
        Optional<JsonNode> fill = Streams.findLast(remote.client()
                .history(Map.of("table", table.name(), "key", keyJson))
                .path("history")
                .valueStream()
                .filter(entry -> entry.path("before").isNull()
                        && entry.path("reason").asText().equals(REASON)));
        try {
            if (fill.isPresent()) {
                var _ = remote.commit(
                        List.of(new Edit.Undo(fill.get().path("transaction").asText(), table, key)));
            }
            return fill.isPresent();
        } catch (ApiException e) {
            if (e.status() != 409) {
                throw e;
            }
            return false;
        }
    }
}
