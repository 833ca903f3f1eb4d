package org.crosswalk.host.sql.translate;

import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.crosswalk.host.sql.layout.Cells;
import org.crosswalk.host.sql.layout.Layout;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.model.network.Right;
import org.crosswalk.model.rights.TableRights;
import org.crosswalk.model.value.Call;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Junction;
import org.crosswalk.model.value.Operator;
import org.crosswalk.model.value.Value;

/**
 * The subquery that stands for a table in a person's queries: the rows and cells that she may read.
 *
 * @param hasPending whether she has sent rows of it with the query. Those are hers, though she cannot give the hidden cells that make them so
 */
record PermittedRows(TableRights rights, Program program, boolean hasPending) {
    /** SQLite bounds the depth of an expression, and each OR adds a level. */
    private static final int MOST_OPERANDS = 100;

    /**
     * If it is merged with the query around it, SQLite may try the person's own conditions first, and so use an index for them. But one that
     * fails on a hidden row would give it away.
     */
    String sql(boolean mayBeMerged) {
        List<Right> all = rights.reading(rights.table().key().getFirst());
        List<String> cells = new ArrayList<>();
        for (int column : rights.readable()) {
            String cell = mayHide(rights, column)
                    ? "CASE WHEN %s THEN %s ELSE %s END"
                            .formatted(
                                    anyOf(rights.reading(column)),
                                    Layout.column(column),
                                    Cells.literal(program.hidden.standIn()))
                    : Layout.column(column);
            cells.add(cell + " AS " + Layout.column(cells.size()));
        }
        return "(SELECT " + String.join(", ", cells) + " FROM " + Layout.name(rights.table())
                + (isAlways(all) ? "" : " WHERE " + anyOf(all) + (mayBeMerged ? "" : Subquery.KEPT_APART)) + ")";
    }

    /** Whether she may see a row and not this cell of it. */
    static boolean mayHide(TableRights rights, int column) {
        List<Right> reading = rights.reading(column);
        return !reading.equals(rights.reading(rights.table().key().getFirst())) && !isAlways(reading);
    }

    private static boolean isAlways(List<Right> some) {
        return some.stream().anyMatch(Right::isUnconditional);
    }

    private String anyOf(List<Right> some) {
        return some.stream()
                .map(right -> ofEqualities(right.condition()).orElseGet(() -> calledBack(right)))
                .collect(joining(" OR ", "", hasPending ? " OR " + Layout.isPending(rights.table()) : ""));
    }

    /** SQLite can use an index for these, and its equality of texts and of integers is ours. */
    private Optional<String> ofEqualities(Expression condition) {
        if (condition instanceof Junction(boolean isOr, var operands) && operands.size() <= MOST_OPERANDS) {
            List<String> parts = operands.stream()
                    .flatMap(part -> ofEqualities(part).stream())
                    .toList();
            return parts.size() < operands.size()
                    ? Optional.empty()
                    : Optional.of("(" + String.join(isOr ? " OR " : " AND ", parts) + ")");
        }
        return condition instanceof Call(Operator operator, var operands)
                        && operator == Operator.EQUAL
                        && operands.getFirst() instanceof Expression.Variable(int column)
                        && operands.getLast() instanceof Expression.Literal(Value value)
                        && (value instanceof Value.Text || value instanceof Value.Int)
                        && SqlType.of(value).kind() == typeOf(column).kind()
                ? Optional.of(Layout.column(column) + " = " + Cells.literal(value))
                : Optional.empty();
    }

    private String calledBack(Right right) {
        List<Integer> columns = right.condition().slots();
        List<Term> arguments = columns.stream()
                .map(column -> Term.column(Layout.column(column), typeOf(column)))
                .toList();
        return program.call("right " + right.condition(), SqlType.BOOLEAN, arguments, values -> {
                    Value[] row = new Value[rights.table().columns().size()];
                    for (int i = 0; i < values.length; i++) {
                        row[columns.get(i)] = values[i];
                    }
                    return new Value.Bool(right.isMetBy(row));
                })
                .sql();
    }

    private SqlType typeOf(int column) {
        return SqlType.of(rights.table().columns().get(column).type());
    }
}
