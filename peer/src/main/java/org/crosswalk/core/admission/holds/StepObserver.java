package org.crosswalk.core.admission.holds;

import java.util.List;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;

/** Is told how a step comes about, while it can still read the rows as they were. It changes none. */
public interface StepObserver {
    StepObserver NONE = new StepObserver() {};

    /** The pending serials that the predicate names are about to show. */
    default void beforeUncovering(Row item, LongPredicate isUncovered, RelatedRows related) {}

    /** A row whose other matches are held goes without an event. */
    default void beforeLastMatchEnds(Row item, Tau wave, RelatedRows related) {}

    default void uncovered(List<PendingWrite> writes) {}

    /** A transaction is about to be held or freed, perhaps only by way of trial. */
    default void beforeHolding(Tau txn, boolean isHeld, Stream<Row> items, RelatedRows related) {}

    /** The rows show as they will after the step. */
    default void shown() {}

    /** Also after a trial that has made no step. */
    default void ended() {}
}
