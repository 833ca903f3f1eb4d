package org.crosswalk.host.sql;

/** A query has no answer. The message is for the user. */
public final class QueryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Why, with the HTTP status and the error code that say so. */
    public enum Reason {
        INVALID(400, "bad_query"),
        TOO_SLOW(400, "query_timeout"),
        TOO_LARGE(413, "too_large"),
        UNAVAILABLE(503, "unavailable"),
        /** It was stopped so that the log could be emptied, and can start again at once. */
        GAVE_WAY(503, "unavailable"),
        /** The tables have been closed, and those that are opened next can answer it. */
        CLOSED(503, "unavailable");

        public final int status;
        public final String code;

        Reason(int status, String code) {
            this.status = status;
            this.code = code;
        }
    }

    private final Reason reason;

    public QueryException(Reason reason, String message) {
        super(message, null, false, false);
        this.reason = reason;
    }

    static QueryException invalid(String message) {
        return new QueryException(Reason.INVALID, message);
    }

    public static QueryException catchingUp() {
        return new QueryException(Reason.UNAVAILABLE, "the tables are being brought up to date; try again");
    }

    public static QueryException closed() {
        return new QueryException(Reason.CLOSED, "the tables are being opened anew; try again");
    }

    static QueryException gaveWay() {
        return new QueryException(Reason.GAVE_WAY, "the query gave way to upkeep of the tables; try again");
    }

    public Reason reason() {
        return reason;
    }
}
