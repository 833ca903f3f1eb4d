package org.crosswalk.shell;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.crosswalk.client.RemoteTables;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Step;
import org.crosswalk.sql.syntax.StatementException;
import org.crosswalk.sql.syntax.Syntax;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The edits of a transaction that the peer has not been sent yet. A later statement sees them all the same, because its
 * query is sent with the rows that they leave.
 */
final class Pending {
    private final List<Edit> edits = new ArrayList<>();
    private final Map<Table, Map<List<Value>, Step.Change>> rows = new LinkedHashMap<>();
    private final Reads reads = new Reads();

    /** One edit, with the cells of its row that it was worked out from, and the row that it leaves, if any. */
    record Change(
            Edit edit,
            List<Value> oldKey,
            Map<Integer, Value> read,
            @Nullable List<Value> row) {}

    static List<Value> key(Table table, List<Value> row) {
        return table.key().stream().map(row::get).toList();
    }

    static StatementException tooMany() {
        return new StatementException("a transaction may change " + RemoteTables.MAX_EDITS
                + " rows; make several, each with a narrower WHERE");
    }

    /** Takes the changes of one statement. Rows go before any comes, since one may take the key of another. */
    void add(Table table, List<Change> changes) {
        if (edits.size() + changes.size() > RemoteTables.MAX_EDITS) {
            throw tooMany();
        }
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
            edits.add(change.edit());
            byKey.put(change.oldKey(), new Step.Change(table, change.oldKey(), null));
        }
        coming.forEach(change -> byKey.put(change.key(), change));
        reads.add(table, changes);
    }

    /** With the expects that make the peer refuse them if a row has changed since it was read. */
    List<Edit> edits() {
        return Stream.concat(reads.expects().stream(), edits.stream()).toList();
    }

    /** The pending rows that can matter to a statement. */
    List<Step.Change> seenBy(ParseTree statement) {
        List<Step.Change> seen = new ArrayList<>();
        rows.forEach((table, byKey) -> {
            if (Syntax.mentions(statement, table.name()) > 0) {
                seen.addAll(new KeyFilter(table, statement).select(byKey));
            }
        });
        return seen;
    }
}
