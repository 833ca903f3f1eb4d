package org.crosswalk.tools.shell;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.toSet;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.StringJoiner;
import java.util.stream.Stream;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/**
 * The placeholders that a transaction gives real values. The other rows that hold them change, and may merge, only at the commit.
 * So a statement that could read such a row is refused.
 */
final class Fills {
    private final RemoteTables remote;
    private final Pending pending;
    private final List<Value> placeholders = new ArrayList<>();

    /** By the table's name: how many of the placeholders it is known not to hold. */
    private final Map<String, Integer> absent = new HashMap<>();

    /** Rows that may be the same, by a UNIQUE value, as one with a placeholder in its key. */
    private final Map<Table, List<List<Value>>> unmatched = new LinkedHashMap<>();

    /** By the table's name: the updates of a UNIQUE value that are still to be asked about. */
    private final ListMultimap<String, Pending.Change> renamed = LinkedListMultimap.create();

    /** Those of rows that were entered both here and elsewhere. */
    private final ListMultimap<String, Pending.Change> parted = LinkedListMultimap.create();

    Fills(RemoteTables remote, Pending pending) {
        this.remote = remote;
        this.pending = pending;
    }

    /** Whether one of these rows gives up a key that it may have had by a fill, which is so only if it is derived. */
    static boolean correctsAnId(RemoteTables remote, Table table, Collection<Pending.Change> changes)
            throws IOException {
        for (Pending.Change change : changes) {
            if (remote.why(table, change.oldKey())
                    .path("existence")
                    .valueStream()
                    .anyMatch(source -> !source.path("route").isEmpty())) {
                return true;
            }
        }
        return false;
    }

    void add(Table table, List<Pending.Change> changes) {
        for (Pending.Change change : changes) {
            change.old().forEach((column, value) -> {
                if (change.fills(column)) {
                    placeholders.add(value);
                }
            });
            boolean setsUnique = change.edit() instanceof Edit.Update update
                    ? table.uniques().stream().flatMap(List::stream).anyMatch(update.cells()::containsKey)
                    : !table.uniques().isEmpty();
            if (change.row() != null && setsUnique) {
                unmatched.computeIfAbsent(table, _ -> new ArrayList<>()).add(change.row());
                List<Value> row = change.row();
                if (change.edit() instanceof Edit.Update
                        && table.uniques().stream()
                                .anyMatch(unique -> !change.oldValues(unique).equals(Writes.pick(row, unique)))) {
                    renamed.put(table.name(), change);
                }
            }
        }
    }

    /** Throws a {@link StatementException} if the table has a row that is still to follow a fill. */
    void requireNoneIn(Table table) throws IOException {
        for (Table entered : List.copyOf(unmatched.keySet())) {
            match(entered, unmatched.getOrDefault(entered, List.of()));
            unmatched.remove(entered);
        }
        requireNoneParted(table);
        List<Value> unchecked = placeholders.subList(absent.getOrDefault(table.name(), 0), placeholders.size());
        int most = Math.max(1, Pending.VALUES_IN_QUERY / table.columns().size());
        for (List<Value> some : Lists.partition(unchecked, most)) {
            StringJoiner where = new StringJoiner(" OR ", " WHERE ", " LIMIT 1");
            table.columns().forEach(column -> where.add(SqlText.name(column.name()) + " IN " + SqlText.row(some)));
            String query = "SELECT 1 FROM " + SqlText.name(table.name()) + where;
            if (!remote.query(query, pending.rowsOf(table)).rows().isEmpty()) {
                throw Pending.unseen(table, "its rows hold a placeholder that is given a real value");
            }
        }
        absent.put(table.name(), placeholders.size());
    }

    /** Of rows with one UNIQUE value, any that has a placeholder in its key may become one of the others. */
    private void match(Table table, List<List<Value>> rows) throws IOException {
        for (List<Integer> unique : table.uniques()) {
            Set<List<Value>> names = rows.stream()
                    .map(row -> Writes.pick(row, unique))
                    .filter(name -> !name.contains(Value.NULL))
                    .collect(toSet());
            SetMultimap<List<Value>, List<Value>> keys = LinkedHashMultimap.create();
            Streams.concat(
                            rows.stream(),
                            Pending.rowsWith(remote, table, unique, names, List.of()).stream(),
                            pending.rowsOf(table).stream().flatMap(change -> Stream.ofNullable(change.row())))
                    .filter(row -> names.contains(Writes.pick(row, unique)))
                    .forEach(row -> keys.put(Writes.pick(row, unique), Pending.key(table, row)));
            for (Collection<List<Value>> alike : keys.asMap().values()) {
                alike.stream()
                        .flatMap(List::stream)
                        .filter(value -> !value.isReal() && !alike.stream().allMatch(key -> key.contains(value)))
                        .forEach(placeholders::add);
            }
        }
    }

    /** Derived rows that have found an own row by a UNIQUE value stay with that value, and not with the row. */
    private void requireNoneParted(Table child) throws IOException {
        for (Table.ForeignKey key : child.foreignKeys()) {
            Table parent = remote.table(key.parent());
            for (Pending.Change change : List.copyOf(renamed.get(parent.name()))) {
                if (isMerged(remote.why(parent, change.oldKey()))) {
                    parted.put(parent.name(), change);
                }
                renamed.remove(parent.name(), change);
            }
            Set<List<Value>> ids = parted.get(parent.name()).stream()
                    .map(change -> Writes.pick(requireNonNull(change.row()), key.parentColumns()))
                    .collect(toSet());
            if (!ids.isEmpty()
                    && !pending.rowsWith(remote, child, key.columns(), ids).isEmpty()) {
                throw Pending.unseen(
                        child, "its rows may have found a row of " + parent.name() + " by a value that is changed");
            }
        }
    }

    private boolean isMerged(JsonNode explanation) {
        return explanation
                        .path("existence")
                        .valueStream()
                        .filter(source -> Set.of("shown", "agrees")
                                .contains(source.path("state").asText()))
                        .map(source -> source.path("origin")
                                .asText()
                                .equals(remote.peer().name()))
                        .distinct()
                        .count()
                > 1;
    }
}
