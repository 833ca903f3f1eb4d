package org.crosswalk.tools.postgres;

import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.model.value.Value;

/** PostgreSQL gives back '09:00:00' for the peer's '09:00'. Whoever has read the one has seen the other. */
record Respelling(Session session) {
    /** The updates of such columns. */
    static List<RowChange> inDoubt(List<RowChange> changes) {
        return changes.stream()
                .filter(change -> change.changedColumns().stream()
                                .anyMatch(i -> change.shared().columns().get(i).respells())
                        && !change.isFill())
                .toList();
    }

    /** The rows before these updates, if the peer still has some of their values and spells those otherwise. */
    Map<RowKey, List<Value>> atThePeer(List<RowChange> changes, Map<RowKey, List<Value>> ofThePeer)
            throws SQLException {
        Map<RowKey, List<Value>> rows = new HashMap<>();
        for (RowChange change : inDoubt(changes)) {
            if (ofThePeer.get(change.key()) instanceof List<Value> row) {
                rows.put(change.key(), asIn(row, change.shared(), Objects.requireNonNull(change.before())));
                rows.remove(change.key(), change.before());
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
