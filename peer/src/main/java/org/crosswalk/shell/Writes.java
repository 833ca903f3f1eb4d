package org.crosswalk.shell;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.tree.ParseTree;
import org.crosswalk.client.ApiException;
import org.crosswalk.client.RemoteTables;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.sql.syntax.SqlParser;
import org.crosswalk.sql.syntax.SqlText;
import org.crosswalk.sql.syntax.StatementException;
import org.crosswalk.sql.syntax.Syntax;
import org.crosswalk.sql.translate.Literals;
import org.crosswalk.value.Cast;
import org.crosswalk.value.Expression;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;
import org.crosswalk.value.ValueException;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/** Adds the edits of a statement to a transaction, all or none. The peer finds the rows and computes the values. */
record Writes(RemoteTables remote, Pending pending) {
    /** Returns the number of rows, as do the other two. */
    int insert(SqlParser.InsertContext insert) throws IOException {
        Table table = remote.table(Syntax.unquoted(insert.name()));
        List<Integer> columns = insert.names() == null
                ? all(table)
                : positions(
                        table,
                        insert.names().name().stream().map(Syntax::unquoted).toList());
        List<List<Value>> rows = constants(insert.query());
        List<Value> defaults =
                table.columns().stream().map(Table.Column::defaultValue).toList();
        List<Pending.Change> changes = new ArrayList<>();
        for (List<Value> values : rows == null ? query(Syntax.source(insert.query()), insert) : rows) {
            Map<Integer, Value> cells = cells(table, columns, values);
            List<Value> row = changed(defaults, cells);
            changes.add(new Pending.Change(new Edit.Insert(table, cells), Pending.key(table, row), row));
        }
        return add(table, changes);
    }

    int update(SqlParser.UpdateContext update) throws IOException {
        Table table = remote.table(Syntax.unquoted(update.table().name()));
        List<Integer> columns = positions(
                table,
                update.assignment().stream()
                        .map(assignment -> Syntax.unquoted(assignment.name()))
                        .toList());
        StringBuilder results = new StringBuilder(SqlText.columns(table));
        for (int i = 0; i < columns.size(); i++) {
            SqlParser.ExprContext value = update.assignment(i).expr();
            List<Value> byDefault = List.of(table.columns().get(columns.get(i)).defaultValue());
            results.append(", ").append(value == null ? SqlText.row(byDefault) : Syntax.source(value));
        }
        int width = table.columns().size();
        List<Pending.Change> changes = new ArrayList<>();
        for (List<Value> found : query(select(results.toString(), update.table(), update.expr()), update)) {
            List<Value> old = List.copyOf(
                    cells(table, all(table), found.subList(0, width)).values());
            Map<Integer, Value> cells = cells(table, columns, found.subList(width, found.size()));
            List<Value> key = Pending.key(table, old);
            changes.add(new Pending.Change(new Edit.Update(table, key, cells), key, changed(old, cells)));
        }
        return add(table, changes);
    }

    int delete(SqlParser.DeleteContext delete) throws IOException {
        Table table = remote.table(Syntax.unquoted(delete.table().name()));
        List<Pending.Change> changes = new ArrayList<>();
        for (List<Value> found :
                query(select(SqlText.columns(table, table.key()), delete.table(), delete.expr()), delete)) {
            List<Value> key = List.copyOf(cells(table, table.key(), found).values());
            changes.add(new Pending.Change(new Edit.Delete(table, key), key, null));
        }
        return add(table, changes);
    }

    private int add(Table table, List<Pending.Change> changes) {
        pending.add(table, changes);
        return changes.size();
    }

    private List<List<Value>> query(String sql, ParseTree statement) throws IOException {
        try {
            return remote.query(sql, pending.seenBy(statement)).rows();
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

    /** The rows of a VALUES that has only literals, for which the peer need not be asked, or else null. */
    private static @Nullable List<List<Value>> constants(SqlParser.QueryContext query) {
        if (!(query.body() instanceof SqlParser.ValuesContext values)
                || !Syntax.source(values).equals(Syntax.source(query))) {
            return null;
        }
        List<List<Value>> rows = new ArrayList<>();
        for (SqlParser.ExprsContext written : values.exprs()) {
            List<Value> row = new ArrayList<>();
            for (SqlParser.ExprContext expr : written.expr()) {
                Value value = Literals.constant(Syntax.bare(expr));
                if (value == null) {
                    return null;
                }
                row.add(value);
            }
            rows.add(row);
        }
        return rows;
    }

    static Map<Integer, Value> cells(Table table, List<Integer> columns, List<Value> values) {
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

    private static List<Value> changed(List<Value> row, Map<Integer, Value> cells) {
        List<Value> result = new ArrayList<>(row);
        cells.forEach(result::set);
        return result;
    }

    private static List<Integer> all(Table table) {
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
