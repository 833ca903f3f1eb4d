package org.crosswalk.host.csv;

/** A sheet cannot be imported. The message names the line and the cause. */
public final class SheetException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public SheetException(String message) {
        // What a file holds must not be able to steer the terminal.
        super(message.replaceAll("[\\p{Cc}&&[^\\n]]", " "), null, false, false);
    }

    public SheetException(long line, String message) {
        this("line " + line + ": " + message);
    }
}
