package org.crosswalk.model.api;

import java.util.List;
import org.crosswalk.model.value.Value;

/** The answer to a local transaction. */
public sealed interface Outcome {
    record Committed(String transaction, String stamp, List<Generated> generated) implements Outcome {
        public Committed(String transaction, String stamp) {
            this(transaction, stamp, List.of());
        }
    }

    /** An id that the peer has made for a column, in the edit at this place of the request. */
    record Generated(int edit, int column, Value value) {}

    /** Nothing changed. The code is the one that the API gives with its 409. */
    record Refused(String code, String message) implements Outcome {
        public static final String TOO_LARGE = "too_large";
    }

    /** Nothing changed, and the same request may succeed later. */
    record Unavailable(String code, String message) implements Outcome {}
}
