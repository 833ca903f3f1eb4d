package org.crosswalk.tools.shell;

import com.google.common.collect.Lists;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.host.client.Answer;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.host.sql.syntax.Syntax;
import org.crosswalk.host.sql.translate.Literals;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The cells that an INSERT gives its rows. One that says DEFAULT is left out. */
record NewRows(Table table, SqlParser.InsertContext insert) {
    /** The columns of a query share the room that it has for long values. */
    private static final int VALUES_IN_QUERY = 50;

    interface Queries {
        /** On one snapshot. */
        List<Answer> run(List<String> queries) throws IOException;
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
        List<List<SqlParser.ExprContext>> written = written(query);
        List<Map<Integer, Value>> rows = new ArrayList<>();
        for (List<Value> values : written.isEmpty()
                ? peer.run(List.of(Syntax.source(query))).getFirst().rows()
                : values(written, peer)) {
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

    /** None, unless the query is only a list of rows. */
    private static List<List<SqlParser.ExprContext>> written(SqlParser.QueryContext query) {
        if (query.start != query.body().start || query.stop != query.body().stop) {
            return List.of();
        }
        return switch (query.body()) {
            case SqlParser.ValuesContext values ->
                values.exprs().stream().map(SqlParser.ExprsContext::expr).toList();
            case SqlParser.NestedContext nested -> written(nested.query());
            default -> List.of();
        };
    }

    /**
     * With NULL for DEFAULT. The peer is asked for what is more than a literal, each in a column of its own, since the values in
     * one column would be given one type.
     */
    private static List<List<Value>> values(List<List<SqlParser.ExprContext>> written, Queries peer)
            throws IOException {
        List<String> asked = written.stream()
                .flatMap(List::stream)
                .filter(expr -> constant(expr) == null)
                .map(Syntax::source)
                .toList();
        List<String> queries = Lists.partition(asked, VALUES_IN_QUERY).stream()
                .map(some -> "VALUES (" + String.join(", ", some) + ")")
                .toList();
        Iterator<Value> answers = (queries.isEmpty() ? List.<Answer>of() : peer.run(queries))
                .stream().flatMap(answer -> answer.rows().getFirst().stream()).iterator();
        List<List<Value>> rows = new ArrayList<>();
        for (List<SqlParser.ExprContext> exprs : written) {
            List<Value> row = new ArrayList<>();
            exprs.forEach(expr -> row.add(Objects.requireNonNullElseGet(constant(expr), answers::next)));
            rows.add(row);
        }
        return rows;
    }

    private static @Nullable Value constant(SqlParser.ExprContext expr) {
        return isDefault(expr) ? Value.NULL : Literals.constant(Syntax.bare(expr));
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
