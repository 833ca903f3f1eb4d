package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** A fact in one row and with one value: as it is spelt, or as bindings have placed it. */
record Placement(Statement statement, RowId row, Value value) {
    Fact fact() {
        return statement.fact();
    }

    int column() {
        return fact().column();
    }

    boolean is(int anyFlag) {
        return fact().is(anyFlag);
    }

    boolean hasValueAsSpelt() {
        return value.equals(fact().value());
    }

    /** A failed fact counts as real. */
    boolean isReal() {
        return value.isReal() || is(Fact.FAILED);
    }

    /** With other values in place of those in its key and its value, each fitted to its column if it can be. */
    Placement with(Relation relation, UnaryOperator<Value> replacement) {
        List<Value> key = new ArrayList<>();
        for (int i = 0; i < row.key().size(); i++) {
            key.add(replaced(relation, relation.table().key().get(i), row.key().get(i), replacement));
        }
        return new Placement(statement, RowId.of(relation, key), replaced(relation, column(), value, replacement));
    }

    /** The bindable placeholders in its key and its value. */
    List<Value> bindables() {
        List<Value> found = Names.isBindable(value) ? List.of(value) : List.of();
        for (Value part : row.key()) {
            if (Names.isBindable(part) && !found.contains(part)) {
                found = new ArrayList<>(found);
                found.add(part);
            }
        }
        return found;
    }

    @Override
    public boolean equals(Object other) {
        return this == other
                || (other instanceof Placement it
                        && statement.equals(it.statement)
                        && row.equals(it.row)
                        && value.equals(it.value));
    }

    @Override
    public int hashCode() {
        return statement.hashCode();
    }

    private static Value replaced(Relation relation, int column, Value value, UnaryOperator<Value> replacement) {
        return Names.isBindable(value) ? relation.type(column).fitOrKeep(replacement.apply(value)) : value;
    }
}
