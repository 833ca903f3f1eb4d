package org.crosswalk.protocol;

import org.jspecify.annotations.Nullable;

/** How far one transaction has come at one peer. */
public record Receipt(State state, @Nullable Hold hold) {
    public enum State {
        SHOWN,
        HELD,
        /** It has had its turn here, and brought nothing that could be shown. */
        UNAFFECTED,
        /** It has not had its turn here, whether or not it will bring anything. */
        NOT_YET
    }
}
