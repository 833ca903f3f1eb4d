package org.crosswalk.host.sql.translate;

import org.crosswalk.host.sql.syntax.StatementException;

/** A query names a table, a column or a function that it cannot see. */
final class UnknownNameException extends StatementException {
    private static final long serialVersionUID = 1;

    private final String what;
    private final String name;

    UnknownNameException(String what, String name, String message) {
        super(message);
        this.what = what;
        this.name = name;
    }

    /** A column may have been written with its table before it. */
    boolean isOf(String kind, String other) {
        return what.equals(kind)
                && (name.equalsIgnoreCase(other)
                        || name.substring(name.indexOf('.') + 1).equalsIgnoreCase(other));
    }
}
