package org.crosswalk.tools.shell;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.crosswalk.host.client.Answer;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.client.SeenRows;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.host.sql.syntax.Syntax;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The edits of a transaction that the peer has not been sent yet. A later statement sees them all the same, because its
 * query is sent with the rows that they leave.
 */
final class Pending {
    /** So many constants fit in one query. */
    static final int VALUES_IN_QUERY = 5000;

    final Queried queried = new Queried();
    private final List<Edit> edits = new ArrayList<>();
    private final Map<Table, Map<List<Value>, Step.Change>> rows = new LinkedHashMap<>();
    private final Reads reads = new Reads();

    /** The peer's rows that the edits change, or newly refer to. */
    final Set<SeenRows.Name> named = new LinkedHashSet<>();

    /** By the table's name: why its rows are not known until the commit. */
    private final Map<String, String> closed = new HashMap<>();

    /** For the tables of which the token may read only some columns. */
    private final Map<String, List<String>> readable = new HashMap<>();

    private boolean editsQueriedTable;

    /**
     * One edit, and the row that it leaves, if any.
     *
     * @param old the cells that its row had, as far as they matter
     */
    record Change(
            Edit edit,
            List<Value> oldKey,
            Map<Integer, Value> old,
            @Nullable List<Value> row) {
        List<Value> oldValues(List<Integer> columns) {
            return columns.stream()
                    .map(column -> requireNonNull(old.get(column)))
                    .toList();
        }

        boolean fills(int column) {
            return row != null && row.get(column).isReal() && old.get(column) instanceof Value.Placeholder;
        }
    }

    static List<Value> key(Table table, List<Value> row) {
        return table.key().stream().map(row::get).toList();
    }

    static StatementException tooMany() {
        return new StatementException("a transaction may change " + RemoteTables.MAX_EDITS
                + " rows; make several, each with a narrower WHERE");
    }

    static StatementException unseen(Table table, String reason) {
        return new StatementException("what the earlier statements do to " + table.name()
                + " is not known before the commit, because " + reason + "; put this statement in a later transaction");
    }

    /** Takes the changes of one statement, which may rest on the rows that it has read, or that any query before it has. */
    void add(ParseTree statement, Table table, List<Change> changes, Map<String, Table> tables) {
        if (edits.size() + changes.size() > RemoteTables.MAX_EDITS) {
            throw tooMany();
        }
        show(table, changes);
        changes.forEach(change -> edits.add(change.edit()));
        changes.stream()
                .filter(change -> !(change.edit() instanceof Edit.Insert))
                .forEach(change -> name(table, change.oldKey()));
        reads.add(table, changes, false);
        nameParents(table, changes, tables);
        queried.forEach(reads::note);
        rows.keySet().stream()
                .filter(edited -> Syntax.mentions(statement, edited.name()) > 0)
                .forEach(edited -> reads.note(edited.name(), Queried.named(statement, edited)));
    }

    private void name(Table table, List<Value> key) {
        SeenRows.Name name = new SeenRows.Name(table, key);
        if (!reads.has(name) && key.stream().allMatch(Value::isReal)) {
            named.add(name);
        }
    }

    private void nameParents(Table table, List<Change> changes, Map<String, Table> tables) {
        for (Table.ForeignKey reference : table.foreignKeys()) {
            Table parent = requireNonNull(tables.get(reference.parent()));
            List<Integer> columns = reference.parentColumns();
            Set<List<Value>> own = columns.equals(parent.key())
                    ? Set.of()
                    : rowsOf(parent).stream()
                            .map(Step.Change::row)
                            .filter(Objects::nonNull)
                            .map(row -> Writes.pick(row, columns))
                            .collect(toSet());
            for (Change change : changes) {
                if (change.row() instanceof List<Value> row
                        && !(change.edit() instanceof Edit.Update update
                                && Collections.disjoint(update.cells().keySet(), reference.columns()))) {
                    List<Value> values = IntStream.range(0, columns.size())
                            .mapToObj(i -> parent.columns()
                                    .get(columns.get(i))
                                    .type()
                                    .fitOrKeep(row.get(reference.columns().get(i))))
                            .toList();
                    if (columns.equals(parent.key())) {
                        name(parent, values);
                    } else if (!own.contains(values) && values.stream().allMatch(Value::isReal)) {
                        named.add(new SeenRows.Name(parent, columns, values));
                    }
                }
            }
        }
    }

    /** Takes what one foreign key's action does. That is not sent, since the peer does it by itself. */
    void addActions(Table table, List<Change> changes) {
        show(table, changes);
        reads.add(table, changes, true);
    }

    /** Rows go before any comes, since one may take the key of another. */
    private void show(Table table, List<Change> changes) {
        List<Step.Change> coming = changes.stream()
                .map(Change::row)
                .filter(row -> row != null)
                .map(row -> new Step.Change(table, key(table, row), row))
                .toList();
        if (coming.stream().anyMatch(change -> change.key().contains(Value.NULL))) {
            throw new StatementException("a row of " + table.name() + " needs a value for each column of its key");
        }
        Map<List<Value>, Step.Change> byKey = rows.computeIfAbsent(table, _ -> new LinkedHashMap<>());
        for (Change change : changes) {
            byKey.put(change.oldKey(), new Step.Change(table, change.oldKey(), null));
            editsQueriedTable |= queried.mayBeUsed(table) && !(change.edit() instanceof Edit.Insert);
        }
        coming.forEach(change -> byKey.put(change.key(), change));
    }

    /** Whether a row may have changed between a query that has read it and the statement that updates or deletes it. */
    boolean editsQueriedTable() {
        return editsQueriedTable;
    }

    boolean editsTableOf(ParseTree statement) {
        return rows.keySet().stream().anyMatch(table -> Syntax.mentions(statement, table.name()) > 0);
    }

    /** They make the peer refuse the edits if a row has changed since it was read. */
    List<Edit> expects() {
        return reads.expects().stream().map(this::withinRights).toList();
    }

    void noteReadable(Table table, List<String> columns) {
        if (columns.size() < table.columns().size()) {
            readable.put(table.name(), columns);
        }
    }

    private Edit withinRights(Edit edit) {
        return edit instanceof Edit.Expect expect && readable.get(expect.table().name()) instanceof List<String> names
                ? expect.as(
                        expect.table(),
                        expect.key(),
                        cells -> Maps.filterKeys(
                                cells,
                                column -> names.contains(
                                        expect.table().columns().get(column).name())))
                : edit;
    }

    /** With their expects. */
    List<Edit> edits() {
        return Stream.concat(expects().stream(), edits.stream()).toList();
    }

    /** Returns the first reason that was given. */
    String close(Table table, @Nullable String reason) {
        return closed.computeIfAbsent(table.name(), _ -> String.valueOf(reason));
    }

    boolean isClosed(Table table) {
        return closed.containsKey(table.name());
    }

    void requireOpen(Table table) {
        String reason = closed.get(table.name());
        if (reason != null) {
            throw unseen(table, reason);
        }
    }

    List<Step.Change> rowsOf(Table table) {
        return List.copyOf(rows.getOrDefault(table, Map.of()).values());
    }

    /** The rows that have one of these values in these columns, as the transaction sees them. */
    List<List<Value>> rowsWith(RemoteTables remote, Table table, List<Integer> columns, Set<List<Value>> values)
            throws IOException {
        // The pending rows are looked through here. Sent along, they would make a script of many statements take
        // quadratic time.
        Map<List<Value>, Step.Change> byKey = rows.getOrDefault(table, Map.of());
        List<List<Value>> found = rowsWith(remote, table, columns, values, List.of());
        found.removeIf(row -> byKey.containsKey(key(table, row)));
        Set<List<Value>> fitted = values.stream()
                .map(wanted -> IntStream.range(0, columns.size())
                        .mapToObj(
                                i -> table.columns().get(columns.get(i)).type().fitOrKeep(wanted.get(i)))
                        .toList())
                .collect(toSet());
        List<Step.Change> candidates = byKey.values().stream()
                .filter(change -> change.row() != null && fitted.contains(Writes.pick(change.row(), columns)))
                .toList();
        // Fitting may round, so the peer has the last word on those.
        if (!candidates.isEmpty()) {
            Set<List<Value>> keys = candidates.stream().map(Step.Change::key).collect(toSet());
            rowsWith(remote, table, columns, values, candidates).stream()
                    .filter(row -> keys.contains(key(table, row)))
                    .forEach(found::add);
        }
        return found;
    }

    static List<List<Value>> rowsWith(
            RemoteTables remote, Table table, List<Integer> columns, Set<List<Value>> values, List<Step.Change> pending)
            throws IOException {
        List<List<Value>> found = new ArrayList<>();
        for (List<List<Value>> some : Iterables.partition(values, Math.max(1, VALUES_IN_QUERY / columns.size()))) {
            String query = "SELECT * FROM " + SqlText.name(table.name()) + " WHERE ("
                    + SqlText.columns(table, columns) + ") IN "
                    + some.stream().map(SqlText::row).collect(joining(", ", "(", ")"));
            Answer answer = remote.query(query, pending);
            for (List<Value> row : answer.rows()) {
                found.add(
                        List.copyOf(Writes.ofStar(table, answer.columns(), row).values()));
            }
        }
        return found;
    }

    /** The pending rows that can matter to a statement. */
    List<Step.Change> seenBy(ParseTree statement) {
        List<Step.Change> seen = new ArrayList<>();
        rows.forEach((table, byKey) -> {
            if (Syntax.mentions(statement, table.name()) > 0) {
                seen.addAll(new PinnedKey(table, statement).select(byKey));
            }
        });
        return seen;
    }

    /** The same, with what others have since committed to the cells that the transaction has left alone. */
    List<Step.Change> seenAfresh(RemoteTables remote, ParseTree statement) throws IOException {
        List<Step.Change> seen = new ArrayList<>();
        for (var ofTable : seenBy(statement).stream()
                .collect(groupingBy(Step.Change::table))
                .entrySet()) {
            Table table = ofTable.getKey();
            Set<List<Value>> keys = ofTable.getValue().stream()
                    .flatMap(change -> reads.firstKey(change).stream())
                    .collect(toSet());
            Map<List<Value>, List<Value>> stored = new HashMap<>();
            rowsWith(remote, table, table.key(), keys, List.of()).forEach(row -> stored.put(key(table, row), row));
            ofTable.getValue()
                    .forEach(change -> seen.add(reads.firstKey(change)
                            .map(stored::get)
                            .map(row -> reads.laidOver(row, change))
                            .orElse(change)));
        }
        return seen;
    }
}
