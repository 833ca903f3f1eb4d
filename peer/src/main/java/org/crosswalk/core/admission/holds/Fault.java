package org.crosswalk.core.admission.holds;

import java.util.List;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;

/**
 * Why the visible rows cannot stay as they are.
 *
 * @param culprit the writer to be held for it; none if nobody was looked for
 * @param weighed the rows by whose events the culprit was chosen
 */
record Fault(String reason, String message, Key row, Tau culprit, List<Key> weighed) {
    private static final String FOLLOWS = "it cannot do without a transaction that is held";
    private static final String OUT_OF_ORDER = "an earlier transaction of its origin is held";

    /** In the order in which they are mended. */
    enum Kind {
        /** A transaction cannot do without one that is held. */
        FOLLOWS,
        /** A row breaks a type, NOT NULL or CHECK by itself. */
        ALONE,
        UNIQUE,
        FOREIGN_KEY
    }

    /** Every row of a large step may have one, so it keeps none in the heap. */
    Fault(String reason, String message, Row row, Tau culprit, List<Row> weighed) {
        this(
                reason,
                message,
                row.id,
                culprit,
                weighed.stream().map(item -> item.id).toList());
    }

    static Fault follower(Key row, Tau culprit) {
        return new Fault("row_held", FOLLOWS, row, culprit, List.of());
    }

    static Fault overtaker(Key row, Tau culprit) {
        return new Fault("row_held", OUT_OF_ORDER, row, culprit, List.of());
    }

    boolean isOfFollower() {
        return message.equals(FOLLOWS);
    }

    boolean isOfOrder() {
        return message.equals(OUT_OF_ORDER);
    }
}
