package org.crosswalk.lab.simulation.check;

/** A peer's tables are right only given which placeholders happened to be sent, which the meaning leaves to the order of arrival. */
public final class OrderMattersException extends RuntimeException {
    private static final long serialVersionUID = 1;

    OrderMattersException() {}
}
