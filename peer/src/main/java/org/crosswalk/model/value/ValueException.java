package org.crosswalk.model.value;

/** A value cannot be computed, or does not fit its type. */
public final class ValueException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ValueException(String message) {
        super(message, null, false, false);
    }
}
