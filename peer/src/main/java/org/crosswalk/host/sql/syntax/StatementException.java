package org.crosswalk.host.sql.syntax;

/** A statement cannot be understood. The message says why, for the user. */
public class StatementException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public StatementException(String message) {
        super(message, null, false, false);
    }
}
