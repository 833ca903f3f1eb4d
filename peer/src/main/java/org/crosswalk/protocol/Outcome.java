package org.crosswalk.protocol;

/** The answer to a local transaction. */
public sealed interface Outcome {
    record Committed(String transaction, String stamp) implements Outcome {}

    /** Nothing changed. The code is the reason of a hold, {@code duplicate_key} or {@code missing_row}. */
    record Refused(String code, String message) implements Outcome {}

    /** Nothing changed, and the same request may succeed later. */
    record Unavailable(String code, String message) implements Outcome {}
}
