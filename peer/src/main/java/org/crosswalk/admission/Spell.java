package org.crosswalk.admission;

import org.crosswalk.exchange.Candidate;
import org.crosswalk.exchange.Entry;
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

    int column() {
        return entry().column();
    }
}
