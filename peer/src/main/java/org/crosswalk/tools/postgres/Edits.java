package org.crosswalk.tools.postgres;

import com.google.common.collect.Lists;
import com.google.common.collect.Ordering;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/** Turns the changes of one transaction into the peer's edits, each with what its author saw. It takes the peer to have the rows that PostgreSQL had, until it is told otherwise. */
final class Edits {
    private final List<RowChange> changes;
    private final Function<RowKey, @Nullable RowChange> held;

    /** The keys under which the peer has the row that PostgreSQL had. */
    private final Set<RowKey> known = new HashSet<>();

    /** The keys under which it has another. */
    private final Set<RowKey> taken = new HashSet<>();

    /** @param held the earlier change of a row that the peer has not taken */
    Edits(Collection<RowChange> all, Installation installation, Function<RowKey, @Nullable RowChange> held) {
        this.held = held;
        // Children change before their parents, so that the peer's foreign keys find nothing left to act on.
        changes = all.stream()
                .filter(change -> !change.isEmpty())
                .flatMap(RowChange::halves)
                .sorted(Comparator.<RowChange, Boolean>comparing(change -> change.before() == null)
                        .thenComparing(
                                change -> change.key().table(),
                                Ordering.explicit(List.copyOf(
                                        installation.tables().reversed().keySet())))
                        .thenComparing(change -> change.after() == null))
                .toList();
        changes.stream().filter(change -> change.before() != null).forEach(change -> known.add(change.key()));
    }

    List<RowChange> changes() {
        return changes;
    }

    /** The row that this expects has been deleted. */
    void noteGone(Edit.Expect expect) {
        known.remove(new RowKey(expect.table().name(), expect.key()));
    }

    /** Asks the peer which inserts meet a row, and which placeholders still lack their ids. */
    void lookUp(PeerRows rows) throws IOException {
        List<RowChange> inDoubt = changes.stream()
                .filter(change -> change.before() == null || change.isFill())
                .toList();
        var present = rows.find(Lists.transform(inDoubt, RowChange::key));
        taken.clear();
        for (RowChange change : inDoubt) {
            List<Value> row = present.get(change.key());
            if (change.isFill()
                    && (row == null
                            || row.get(change.changedColumns().getFirst()).isReal())) {
                known.remove(change.key());
            } else if (row != null && !known.contains(change.key())) {
                taken.add(change.key());
            }
        }
    }

    /** The updates whose rows are gone. */
    List<RowChange> orphans() {
        return changes.stream()
                .filter(change -> change.isUpdate() && !hasRow(change) && !change.isFill())
                .toList();
    }

    private boolean hasRow(RowChange change) {
        return (change.before() == null ? taken : known).contains(change.key());
    }

    /** A row that has got a free key is moved there by an update, so that other campuses' edits follow it. */
    List<Edit> list() {
        Map<RowKey, RowChange> moves = new HashMap<>();
        for (RowChange change : changes) {
            if (change.before() == null && change.formerKey() != null && !hasRow(change)) {
                moves.put(change.formerKey(), change);
            }
        }
        List<Edit> edits = new ArrayList<>();
        Set<RowKey> arrived = new HashSet<>();
        for (RowChange change : changes) {
            if (change.after() == null && hasRow(change) && moves.get(change.key()) instanceof RowChange move) {
                edits.addAll(edits(change.with(change.before(), move.after())));
                arrived.add(move.key());
            } else if (!arrived.contains(change.key())) {
                edits.addAll(edits(change));
            }
        }
        return edits;
    }

    private List<Edit> edits(RowChange change) {
        Table table = change.shared().table();
        List<Value> key = change.key().values();
        List<Value> before = change.before();
        List<Value> after = Objects.requireNonNullElse(change.after(), List.of());
        if (before == null) {
            return hasRow(change)
                    ? List.of(
                            new Edit.Expect(table, key, null, true, null),
                            new Edit.Upsert(
                                    table,
                                    SharedTable.cells(after, i -> after.get(i).isReal())))
                    : List.of(new Edit.Insert(table, SharedTable.cells(after, _ -> true)));
        }
        if (!hasRow(change)) {
            return List.of();
        }
        boolean isFill = change.isFill();
        List<Integer> columns = change.changedColumns();
        Map<Integer, Value> seen = SharedTable.cells(before, columns::contains);
        seen.replaceAll((column, value) -> isUnfit(table, column, before) ? Value.NULL : value);
        return List.of(
                new Edit.Expect(table, key, seen, !isFill, isFill ? Map.of() : valuesThatThePeerHad(change, before)),
                after.isEmpty()
                        ? new Edit.Delete(table, key, true)
                        : new Edit.Update(table, key, SharedTable.cells(after, columns::contains)));
    }

    private Map<Integer, Value> valuesThatThePeerHad(RowChange change, List<Value> row) {
        List<Integer> unsent =
                held.apply(change.key()) instanceof RowChange earlier ? earlier.changedColumns() : List.of();
        SharedTable shared = change.shared();
        return SharedTable.cells(
                row,
                i -> shared.tellsRowsApart(i, row.get(i)) && !unsent.contains(i) && !isUnfit(shared.table(), i, row));
    }

    /** Such as NaN, which no edit can have. */
    Optional<String> unfitValue() {
        for (RowChange change : changes) {
            List<Value> row = Objects.requireNonNullElse(change.after(), List.of());
            Table table = change.shared().table();
            for (int i = 0; i < row.size(); i++) {
                if (isUnfit(table, i, row)
                        && (!change.isUpdate() || change.changedColumns().contains(i))) {
                    return Optional.of(table.name() + "."
                            + table.columns().get(i).name() + " cannot be " + Values.text(row.get(i)));
                }
            }
        }
        return Optional.empty();
    }

    private static boolean isUnfit(Table table, int column, List<Value> row) {
        return row.get(column) instanceof Value.Text
                && table.columns().get(column).type().kind() != Type.Kind.TEXT;
    }
}
