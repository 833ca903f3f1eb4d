package org.crosswalk.model.api;

import java.util.List;
import java.util.function.UnaryOperator;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The answer to a local transaction. */
public sealed interface Outcome {
    record Committed(String transaction, String stamp, List<Generated> generated) implements Outcome {
        public Committed(String transaction, String stamp) {
            this(transaction, stamp, List.of());
        }
    }

    /** An id that the peer has made for a column, in the edit at this place of the request. */
    record Generated(int edit, int column, Value value) {}

    /**
     * Nothing changed.
     *
     * @param code the one that the API gives with its 409
     * @param edits the places of those at fault, if it names any
     * @param phrase the message in parts. Without it, a person with limited rights is told only what the code means
     */
    record Refused(
            String code,
            String message,
            List<Integer> edits,
            @Nullable Phrase phrase) implements Outcome {
        public static final String TOO_LARGE = "too_large";
        public static final String ROWS_GONE = "rows_gone";
        public static final String ROWS_MOVED = "rows_moved";

        /** A request that it is to follow has not been committed. */
        public static final String OUT_OF_TURN = "out_of_turn";

        public Refused(String code, String message) {
            this(code, message, List.of());
        }

        public Refused(String code, String message, List<Integer> edits) {
            this(code, message, edits, null);
        }

        public Refused(String code, Phrase phrase) {
            this(code, phrase.toString(), List.of(), phrase);
        }

        public Refused respelled(UnaryOperator<String> spelling) {
            return new Refused(
                    code, spelling.apply(message), edits, phrase == null ? null : phrase.respelled(spelling));
        }
    }

    /** Nothing changed, and the same request may succeed later. */
    record Unavailable(String code, String message) implements Outcome {}
}
