package org.crosswalk.model.api;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How far one transaction has come at one peer.
 *
 * @param loss a value of its own that does not show, or else one that its insert has displaced
 * @param isRemoved other origins have since taken away all the rows that it came to
 * @param isUndone its origin, which this is, has undone all of it
 * @param deletes of derived rows
 * @param nulls in the place of derived values
 * @param recipients the neighbours that were sent some of it, each with the transactions in which that was
 * @param isPassing there may be more of those yet
 */
public record Receipt(
        State state,
        @Nullable Hold hold,
        @Nullable Loss loss,
        boolean isRemoved,
        boolean isUndone,
        Removals deletes,
        Removals nulls,
        Map<String, List<String>> recipients,
        boolean isPassing) {
    public Receipt(State state, @Nullable Hold hold) {
        this(state, hold, null, false, false, Removals.NONE, Removals.NONE, Map.of(), false);
    }

    /**
     * What a transaction takes away that others have entered.
     *
     * @param owners at its origin: those peers
     * @param isAccepted elsewhere: some of that has come here, and counts
     */
    public record Removals(List<String> owners, boolean isAccepted) {
        static final Removals NONE = new Removals(List.of(), false);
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
