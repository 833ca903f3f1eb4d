package org.crosswalk.core.edit;

import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.model.value.Value;

/**
 * What a transaction does to one row.
 *
 * @param states the row before and after, as far as it is there
 * @param writes says which columns
 */
record RowEffect(Rel rel, List<Value[]> states, IntPredicate writes) {
    static RowEffect insert(Rel rel, Value[] row, IntPredicate isGiven) {
        return new RowEffect(rel, List.<Value[]>of(row), isGiven.or(c -> rel.keyPlace[c] >= 0));
    }

    /** A column counts even if it is given the value that it has, or a guess at a hidden value could be tried out. */
    static RowEffect update(Rel rel, Value[] before, Value[] after, Set<Integer> given) {
        return new RowEffect(
                rel,
                List.of(before, after),
                c -> !before[c].equals(after[c]) || (given.contains(c) && rel.keyPlace[c] < 0));
    }

    /** The row is deleted or replaced, or becomes one with another. */
    static RowEffect end(Rel rel, Value[] row) {
        return new RowEffect(rel, List.<Value[]>of(row), _ -> true);
    }
}
