package org.crosswalk.lab.holds;

import org.jspecify.annotations.Nullable;

/**
 * A reason to hold something.
 *
 * @param culprit who is to be held for it. Null where the rule leaves room, as it does if several have brought the same value
 */
record Fault(Kind kind, String text, @Nullable Writer culprit) {
    /** In the order in which they are mended. */
    enum Kind {
        NEEDS_A_HELD_ONE,
        OF_A_ROW,
        UNIQUE,
        FOREIGN_KEY
    }
}
