package org.crosswalk.model.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far one transaction has come at one peer.
 *
 * @param loss a value of its own that does not show, or else one that its insert has displaced
 * @param isRemoved other origins have since taken away all the rows that it came to
 * @param deletesRowsOf at its origin: the peers whose rows it has deleted there
 * @param acceptsDelete elsewhere: one of those deletes has come here, and counts
 * @param recipients the neighbours that were sent some of it, each with the transactions in which that was
 * @param isPassing there may be more of those yet
 */
public record Receipt(
        State state,
        @Nullable Hold hold,
        @Nullable Loss loss,
        boolean isRemoved,
        List<String> deletesRowsOf,
        boolean acceptsDelete,
        Map<String, List<String>> recipients,
        boolean isPassing) {
    public Receipt(State state, @Nullable Hold hold) {
        this(state, hold, null, false, List.of(), false, Map.of(), false);
    }

    public enum State {
        SHOWN,
        HELD,
        /** It has had its turn here, and brought nothing that could be shown. */
        UNAFFECTED,
        /** It has not had its turn here, whether or not it will bring anything. */
        NOT_YET
    }
}
