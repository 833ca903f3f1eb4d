package org.crosswalk.lab.simulation.check;

/** A promise is broken. */
public final class Violation extends AssertionError {
    private static final long serialVersionUID = 1;

    private final String checker;

    Violation(Checker checker, String message) {
        super(message);
        this.checker = checker.getClass().getSimpleName();
    }

    public String checker() {
        return checker;
    }
}
