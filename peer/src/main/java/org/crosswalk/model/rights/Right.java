package org.crosswalk.model.rights;

import java.util.Set;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;

/** Lets a person read, and perhaps write, some columns of the rows of one table that meet a condition. Columns are by position. */
public record Right(boolean writes, Set<Integer> columns, Expression condition) {
    private static final Value TRUE = new Value.Bool(true);

    public static final Expression ALWAYS = new Expression.Literal(TRUE);

    /** A condition that is unknown, or cannot be computed, is not met. */
    public boolean isMetBy(Value[] row) {
        try {
            return condition.evaluate(row).equals(TRUE);
        } catch (ValueException _) {
            return false;
        }
    }

    public boolean isUnconditional() {
        return condition.equals(ALWAYS);
    }
}
