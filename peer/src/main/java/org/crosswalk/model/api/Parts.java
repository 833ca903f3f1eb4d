package org.crosswalk.model.api;

import org.crosswalk.model.value.Tau;

/** The stamps of a peer's latest transactions that are to show together. The last is none until it has come. */
public record Parts(Tau first, Tau last) {
    public static final Parts NONE = new Parts(Tau.NONE, Tau.NONE);

    public boolean isMoreToCome() {
        return first.isSome() && last.isNone();
    }
}
