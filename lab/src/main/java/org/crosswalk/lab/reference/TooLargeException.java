package org.crosswalk.lab.reference;

/** The chase makes so many rows that computing each phase from scratch would take too long. */
public final class TooLargeException extends RuntimeException {
    private static final long serialVersionUID = 1;

    TooLargeException() {
        super("the case is too large for the reference model");
    }
}
