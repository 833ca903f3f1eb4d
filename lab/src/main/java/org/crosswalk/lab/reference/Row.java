package org.crosswalk.lab.reference;

import java.util.List;
import java.util.function.Predicate;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;

/** A row as rules see it. {@link Firings} makes each only once, so they compare by identity. */
final class Row {
    private final List<Value> key;
    private final List<Reading> readings;

    /** {@code readings} is not empty. */
    Row(List<Reading> readings) {
        this.readings = readings;
        key = readings.getFirst().placement().row().key();
    }

    List<Value> key() {
        return key;
    }

    List<Reading> readings() {
        return readings;
    }

    /** Whether a column has a value here that is equal in size to one in a column of another row. */
    boolean mayJoin(Relation relation, int column, Row other, Relation otherRelation, int otherColumn) {
        return has(
                relation,
                column,
                value -> other.has(otherRelation, otherColumn, theirs -> Values.compare(value, theirs) == 0));
    }

    private boolean has(Relation relation, int column, Predicate<Value> wanted) {
        int position = relation.keyPosition(column);
        if (position >= 0) {
            return wanted.test(key.get(position));
        }
        for (Reading reading : readings) {
            if (reading.fact().column() == column
                    && wanted.test(reading.placement().value())) {
                return true;
            }
        }
        return false;
    }
}
