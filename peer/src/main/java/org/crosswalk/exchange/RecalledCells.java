package org.crosswalk.exchange;

import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Says what patches, and the own rows under a parent, would be sent with, were their rows or that parent to end. */
public final class RecalledCells {
    private RecalledCells() {}

    /** Whether a fact was recalled with a patch or since, and of a value that is no later than the patch. */
    public static boolean isFor(Fact recalled, Fact patch) {
        return !recalled.source().isBefore(patch.source()) && !patch.source().isBefore(recalled.reference());
    }

    /** Null if nothing has been recalled of the cell, or it has had another value since. */
    public static @Nullable Value forOwnRows(Row parent, int column) {
        return parent.passes.stream()
                .filter(pass -> pass.fact.column() == column && pass.fact.isRecalledWhileCurrent())
                .filter(pass -> parent.endsOf(pass).death().equals(Time.NEVER))
                .map(pass -> pass.fact.value())
                .findFirst()
                .orElse(null);
    }
}
