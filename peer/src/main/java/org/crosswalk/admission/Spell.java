package org.crosswalk.admission;

import org.crosswalk.exchange.Candidate;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** An unbroken run of transactions during which an entry stands. {@code end} is null if it lasts. */
record Spell(
        Candidate candidate,
        Unit source,
        Unit start,
        @Nullable Unit end) {
    Entry entry() {
        return candidate.entry();
    }

    /** Whether it only stands in for a value that nobody has entered. */
    boolean isStopgap() {
        return entry().value() instanceof Value.Placeholder || entry().kind() == Entry.Kind.DEFAULT;
    }

    /** Whether it stands at the end of this transaction. */
    boolean covers(Stamp transaction) {
        return !transaction.isBefore(start.stamp()) && (end == null || transaction.isBefore(end.stamp()));
    }

    int column() {
        return entry().column();
    }
}
