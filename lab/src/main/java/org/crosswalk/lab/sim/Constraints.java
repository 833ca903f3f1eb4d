package org.crosswalk.lab.sim;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.crosswalk.model.value.Values;

/** Judges whole tables against their schema, from scratch. It shares only the evaluation of expressions with a peer. */
public final class Constraints {
    /** One broken rule, with the row that breaks it. */
    public record Breach(Kind kind, Table table, List<Value> row, List<Integer> columns, String what) {
        @Override
        public String toString() {
            return table.name() + " " + text(row) + " " + what;
        }
    }

    public enum Kind {
        /** A type, a NOT NULL or a CHECK. */
        OF_A_ROW,
        UNIQUE,
        FOREIGN_KEY
    }

    private final Tables tables;
    private final List<Breach> found = new ArrayList<>();

    private Constraints(Tables tables) {
        this.tables = tables;
    }

    /** One sentence for each broken rule. */
    public static List<String> broken(Tables tables) {
        return breaches(tables).stream()
                .map(breach -> tables.peer().name() + "." + breach)
                .toList();
    }

    public static List<Breach> breaches(Tables tables) {
        Constraints judge = new Constraints(tables);
        for (Table table : tables.peer().tables().values()) {
            tables.rows(table.name()).forEach((key, row) -> judge.row(table, key, row));
            table.uniques().forEach(unique -> judge.unique(table, unique));
            table.foreignKeys().forEach(reference -> judge.foreignKey(table, reference));
        }
        return judge.found;
    }

    public static List<Value> project(List<Value> row, List<Integer> columns) {
        return columns.stream().map(row::get).toList();
    }

    public static String text(List<Value> row) {
        return "(" + String.join(", ", row.stream().map(Values::text).toList()) + ")";
    }

    private void row(Table table, List<Value> key, List<Value> row) {
        BiConsumer<List<Integer>, String> breach =
                (columns, what) -> found.add(new Breach(Kind.OF_A_ROW, table, row, columns, what));
        if (!key.equals(project(row, table.key()))) {
            breach.accept(table.key(), "is filed under the key " + text(key));
        }
        for (int i = 0; i < row.size(); i++) {
            Table.Column column = table.columns().get(i);
            if (row.get(i) instanceof Value.Null
                    && (column.notNull() || table.key().contains(i))) {
                breach.accept(List.of(i), "has NULL in " + column.name());
            } else if (!fits(row.get(i), column.type())) {
                breach.accept(List.of(i), "does not fit " + column.name() + " " + column.type());
            }
        }
        for (Table.Check check : table.checks()) {
            if (breaks(check, row)) {
                breach.accept(List.copyOf(check.condition().slots()), "breaks CHECK " + check.text());
            }
        }
    }

    private void unique(Table table, List<Integer> columns) {
        Set<List<Value>> seen = new HashSet<>();
        for (List<Value> row : tables.rows(table.name()).values()) {
            List<Value> claim = project(row, columns);
            if (!claim.contains(Value.NULL) && !seen.add(claim)) {
                found.add(new Breach(Kind.UNIQUE, table, row, columns, "repeats the unique value " + text(claim)));
            }
        }
    }

    private void foreignKey(Table table, Table.ForeignKey reference) {
        Set<List<Value>> parents = new HashSet<>();
        tables.rows(reference.parent()).values().forEach(row -> parents.add(project(row, reference.parentColumns())));
        for (List<Value> row : tables.rows(table.name()).values()) {
            List<Value> parent = project(row, reference.columns());
            if (!parent.contains(Value.NULL) && !parents.contains(parent)) {
                found.add(new Breach(
                        Kind.FOREIGN_KEY, table, row, reference.columns(), "has no parent in " + reference.parent()));
            }
        }
    }

    /** A condition that cannot be computed is broken. */
    private static boolean breaks(Table.Check check, List<Value> row) {
        try {
            return check.condition().evaluate(row.toArray(Value[]::new)).equals(new Value.Bool(false));
        } catch (ValueException _) {
            return true;
        }
    }

    private static boolean fits(Value value, Type type) {
        boolean unlimited = type.size() == 0;
        return switch (value) {
            case Value.Null _, Value.Placeholder _ -> true;
            case Value.Int _ -> type.kind() == Type.Kind.INTEGER;
            case Value.Real _ -> type.kind() == Type.Kind.REAL;
            case Value.Bool _ -> type.kind() == Type.Kind.BOOLEAN;
            case Value.Date _ -> type.kind() == Type.Kind.DATE;
            case Value.Timestamp _ -> type.kind() == Type.Kind.TIMESTAMP;
            case Value.Decimal(var number) ->
                type.kind() == Type.Kind.DECIMAL
                        && (unlimited || (number.scale() == type.scale() && number.precision() <= type.size()));
            case Value.Text(var text) ->
                type.kind() == Type.Kind.TEXT && (unlimited || text.codePointCount(0, text.length()) <= type.size());
        };
    }
}
