package org.crosswalk.lab.reference;

import org.crosswalk.lab.simulation.check.Undecided;

/** The chase makes so many rows that computing each phase from scratch would take too long. */
public final class TooLargeException extends Undecided {
    private static final long serialVersionUID = 1;

    TooLargeException() {
        super("are too large for the reference model");
    }
}
