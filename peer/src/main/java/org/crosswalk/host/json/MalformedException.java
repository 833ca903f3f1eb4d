package org.crosswalk.host.json;

/** The JSON is not of the shape that was expected. */
public final class MalformedException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedException(String message) {
        super(message, null, false, false);
    }
}
