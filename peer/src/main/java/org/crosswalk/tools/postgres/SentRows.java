package org.crosswalk.tools.postgres;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What has become of each of PostgreSQL's rows in the commits that have been sent since the last arrival, whichever keys it has had. */
final class SentRows {
    /** A transaction of the peer's has put a row under this key. */
    record Placing(String transaction, RowKey key) {}

    /** One row. */
    static final class Row {
        final SharedTable shared;

        /** Null if one of these commits has inserted it. */
        final @Nullable RowKey firstKey;

        /** Of an insert that a restored database had sent before. */
        PeerLives.@Nullable Life life;

        /** Its insert and its moves. */
        final List<Placing> placings = new ArrayList<>(0);

        final Set<Integer> written = new HashSet<>();

        /** The last that it has had. */
        RowKey key;

        boolean isDeleted;
        String lastTransaction = "";

        private Row(RowChange first) {
            shared = first.shared();
            firstKey = first.oldKey();
            key = first.key();
        }
    }

    private final List<Row> rows = new ArrayList<>();

    private final Set<String> transactions = new HashSet<>();

    /** Null for a key that has been left. */
    private final Map<RowKey, @Nullable Row> byKey = new HashMap<>();

    boolean has(String transaction) {
        return transactions.contains(transaction);
    }

    List<Row> all() {
        return rows;
    }

    /** All that they have had. */
    Set<RowKey> keys() {
        return byKey.keySet();
    }

    @Nullable
    Row at(RowKey key) {
        return byKey.get(key);
    }

    void add(String transaction, Changes commit) {
        transactions.add(transaction);
        Map<RowKey, Row> placed = new HashMap<>();
        for (RowChange change : commit.list()) {
            Row row = change.oldKey() instanceof RowKey key ? byKey.put(key, null) : null;
            if (row == null) {
                row = new Row(change);
                rows.add(row);
            }
            row.lastTransaction = transaction;
            row.isDeleted = change.after() == null;
            row.written.addAll(
                    change.isUpdate()
                            ? change.changedColumns()
                            : change.shared().all());
            if (change.newKey() instanceof RowKey key) {
                placed.put(key, row);
                if (!change.staysPut()) {
                    row.key = key;
                    row.placings.add(new Placing(transaction, key));
                    row.written.addAll(change.shared().key());
                }
            }
        }
        byKey.putAll(placed);
    }
}
