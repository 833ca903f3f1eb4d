package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** PostgreSQL has no placeholders. One in a key gets an id from PostgreSQL's own generator, at the peer. Any other gets a stand-in. */
record Placeholders(Session session, PeerWriter writer) {
    /** More would be too much for one turn of the peer's, which would then begin them anew as a large commit. */
    private static final int IDS_A_TRANSACTION = 125;

    /** The key and unique columns in which a row has a placeholder that no NULL can stand in for. */
    static List<Integer> lackingIds(SharedTable shared, @Nullable List<Value> row) {
        List<Integer> lacking = new ArrayList<>();
        Table table = shared.table();
        for (int i = 0; row != null && i < row.size(); i++) {
            if (row.get(i) instanceof Value.Placeholder
                    && table.columns().get(i).notNull()
                    && (table.key().contains(i) || Iterables.contains(Iterables.concat(table.uniques()), i))) {
                lacking.add(i);
            }
        }
        return lacking;
    }

    /** A stand-in is in the base too, and so it never travels as a fact. {@link RowWriter} puts a default in place of a NULL that may not be. */
    static @Nullable List<Value> withStandIns(SharedTable shared, @Nullable List<Value> row) {
        if (row == null || !Iterables.any(row, Value.Placeholder.class::isInstance)) {
            return row;
        }
        List<Integer> ids = lackingIds(shared, row);
        List<Value> known = new ArrayList<>(row);
        for (int i = 0; i < row.size(); i++) {
            Table.Column column = shared.table().columns().get(i);
            if (row.get(i) instanceof Value.Placeholder && !ids.contains(i)) {
                boolean needsText = column.notNull()
                        && column.type().kind() == Type.Kind.TEXT
                        && shared.columns().get(i).generator() == null;
                known.set(i, needsText ? new Value.Text("") : Value.NULL);
            }
        }
        return known;
    }

    /** The first column of the row after for which PostgreSQL can make an id, or -1. */
    static int fillable(RowChange row) {
        return lackingIds(row.shared(), row.after()).stream()
                .filter(i -> row.shared().columns().get(i).generator() != null)
                .findFirst()
                .orElse(-1);
    }

    /** Enters one id for each of these rows that lacks one, which the peer passes on to its children. Gives the last refusal. */
    Optional<String> fill(Collection<RowChange> rows) throws SQLException, IOException {
        Map<String, List<RowChange>> byGenerator = new LinkedHashMap<>();
        Set<Value> placeholders = new HashSet<>();
        for (RowChange row : rows) {
            int column = fillable(row);
            if (column >= 0
                    && placeholders.add(Objects.requireNonNull(row.after()).get(column))) {
                byGenerator
                        .computeIfAbsent(row.shared().columns().get(column).generator(), _ -> new ArrayList<>())
                        .add(row);
            }
        }
        List<RowChange> fills = new ArrayList<>();
        for (var group : byGenerator.entrySet()) {
            Iterator<String> ids =
                    session.evaluate(group.getKey(), group.getValue().size()).iterator();
            for (RowChange row : group.getValue()) {
                List<Value> filled = new ArrayList<>(Objects.requireNonNull(row.after()));
                filled.set(fillable(row), row.shared().value(fillable(row), ids.next()));
                fills.add(row.with(row.after(), filled));
            }
        }
        return enter(fills, IDS_A_TRANSACTION);
    }

    /** An id may be taken, or have been given meanwhile, and the children of many may be too many for one transaction. */
    private Optional<String> enter(List<RowChange> fills, int atATime) throws SQLException, IOException {
        Optional<String> last = Optional.empty();
        for (List<RowChange> some : Lists.partition(fills, atATime)) {
            Optional<String> refusal = writer.apply(UUID.randomUUID(), some);
            session.commit();
            if (refusal.isPresent() && some.size() > 1) {
                refusal = enter(some, Math.ceilDiv(some.size(), 2));
            }
            last = refusal.isPresent() ? refusal : last;
        }
        return last;
    }
}
