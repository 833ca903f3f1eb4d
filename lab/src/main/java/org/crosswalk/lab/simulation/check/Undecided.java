package org.crosswalk.lab.simulation.check;

/** The judges' own work on a case would take too long. Such a case is neither a pass nor a failure. */
public class Undecided extends RuntimeException {
    private static final long serialVersionUID = 1;

    public Undecided(String message) {
        super(message);
    }
}
