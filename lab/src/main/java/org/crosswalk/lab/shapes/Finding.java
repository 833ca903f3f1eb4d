package org.crosswalk.lab.shapes;

import org.jspecify.annotations.Nullable;

/** What went wrong first in a history, or else the least of faults, a chase that was said to be stopped. */
final class Finding extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The worst come first. */
    enum Kind {
        /** With nothing held, a row is missing or should not be there. */
        WRONG_ROWS,
        /** With nothing held, a mapped cell is wrong. */
        WRONG_VALUE,
        /** With nothing held, only a site's own id or note is wrong. */
        WRONG_OWN_COLUMN,
        /** An engine threw, or the steps did not add up to the tables. */
        CRASH,
        HELD,
        REFUSED,
        NO_REST,
        STOPPED
    }

    final Kind kind;

    Finding(Kind kind, @Nullable String message) {
        super(message, null, false, false);
        this.kind = kind;
    }
}
