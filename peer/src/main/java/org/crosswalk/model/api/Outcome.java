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

    /** Nothing changed. The code is the one that the API gives with its 409, and the edits are the places of those at fault, if it names any. */
    record Refused(String code, String message, List<Integer> edits) implements Outcome {
        public static final String TOO_LARGE = "too_large";
        public static final String ROWS_GONE = "rows_gone";
        public static final String ROWS_MOVED = "rows_moved";

        /** A request that it is to follow has not been committed. */
        public static final String OUT_OF_TURN = "out_of_turn";

        public Refused(String code, String message) {
            this(code, message, List.of());
        }
    }

    /** Nothing changed, and the same request may succeed later. */
    record Unavailable(String code, String message) implements Outcome {}
}
