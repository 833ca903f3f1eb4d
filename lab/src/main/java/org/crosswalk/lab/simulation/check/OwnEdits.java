package org.crosswalk.lab.simulation.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Streams;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.lab.simulation.script.Change;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/**
 * What a peer must show of a transaction that it has acknowledged. An edit may give way only to what that same transaction does
 * next: by a later edit of its row, by the action of a foreign key, or by a mapping within the peer.
 *
 * @param before what the peer showed until then
 */
record OwnEdits(Network network, List<Change> changes, Tables before) {
    /** The first edit that these tables lack. */
    Optional<Change> missingFrom(Tables tables) {
        return IntStream.range(0, changes.size())
                .filter(index -> !isEditedAgain(index) && !shows(tables, index))
                .mapToObj(changes::get)
                .findFirst();
    }

    private boolean isEditedAgain(int index) {
        Change change = changes.get(index);
        List<Value> key = keyAfter(change);
        boolean cascadesBack =
                change.op() != Change.Op.INSERT && leadsTo(table(change), table(change), this::updatedBy);
        return cascadesBack
                || changes.stream().skip(index + 1L).anyMatch(later -> {
                    boolean isOfRow = later.table().equals(change.table())
                            && (mayBeSame(later.key(), key) || mayBeSame(keyAfter(later), key));
                    return isOfRow
                            || (later.op() != Change.Op.INSERT && leadsTo(table(later), table(change), this::actedOn));
                });
    }

    private boolean shows(Tables tables, int index) {
        Change change = changes.get(index);
        Map<List<Value>, List<Value>> rows = tables.rows(change.table());
        boolean isDelete = change.op() == Change.Op.DELETE;
        boolean isFed =
                changes.stream().anyMatch(any -> leadsTo(table(any), table(change), read -> fedBy(read, isDelete)));
        if (isDelete) {
            return !rows.containsKey(change.key()) || isFed;
        }
        List<Value> key = keyAfter(change);
        // A placeholder may have been bound, and a corrected id moves every row that has it, in any table.
        List<Value> corrected = key.stream().map(this::corrected).toList();
        // An edit of a derived row does not keep that alive.
        return rows.containsKey(key)
                ? has(rows.get(key), change, isFed)
                : isFed
                        || rows.entrySet().stream()
                                .anyMatch(row -> mayBecome(unbound(change, corrected), row.getKey())
                                        && has(row.getValue(), change, isFed));
    }

    /** A mapping may give a cell a new value, but the one that the edit saw is overridden. */
    private boolean has(List<Value> row, Change change, boolean isFed) {
        Table table = table(change);
        List<Value> seen = before.rows(change.table()).get(change.key());
        boolean isNew = !before.rows(change.table()).containsKey(keyAfter(change));
        return change.cells().entrySet().stream().allMatch(cell -> {
            int column = table.position(cell.getKey());
            Value actual = row.get(column);
            return cell.getValue() instanceof Value.Placeholder
                    || cell.getValue().equals(actual)
                    || (isId(table, column) && corrected(cell.getValue()).equals(actual))
                    // A new row may turn out to be one that had a placeholder for its key, and any value beats a NULL.
                    || (isNew && cell.getValue().equals(Value.NULL))
                    || (isFed && (seen == null || !seen.get(column).equals(actual)));
        });
    }

    private static boolean isId(Table table, int column) {
        return table.key().contains(column)
                || table.foreignKeys().stream().anyMatch(key -> key.columns().contains(column));
    }

    /** A transaction that also edits a parent may take away the binding by which a child had that parent's id in its key. */
    private List<Value> unbound(Change change, List<Value> key) {
        Table table = table(change);
        List<Integer> mayDiffer = table.foreignKeys().stream()
                .filter(foreign -> changes.stream()
                        .anyMatch(
                                other -> !other.equals(change) && other.table().equals(foreign.parent())))
                .flatMap(foreign -> foreign.columns().stream())
                .toList();
        return IntStream.range(0, key.size())
                .mapToObj(i -> mayDiffer.contains(table.key().get(i)) ? Value.NULL : key.get(i))
                .toList();
    }

    private Value corrected(Value id) {
        Value latest = id;
        for (Change change : changes) {
            int position = change.op() == Change.Op.UPDATE ? change.key().indexOf(latest) : -1;
            latest = position < 0 ? latest : keyAfter(change).get(position);
        }
        return latest;
    }

    private List<Value> keyAfter(Change change) {
        Table table = table(change);
        List<Value> key = new ArrayList<>(change.key());
        change.cells().forEach((column, value) -> {
            int position = table.key().indexOf(table.position(column));
            if (position >= 0) {
                key.set(position, value);
            }
        });
        return key;
    }

    private static boolean mayBeSame(List<Value> one, List<Value> other) {
        return mayBecome(one, other) || mayBecome(other, one);
    }

    private static boolean mayBecome(List<Value> key, List<Value> other) {
        return IntStream.range(0, key.size())
                .allMatch(i -> !key.get(i).isReal() || key.get(i).equals(other.get(i)));
    }

    private static boolean leadsTo(Table from, Table to, Function<Table, Stream<Table>> next) {
        Iterable<Table> reached = Traverser.<Table>forGraph(
                        table -> next.apply(table).toList())
                .breadthFirst(next.apply(from).toList());
        return Iterables.contains(reached, to);
    }

    /** The tables whose foreign keys act on a change of this one. */
    private Stream<Table> actedOn(Table parent) {
        return before.peer().tables().values().stream()
                .filter(child -> child.foreignKeys().stream()
                        .anyMatch(key -> key.parent().equals(parent.name())
                                && (key.onDelete() == Table.Action.CASCADE || key.onUpdate() == Table.Action.CASCADE)));
    }

    /** The tables in whose keys a foreign key follows an update of this one. */
    private Stream<Table> updatedBy(Table parent) {
        return before.peer().tables().values().stream()
                .filter(child -> child.foreignKeys().stream()
                        .anyMatch(key -> key.parent().equals(parent.name())
                                && key.onUpdate() == Table.Action.CASCADE
                                && !Collections.disjoint(key.columns(), child.key())));
    }

    /** The tables that the peer's own mappings write from this one, perhaps with the parents that their rows refer to. */
    private Stream<Table> fedBy(Table read, boolean withParents) {
        String peer = before.peer().name();
        List<Table> heads = network.mappings().stream()
                .filter(mapping ->
                        mapping.source().equals(peer) && mapping.target().equals(peer))
                .filter(mapping -> mapping.body().stream()
                        .anyMatch(atom -> atom.table().equals(read) || leadsTo(read, atom.table(), this::actedOn)))
                .flatMap(mapping -> mapping.head().stream().map(atom -> atom.table()))
                .toList();
        if (!withParents) {
            return heads.stream();
        }
        return Streams.stream(Traverser.<Table>forGraph(child -> child.foreignKeys().stream()
                        .map(key -> table(key.parent()))
                        .toList())
                .breadthFirst(heads));
    }

    private Table table(Change change) {
        return table(change.table());
    }

    private Table table(String name) {
        return requireNonNull(before.peer().tables().get(name));
    }
}
