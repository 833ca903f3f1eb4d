package org.crosswalk.lab.sim;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.crosswalk.network.Table;
import org.crosswalk.value.Type;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;

/** Judges whole tables against their schema, from scratch. It shares only the evaluation of expressions with a peer. */
public final class Constraints {
    private Constraints() {}

    /** One sentence for each broken rule. */
    public static List<String> broken(Tables tables) {
        List<String> found = new ArrayList<>();
        for (Table table : tables.peer().tables().values()) {
            Map<List<Value>, List<Value>> rows = tables.rows(table.name());
            String where = tables.peer().name() + "." + table.name() + " ";
            rows.forEach(
                    (key, row) -> faultsOfRow(table, key, row).forEach(fault -> found.add(where + text(row) + fault)));
            for (List<Integer> unique : table.uniques()) {
                Set<List<Value>> seen = new HashSet<>();
                for (List<Value> row : rows.values()) {
                    List<Value> claim = project(row, unique);
                    if (!claim.contains(Value.NULL) && !seen.add(claim)) {
                        found.add(where + text(row) + " repeats the unique value " + text(claim));
                    }
                }
            }
            for (Table.ForeignKey reference : table.foreignKeys()) {
                Set<List<Value>> parents = new HashSet<>();
                tables.rows(reference.parent())
                        .values()
                        .forEach(row -> parents.add(project(row, reference.parentColumns())));
                for (List<Value> row : rows.values()) {
                    List<Value> parent = project(row, reference.columns());
                    if (!parent.contains(Value.NULL) && !parents.contains(parent)) {
                        found.add(where + text(row) + " has no parent in " + reference.parent());
                    }
                }
            }
        }
        return found;
    }

    public static List<Value> project(List<Value> row, List<Integer> columns) {
        return columns.stream().map(row::get).toList();
    }

    public static String text(List<Value> row) {
        return "(" + String.join(", ", row.stream().map(Values::text).toList()) + ")";
    }

    private static List<String> faultsOfRow(Table table, List<Value> key, List<Value> row) {
        List<String> faults = new ArrayList<>();
        if (!Objects.equals(key, project(row, table.key()))) {
            faults.add(" is filed under the key " + text(key));
        }
        for (int i = 0; i < row.size(); i++) {
            Table.Column column = table.columns().get(i);
            if (row.get(i) instanceof Value.Null
                    && (column.notNull() || table.key().contains(i))) {
                faults.add(" has NULL in " + column.name());
            } else if (!fits(row.get(i), column.type())) {
                faults.add(" does not fit " + column.name() + " " + column.type());
            }
        }
        for (Table.Check check : table.checks()) {
            if (check.condition().evaluate(row.toArray(Value[]::new)).equals(new Value.Bool(false))) {
                faults.add(" breaks CHECK " + check.text());
            }
        }
        return faults;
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
