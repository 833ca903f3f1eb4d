package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.io.IOException;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** PostgreSQL has no placeholders. One in a key gets an id from PostgreSQL's own generator, at the peer. Any other gets a stand-in. */
record Placeholders(Session session, Installation installation, PeerWriter writer) {
    /** More would be too much for one turn of the peer's, which would then begin them anew as a large commit. */
    private static final int IDS_A_TRANSACTION = 125;

    private static final int MOST_IDS_A_DRAW = 1 << 17;

    /** The key and unique columns in which a row has a placeholder that no NULL can stand in for. */
    static List<Integer> lackingIds(SharedTable shared, @Nullable List<Value> row) {
        List<Integer> lacking = new ArrayList<>();
        for (int i = 0; row != null && i < row.size(); i++) {
            if (row.get(i) instanceof Value.Placeholder && needsAnId(shared.table(), i)) {
                lacking.add(i);
            }
        }
        return lacking;
    }

    /** A stand-in is in the base too, and so it never travels as a fact. {@link RowWriter} puts a default in place of a NULL that may not be. */
    static @Nullable List<Value> withStandIns(
            SharedTable shared, @Nullable List<Value> row, @Nullable List<Value> present) {
        if (row == null || !Iterables.any(row, Value.Placeholder.class::isInstance)) {
            return row;
        }
        List<Integer> ids = lackingIds(shared, row);
        List<Value> known = new ArrayList<>(row);
        for (int i = 0; i < row.size(); i++) {
            Table.Column column = shared.table().columns().get(i);
            if (row.get(i) instanceof Value.Placeholder && !ids.contains(i)) {
                Value standIn = shared.columns().get(i).generator() != null
                        ? present == null ? Value.NULL : present.get(i)
                        : column.type().kind() == Type.Kind.TEXT ? new Value.Text("") : Value.NULL;
                known.set(i, column.notNull() ? standIn : Value.NULL);
            }
        }
        return known;
    }

    /** Whether PostgreSQL's value is the peer's, or may stand in for it. */
    static boolean mayShowAs(SharedTable shared, int column, Value ofThePeer, Value value) {
        return value.equals(ofThePeer)
                || (ofThePeer instanceof Value.Placeholder
                        && (!value.isReal()
                                || value.equals(new Value.Text(""))
                                || shared.columns().get(column).generator() != null));
    }

    /** The states of one row, each with the ids that it has got later. So it is written with the transaction that has brought it. */
    static NavigableMap<Integer, @Nullable List<Value>> withLaterIds(
            SharedTable shared, NavigableMap<Integer, @Nullable List<Value>> states) {
        NavigableMap<Integer, @Nullable List<Value>> filled = new TreeMap<>();
        List<Value> later = null;
        for (var state : states.descendingMap().entrySet()) {
            List<Value> row = state.getValue();
            if (row != null && later != null) {
                List<Integer> ids = new ArrayList<>(lackingIds(shared, row));
                shared.table().foreignKeys().stream()
                        .flatMap(key -> key.columns().stream())
                        .filter(i -> row.get(i) instanceof Value.Placeholder)
                        .forEach(ids::add);
                later = SharedTable.withCells(row, ids, later);
            } else {
                later = row;
            }
            filled.put(state.getKey(), later);
        }
        return filled;
    }

    /** How many ids PostgreSQL may have to make for one row. */
    static long idsOfARow(SharedTable shared) {
        return shared.all().stream()
                .filter(i -> shared.columns().get(i).generator() != null && needsAnId(shared.table(), i))
                .count();
    }

    private static boolean needsAnId(Table table, int column) {
        return table.columns().get(column).notNull()
                && (table.key().contains(column) || Iterables.contains(Iterables.concat(table.uniques()), column));
    }

    /** The first column of the row after for which PostgreSQL can make an id, or -1. */
    static int fillable(RowChange row) {
        return lackingIds(row.shared(), row.after()).stream()
                .filter(i -> row.shared().columns().get(i).generator() != null)
                .findFirst()
                .orElse(-1);
    }

    /** Enters one id for each of these rows that lacks one, which the peer passes on to its children. A row that gets none will be held. */
    void fill(Collection<RowChange> rows) throws SQLException, IOException, InterruptedException {
        Map<List<Object>, List<RowChange>> byColumn = new LinkedHashMap<>();
        Set<Value> placeholders = new HashSet<>();
        for (RowChange row : rows) {
            int column = fillable(row);
            if (column >= 0
                    && placeholders.add(Objects.requireNonNull(row.after()).get(column))) {
                byColumn.computeIfAbsent(List.of(row.shared().oid(), column), _ -> new ArrayList<>())
                        .add(row);
            }
        }
        List<RowChange> fills = new ArrayList<>();
        for (List<RowChange> some : byColumn.values()) {
            int column = fillable(some.getFirst());
            List<Value> ids = draw(some.getFirst().shared(), column, some.size());
            for (int i = 0; i < Math.min(ids.size(), some.size()); i++) {
                List<Value> filled =
                        new ArrayList<>(Objects.requireNonNull(some.get(i).after()));
                filled.set(column, ids.get(i));
                fills.add(some.get(i).with(some.get(i).after(), filled));
            }
        }
        if (!fills.isEmpty()) {
            // A crash sets a sequence back to where the log has it. The mark makes this commit wait until that is on
            // the disk.
            session.mark(installation.ownMark());
            session.commit();
            enter(fills, IDS_A_TRANSACTION);
        }
    }

    /** Passes over the keys that are taken, as in a table that was loaded with its ids. It may give more than is asked for, or fewer. */
    private List<Value> draw(SharedTable shared, int column, int count) throws SQLException, IOException {
        List<Value> free = new ArrayList<>();
        Set<Value> seen = new HashSet<>();
        var _ = session.attempt(() -> {
            for (int drawn = 0; free.size() < count && drawn < count + MOST_IDS_A_DRAW; ) {
                int more = Math.max(count - free.size(), (drawn - free.size()) / 8);
                List<Value> ids = unseen(session.evaluate(shared, column, more), seen);
                if (ids.isEmpty()) {
                    return;
                }
                Set<Value> taken = taken(shared, column, ids);
                ids.stream().filter(id -> !taken.contains(id)).forEach(free::add);
                drawn += more;
            }
        });
        return free;
    }

    /** A default such as max(id) + 1 gives one number until its row is written. The others count on from there, as they would one by one. */
    private static List<Value> unseen(List<Value> drawn, Set<Value> seen) {
        List<Value> ids = new ArrayList<>();
        for (Value value : drawn) {
            Value id = seen.contains(value) && value instanceof Value.Int(long first)
                    ? new Value.Int(first + seen.size())
                    : value;
            if (seen.add(id)) {
                ids.add(id);
            }
        }
        return ids;
    }

    /** Only a sequence remembers the ids that it has given to rows which PostgreSQL has yet to get. */
    private Set<Value> taken(SharedTable shared, int column, List<Value> ids) throws SQLException, IOException {
        if (!shared.key().equals(List.of(column))) {
            return Set.of();
        }
        List<RowKey> keys = Lists.transform(ids, id -> new RowKey(shared.table().name(), List.of(id)));
        Set<RowKey> taken =
                new HashSet<>(session.findInBases(installation, keys).keySet());
        if (!shared.naming().isDrawn() && ids.getFirst() instanceof Value.Int) {
            taken.addAll(new PeerRows(writer.remote()).find(keys).keySet());
        }
        return taken.stream().map(key -> key.values().getFirst()).collect(Collectors.toSet());
    }

    /** An id may be taken, or have been given meanwhile, and the children of many may be too many for one transaction. */
    private void enter(List<RowChange> fills, int atATime) throws SQLException, IOException, InterruptedException {
        for (List<RowChange> some : Lists.partition(fills, atATime)) {
            Optional<String> refusal = writer.enter(UUID.randomUUID(), Changes.of(some));
            session.commit();
            if (refusal.isPresent() && some.size() > 1) {
                enter(some, Math.ceilDiv(some.size(), 2));
            }
        }
    }
}
