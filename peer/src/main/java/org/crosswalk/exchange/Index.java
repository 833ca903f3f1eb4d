package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Join;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Finds the rows that have ever had a value in a column. One index serves joins, foreign keys, bindings and gathered parents.
 * Rows with one value are listed in a shuffled order, so that no order of deletes keeps hitting the one that comes first.
 */
public final class Index {
    /** In place of a column: the row holds derivations for the parent whose fingerprint is the value. */
    private static final int HOLDS = -2;

    /** In place of a column: it holds one that names the value. */
    private static final int NAMES = -3;

    private record Column(Relation table, int column) {}

    private final Batch batch;
    private final Rows rows;
    private final Map<Integer, Relation> tables = new HashMap<>();
    private final Map<Relation, BitSet> indexed = new HashMap<>();

    /** For each table with a key of one column, where the keys of its children have that. */
    private final Map<Integer, List<Column>> children = new HashMap<>();

    public Index(Catalogue catalogue, String self, Plan plan, Batch batch, Rows rows) {
        this.batch = batch;
        this.rows = rows;
        for (Relation table : catalogue.relationsOf(self)) {
            tables.put(table.id(), table);
            indexed.put(table, new BitSet());
        }
        for (Relation table : tables.values()) {
            for (Table.ForeignKey key : table.table().foreignKeys()) {
                int column = key.columns().getFirst();
                Relation parent = catalogue.relation(self, key.parent());
                columnsOf(table).set(column);
                if (!key.parentColumns().equals(parent.table().key())) {
                    columnsOf(parent).set(key.parentColumns().getFirst());
                }
                if (key.columns().size() == 1
                        && key.parentColumns().equals(parent.table().key())
                        && table.keyPosition(column) >= 0) {
                    children.computeIfAbsent(parent.id(), _ -> new ArrayList<>())
                            .add(new Column(table, column));
                }
            }
        }
        for (Rule rule : plan.rules()) {
            for (int atom = 0; atom < rule.body().atoms().size(); atom++) {
                for (Join.Lookup lookup : Join.from(rule, atom).lookups()) {
                    if (lookup.column() >= 0) {
                        columnsOf(rule.body().atoms().get(lookup.atom()).relation())
                                .set(lookup.column());
                    }
                }
            }
        }
        tables.values()
                .forEach(table -> columnsOf(table).clear(table.table().key().getFirst()));
    }

    /** The columns of a table whose values are listed. The first of the key needs no list. */
    public BitSet columnsOf(Relation table) {
        return requireNonNull(indexed.get(table));
    }

    /** Visits the rows that may have this value in a column, while the visitor returns true. */
    public void find(Relation table, int column, Value value, Predicate<RowId> visitor) {
        find(table, column, value, null, visitor);
    }

    /** The same, from a row on that an earlier search has come to. */
    void find(Relation table, int column, Value value, @Nullable RowId first, Predicate<RowId> visitor) {
        if (table.keyPosition(column) == 0) {
            rows.scanKeys(table, List.of(value), first, visitor);
            return;
        }
        Encoder prefix = prefix(value, table.id(), column);
        batch.scan(
                prefix,
                first == null ? prefix : key(value, table.id(), column, first),
                (key, _) -> visitor.test(RowId.read(new Decoder(key, prefix.size() + 2))));
    }

    /** The rows that have ever named a bindable placeholder. */
    public Set<RowId> naming(Value placeholder) {
        Set<RowId> found = new LinkedHashSet<>();
        Encoder prefix = Space.INDEX.key().value(placeholder);
        batch.forEach(prefix, (key, _) -> found.add(RowId.read(new Decoder(key, prefix.size() + 8))));
        return found;
    }

    /** Visits the rows that may hold derivations of a gathered row, starting at a place that the hash chooses. */
    void findHolders(RowId parent, long hash, Predicate<RowId> visitor) {
        boolean[] goesOn = {true};
        Predicate<RowId> watched = holder -> goesOn[0] = visitor.test(holder);
        for (Column child : children.getOrDefault(parent.owner(), List.of())) {
            if (goesOn[0] && child.table().keyPosition(child.column()) == 0) {
                rows.scanKeys(child.table(), parent.key(), watched);
            } else if (goesOn[0]) {
                visit(
                        prefix(parent.key().getFirst(), child.table().id(), child.column()),
                        (int) hash & 0xffff,
                        watched);
            }
        }
        if (goesOn[0]) {
            visit(prefix(new Value.Int(parent.fingerprint()), 0, HOLDS), (int) hash & 0xffff, watched);
        }
    }

    /** Lists a row under the values of its key. */
    void addKey(RowId row) {
        Relation table = tables.get(row.owner());
        for (int i = 0; table != null && i < row.key().size(); i++) {
            add(row, table.table().key().get(i), row.key().get(i));
        }
    }

    /** Lists a row under a value, if that is ever looked for. */
    public void add(RowId row, int column, Value value) {
        Relation table = tables.get(row.owner());
        boolean isListed =
                table != null && column >= 0 && columnsOf(table).get(column) && !(value instanceof Value.Null);
        if (isListed || Names.isBindable(value)) {
            put(value, row.owner(), column, row);
        }
    }

    /** Lists a holder for its parent, unless its own key leads there. */
    void addHolder(RowId holder, RowId parent) {
        for (Column child : children.getOrDefault(parent.owner(), List.of())) {
            if (child.table().id() == holder.owner()
                    && holder.key()
                            .get(child.table().keyPosition(child.column()))
                            .equals(parent.key().getFirst())) {
                return;
            }
        }
        put(new Value.Int(parent.fingerprint()), 0, HOLDS, holder);
    }

    void addName(RowId holder, Value placeholder) {
        if (!holder.key().contains(placeholder)) {
            put(placeholder, 0, NAMES, holder);
        }
    }

    /** Goes round, from a place in the shuffled order. */
    private void visit(Encoder prefix, int start, Predicate<RowId> visitor) {
        int length = prefix.size() + 2;
        boolean[] goesOn = {true};
        batch.scan(
                prefix,
                short16(new Encoder().raw(prefix.toBytes()), start),
                (key, _) -> goesOn[0] = visitor.test(RowId.read(new Decoder(key, length))));
        if (goesOn[0] && start > 0) {
            batch.scan(
                    prefix,
                    prefix,
                    (key, _) -> ((key[length - 2] & 0xff) << 8 | (key[length - 1] & 0xff)) < start
                            && visitor.test(RowId.read(new Decoder(key, length))));
        }
    }

    private void put(Value value, int owner, int column, RowId row) {
        batch.put(key(value, owner, column, row), Batch.NOTHING);
    }

    private static Encoder key(Value value, int owner, int column, RowId row) {
        return row.write(short16(prefix(value, owner, column), (int) row.fingerprint()));
    }

    private static Encoder prefix(Value value, int owner, int column) {
        return short16(Space.INDEX.key().value(value).fixed32(owner), column);
    }

    private static Encoder short16(Encoder out, int number) {
        return out.octet(number >>> 8).octet(number);
    }
}
