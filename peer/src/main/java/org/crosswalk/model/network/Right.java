package org.crosswalk.model.network;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Junction;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;

/** Lets a person or a laptop read, and perhaps write, some columns of the rows of one table that meet a condition. Columns are by position. */
public record Right(boolean writes, Set<Integer> columns, Expression condition) {
    private static final Value TRUE = new Value.Bool(true);

    public static final Expression ALWAYS = new Expression.Literal(TRUE);
    public static final Expression NEVER = new Expression.Literal(new Value.Bool(false));

    public boolean isMetBy(Value[] row) {
        return isMet(condition, row);
    }

    /** A condition that is unknown, or cannot be computed, is not met. */
    public static boolean isMet(Expression condition, Value[] row) {
        try {
            return condition.evaluate(row).equals(TRUE);
        } catch (ValueException _) {
            return false;
        }
    }

    /** The same for this table as it is stored. */
    public Right stored(Table table) {
        return new Right(
                writes,
                columns.stream().map(table::storedPosition).collect(Collectors.toUnmodifiableSet()),
                condition.moved(table::storedPosition));
    }

    /** The right to read the cells that both let her read. */
    public Right alsoReadBy(Right other) {
        Expression both;
        if (other.isUnconditional()) {
            both = condition;
        } else if (isUnconditional() || other.condition.equals(NEVER)) {
            both = other.condition;
        } else {
            both = Junction.and(List.of(condition, other.condition));
        }
        return new Right(false, Set.copyOf(Sets.intersection(columns, other.columns)), both);
    }

    public boolean isUnconditional() {
        return condition.equals(ALWAYS);
    }
}
