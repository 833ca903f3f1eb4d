package org.crosswalk.model.api;

import java.util.Optional;

/** The id by which clients know a transaction, such as {@code north:42}. */
public record TransactionId(String origin, long clock) {
    /** A text has another form, or the peer that was asked has never heard of its origin. */
    public static final class UnknownException extends IllegalArgumentException {
        private static final long serialVersionUID = 1;

        public UnknownException(String text) {
            super("'" + text + "' is not the id of a transaction of this network");
        }
    }

    /** Nothing if the text has another form. */
    public static Optional<TransactionId> parse(String text) {
        String[] parts = text.split(":", -1);
        return parts.length == 2 && parts[1].matches("[1-9][0-9]{0,17}")
                ? Optional.of(new TransactionId(parts[0], Long.parseLong(parts[1])))
                : Optional.empty();
    }

    @Override
    public String toString() {
        return origin + ":" + clock;
    }
}
