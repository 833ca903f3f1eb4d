package org.crosswalk.core.meaning;

import java.util.List;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** One peer's items at one moment. It is all that the meaning can read, so whoever gives it can note what was read. */
public interface World {
    State state(Rel rel, List<Value> key);

    /** The keys of exactly those items that {@link Access#entries} lists under these values, in any order. */
    List<List<Value>> find(Access access, List<Value> values);

    /** As it was just before this transaction. */
    World before(Tau txn);

    /** The same for a reader that only looks for the matches which this transaction's erasures follow. */
    default World beforeErasures(Tau txn) {
        return before(txn);
    }

    /** Another spelling of the reader's own key. Such reads are mutual. */
    default State sibling(Rel rel, List<Value> key) {
        return state(rel, key);
    }

    /**
     * False only if no binding has this value, as its key or as an offer. It may be true for any, so it only spares work. It counts as a
     * read of all such bindings.
     */
    default boolean mayBeBound(Value value) {
        return true;
    }

    /** False only if {@link #find} would give nothing for a value and one of the index's constants. Like the above, it only spares work. */
    default boolean mayFind(Access index, Value first, Value constant) {
        return true;
    }

    /** What the reader says may depend on the values that its placeholders stand for, and not only on which of those are equal. */
    default void noteSeeingIds() {}

    /** The reader has met a table of an edition that this peer lacks, and is to be stepped again when that comes. */
    default void noteGuess() {}

    /** What is read from here to {@link #endQuestion}, all rows with this value ask alike. Questions nest. */
    default void beginQuestion(Value value) {}

    default <T> T endQuestion(T answer) {
        return answer;
    }
}
