package org.crosswalk.tools.postgres;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.model.value.Value;

/** PostgreSQL gives back '09:00:00' for the peer's '09:00'. Whoever has read the one has seen the other. */
record Respelling(Session session) {
    /** The rows before these updates, where they change such a column, with the peer's spelling of each value that it still has. */
    Map<RowKey, List<Value>> atThePeer(List<RowChange> changes, PeerRows peer) throws SQLException, IOException {
        List<RowChange> inDoubt = changes.stream()
                .filter(change -> change.changedColumns().stream()
                                .anyMatch(i -> change.shared().columns().get(i).respells())
                        && !change.isFill())
                .toList();
        Map<RowKey, List<Value>> rows = peer.find(Lists.transform(inDoubt, RowChange::key));
        for (RowChange change : inDoubt) {
            if (rows.get(change.key()) instanceof List<Value> row) {
                rows.put(change.key(), asIn(row, change.shared(), Objects.requireNonNull(change.before())));
            }
        }
        return rows;
    }

    /** PostgreSQL's row, with the peer's spelling of each value that is the same in both. */
    List<Value> asIn(List<Value> ofThePeer, SharedTable shared, List<Value> row) throws SQLException {
        List<Integer> same = new ArrayList<>();
        for (int i : shared.all()) {
            SharedTable.Column column = shared.columns().get(i);
            if (column.respells() && !Naming.fit(row, ofThePeer, List.of(i))) {
                var _ = session.attempt(() -> {
                    String text = session.texts(
                                    "SELECT " + column.cast("?::text") + "::" + column.type(),
                                    SharedTable.text(ofThePeer.get(i)))
                            .getFirst();
                    if (shared.value(i, text).equals(row.get(i))) {
                        same.add(i);
                    }
                });
            }
        }
        return SharedTable.withCells(row, same, ofThePeer);
    }
}
