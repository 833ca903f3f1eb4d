package org.crosswalk.tools.shell;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.crosswalk.host.client.Answer;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.host.sql.syntax.Syntax;
import org.crosswalk.host.sql.translate.Computation;
import org.crosswalk.host.sql.translate.HiddenCells;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Cast;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/** Adds the edits of statements to one transaction, each's all or none. The peer finds the rows and computes the values. */
public final class Writes {
    final Pending pending = new Pending();
    private final RemoteTables remote;
    private final Actions actions;
    private final Fills fills;

    Writes(RemoteTables remote) {
        this.remote = remote;
        actions = new Actions(remote, pending);
        fills = new Fills(remote, pending);
    }

    /** @param isRead whether somebody reads the answer to a query before the next statement is written */
    StatementResult run(SqlParser.StatementContext statement, ReservedIds ids, boolean isRead) throws IOException {
        actions.follow();
        List<Table> tables = remote.peer().tables().values().stream()
                .filter(table -> Syntax.mentions(statement, table.name()) > 0)
                .toList();
        for (Table table : tables) {
            pending.requireOpen(table);
            fills.requireNoneIn(table);
        }
        StatementResult effect = switch (statement) {
            case SqlParser.InsertContext insert -> insert(insert, ids);
            case SqlParser.UpdateContext update -> update(update, ids);
            case SqlParser.DeleteContext delete -> delete(delete);
            default ->
                new StatementResult(
                        null, remote.query(Syntax.source(statement), pending.seenAfresh(remote, statement)));
        };
        tables.forEach(table -> pending.queried.add(statement, table, isRead || effect.message() != null));
        return effect;
    }

    /** What the last statement's actions change may have been read, and must then be stated too. */
    void finish() throws IOException {
        if (!pending.queried.isEmpty()) {
            actions.follow();
        }
    }

    private void add(ParseTree statement, Table table, List<Pending.Change> changes) {
        pending.add(statement, table, changes, remote.peer().tables());
        actions.add(table, changes);
        fills.add(table, changes);
    }

    private StatementResult insert(SqlParser.InsertContext insert, ReservedIds ids) throws IOException {
        Table table = remote.table(Syntax.unquoted(insert.name()));
        List<Map<Integer, Value>> rows = new NewRows(table, insert).read(queries -> query(queries, insert));
        if (rows.size() > RemoteTables.MAX_EDITS) {
            throw Pending.tooMany();
        }
        List<Integer> made = rows.size() == 1 ? table.lackingIds(rows.getFirst()) : List.of();
        ids.fill(table, rows);
        List<Value> defaults =
                table.columns().stream().map(Table.Column::defaultValue).toList();
        List<Pending.Change> changes = new ArrayList<>();
        List<List<Value>> whole = new ArrayList<>();
        for (Map<Integer, Value> cells : rows) {
            refuseUnknowable(table, cells);
            List<Value> row = changed(defaults, cells);
            whole.add(row);
            changes.add(new Pending.Change(new Edit.Insert(table, cells), Pending.key(table, row), Map.of(), row));
        }
        Answer returned = insert.returning() == null ? null : returned(table, insert.returning(), whole);
        add(insert, table, changes);
        String named = made.isEmpty() ? "" : " as " + table.describe(made, pick(whole.getFirst(), made));
        return StatementResult.ofEdit(rows.size(), "inserted" + named, returned);
    }

    private StatementResult update(SqlParser.UpdateContext update, ReservedIds ids) throws IOException {
        Table table = remote.table(Syntax.unquoted(update.table().name()));
        List<Integer> columns = positions(
                table,
                update.assignment().stream()
                        .map(assignment -> Syntax.unquoted(assignment.name()))
                        .toList());
        StringBuilder results = new StringBuilder("*");
        List<Integer> renumbered = new ArrayList<>();
        for (int i = 0; i < columns.size(); i++) {
            SqlParser.ExprContext value = update.assignment(i).expr();
            List<Value> byDefault = List.of(table.columns().get(columns.get(i)).defaultValue());
            results.append(", ").append(NewRows.isDefault(value) ? SqlText.row(byDefault) : Syntax.source(value));
            if (NewRows.isDefault(value) && table.generators().containsKey(columns.get(i))) {
                renumbered.add(columns.get(i));
            }
        }

        List<Pending.Change> changes = new ArrayList<>();
        Answer answer = query(List.of(select(results.toString(), update.table(), update.expr())), update)
                .getFirst();
        int width = answer.columns().size() - columns.size();
        List<String> readable = answer.columns().subList(0, width);
        pending.noteReadable(table, readable);
        List<List<Value>> rows = answer.rows();
        for (List<Value> found : rows) {
            Map<Integer, Value> seen = ofStar(table, readable, found);
            List<Value> old = List.copyOf(seen.values());
            Map<Integer, Value> cells = cells(table, columns, found.subList(width, found.size()));
            refuseUnknowable(table, cells);
            refuseOverriddenIds(table, old, cells, renumbered);
            for (int column : renumbered) {
                cells.put(column, ids.get(table, column, changes.size(), rows.size()));
            }
            List<Value> key = Pending.key(table, old);
            changes.add(new Pending.Change(new Edit.Update(table, key, cells), key, seen, changed(old, cells)));
        }
        Actions.refuseMixed(table, columns, changes);
        add(update, table, changes);
        return StatementResult.ofEdit(changes.size(), "updated", null);
    }

    private static void refuseUnknowable(Table table, Map<Integer, Value> cells) {
        cells.forEach((column, value) -> {
            if (value.equals(HiddenCells.MARK)) {
                throw HiddenCells.refusal(
                        "what goes into " + table.columns().get(column).name());
            }
            if (Computation.isDerived(value)) {
                throw new StatementException(
                        "%s.%s would be computed from a placeholder, and stay unknown when that gets its value; leave such rows out with IS NOT PLACEHOLDER"
                                .formatted(
                                        table.name(),
                                        table.columns().get(column).name()));
            }
        });
    }

    /** A placeholder may still be given its id. */
    private static void refuseOverriddenIds(
            Table table, List<Value> old, Map<Integer, Value> cells, List<Integer> renumbered) {
        for (int column : cells.keySet()) {
            if (table.generators().get(column) == Table.Generator.IDENTITY_ALWAYS
                    && !renumbered.contains(column)
                    && !(old.get(column) instanceof Value.Placeholder)) {
                throw new StatementException(table.name() + "."
                        + table.columns().get(column).name() + " is GENERATED ALWAYS, and can only be set to DEFAULT");
            }
        }
    }

    private StatementResult delete(SqlParser.DeleteContext delete) throws IOException {
        Table table = remote.table(Syntax.unquoted(delete.table().name()));
        List<Integer> read = Queried.named(delete, table);
        List<Integer> columns = Stream.of(
                        table.key(), read, pending.queried.columns(table), Actions.referenced(remote, table))
                .flatMap(Collection::stream)
                .distinct()
                .toList();
        List<Pending.Change> changes = new ArrayList<>();
        for (List<Value> found :
                query(select(SqlText.columns(table, columns), delete.table(), delete.expr()), delete)) {
            Map<Integer, Value> seen = cells(table, columns, found);
            List<Value> key = table.key().stream().map(seen::get).toList();
            changes.add(new Pending.Change(new Edit.Delete(table, key), key, seen, null));
        }
        add(delete, table, changes);
        return StatementResult.ofEdit(changes.size(), "deleted", null);
    }

    private static Answer returned(Table table, SqlParser.ReturningContext clause, List<List<Value>> rows) {
        List<Integer> columns = positionsOrAll(table, clause.name());
        return new Answer(
                columns.stream()
                        .map(column -> table.columns().get(column).name())
                        .toList(),
                rows.stream().map(row -> pick(row, columns)).toList());
    }

    static List<Value> pick(List<Value> row, List<Integer> columns) {
        return columns.stream().map(row::get).toList();
    }

    static List<Integer> positionsOrAll(Table table, List<SqlParser.NameContext> names) {
        return names.isEmpty()
                ? all(table)
                : positions(table, names.stream().map(Syntax::unquoted).toList());
    }

    private List<List<Value>> query(String sql, ParseTree statement) throws IOException {
        return query(List.of(sql), statement).getFirst().rows();
    }

    private List<Answer> query(List<String> queries, ParseTree statement) throws IOException {
        try {
            return remote.queryForEdit(queries, pending.seenBy(statement));
        } catch (ApiException e) {
            if (e.status() == 413 && String.valueOf(e.getMessage()).contains("LIMIT and OFFSET")) {
                throw Pending.tooMany();
            }
            throw e;
        }
    }

    private static String select(String results, SqlParser.TableContext from, SqlParser.@Nullable ExprContext where) {
        return "SELECT " + results + " FROM " + Syntax.source(from)
                + (where == null ? "" : " WHERE " + Syntax.source(where));
    }

    /** A star stands for the columns that the token may read. The others count as NULL. */
    static Map<Integer, Value> ofStar(Table table, List<String> names, List<Value> values) {
        return cells(
                table,
                all(table),
                table.columns().stream()
                        .map(column -> names.indexOf(column.name()))
                        .map(place -> place < 0 ? Value.NULL : values.get(place))
                        .toList());
    }

    public static Map<Integer, Value> cells(Table table, List<Integer> columns, List<Value> values) {
        if (columns.size() != values.size()) {
            throw new StatementException("a row has " + values.size() + " values for " + columns.size() + " columns");
        }
        Map<Integer, Value> cells = new LinkedHashMap<>();
        for (int i = 0; i < columns.size(); i++) {
            Table.Column column = table.columns().get(columns.get(i));
            try {
                cells.put(
                        columns.get(i),
                        column.type().fit(converted(values.get(i), column.type().kind())));
            } catch (ValueException e) {
                throw new ValueException(table.name() + "." + column.name() + ": " + e.getMessage());
            }
        }
        return cells;
    }

    /** As people expect, '7' may stand for a number and 1 for true. But 7.5 is never rounded to an integer. */
    private static Value converted(Value value, Type.Kind kind) {
        if (kind == Type.Kind.TEXT) {
            return value.isReal() ? new Value.Text(Values.plain(value)) : value;
        }
        if (kind == Type.Kind.BOOLEAN || (kind.isNumeric() && value instanceof Value.Text)) {
            Type exact = Type.of(kind.isNumeric() ? Type.Kind.DECIMAL : kind);
            return new Cast(new Expression.Literal(value), exact).evaluate(new Value[0]);
        }
        return value;
    }

    static List<Value> changed(List<Value> row, Map<Integer, Value> cells) {
        List<Value> result = new ArrayList<>(row);
        cells.forEach(result::set);
        return result;
    }

    static List<Integer> all(Table table) {
        return IntStream.range(0, table.columns().size()).boxed().toList();
    }

    static List<Integer> positions(Table table, List<String> names) {
        List<Integer> positions = new ArrayList<>();
        for (String name : names) {
            int position = table.position(name);
            if (position < 0) {
                throw new StatementException(
                        table.name() + " has no column " + name + "; it has " + SqlText.columns(table));
            }
            if (positions.contains(position)) {
                throw new StatementException("the column " + name + " is given twice");
            }
            positions.add(position);
        }
        return positions;
    }
}
