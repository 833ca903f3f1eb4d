package org.crosswalk.shell;

import static java.util.stream.Collectors.joining;

import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.network.Table;
import org.crosswalk.sql.syntax.SqlParser;
import org.crosswalk.sql.syntax.StatementException;
import org.crosswalk.sql.syntax.Syntax;
import org.crosswalk.sql.translate.Literals;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** The cells that an INSERT gives its rows. One that says DEFAULT is left out. */
record NewRows(Table table, SqlParser.InsertContext insert) {
    interface Queries {
        List<List<Value>> run(String sql) throws IOException;
    }

    static boolean isDefault(SqlParser.ExprContext expr) {
        return Syntax.bare(expr) instanceof SqlParser.ByDefaultContext;
    }

    List<Map<Integer, Value>> read(Queries peer) throws IOException {
        SqlParser.QueryContext query = insert.query();
        if (query == null) {
            return List.of(new HashMap<>());
        }
        List<Integer> columns = Writes.positionsOrAll(
                table, insert.names() == null ? List.of() : insert.names().name());
        List<List<SqlParser.ExprContext>> written = query.body() instanceof SqlParser.ValuesContext values
                        && Syntax.source(values).equals(Syntax.source(query))
                ? values.exprs().stream().map(SqlParser.ExprsContext::expr).toList()
                : List.of();
        List<Map<Integer, Value>> rows = new ArrayList<>();
        for (List<Value> values : written.isEmpty() ? peer.run(Syntax.source(query)) : values(written, peer)) {
            Map<Integer, Value> cells = Writes.cells(table, columns, values);
            for (int i = 0; i < columns.size() && !written.isEmpty(); i++) {
                if (isDefault(written.get(rows.size()).get(i))) {
                    cells.remove(columns.get(i));
                }
            }
            refuseOverriddenIds(cells);
            rows.add(cells);
        }
        return rows;
    }

    /** With NULL for DEFAULT. The peer is asked only if there is more than literals. */
    private static List<List<Value>> values(List<List<SqlParser.ExprContext>> written, Queries peer)
            throws IOException {
        List<List<Value>> constants = constants(written);
        if (constants != null) {
            return constants;
        }
        return peer.run(written.stream()
                .map(row -> row.stream()
                        .map(expr -> isDefault(expr) ? "NULL" : Syntax.source(expr))
                        .collect(joining(", ", "(", ")")))
                .collect(joining(", ", "VALUES ", "")));
    }

    private static @Nullable List<List<Value>> constants(List<List<SqlParser.ExprContext>> written) {
        List<List<Value>> rows = new ArrayList<>();
        for (List<SqlParser.ExprContext> exprs : written) {
            List<Value> row = new ArrayList<>();
            for (SqlParser.ExprContext expr : exprs) {
                Value value = isDefault(expr) ? Value.NULL : Literals.constant(Syntax.bare(expr));
                if (value == null) {
                    return null;
                }
                row.add(value);
            }
            rows.add(row);
        }
        return rows;
    }

    private void refuseOverriddenIds(Map<Integer, Value> cells) {
        List<Integer> overridden = table.overriddenIds(cells);
        if (!overridden.isEmpty() && insert.OVERRIDING() == null) {
            throw new StatementException(table.name() + "."
                    + table.columns().get(overridden.getFirst()).name()
                    + " is GENERATED ALWAYS; leave it out, write DEFAULT for it, or say OVERRIDING SYSTEM VALUE");
        }
    }
}
