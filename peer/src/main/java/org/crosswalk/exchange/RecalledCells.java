package org.crosswalk.exchange;

import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Says what the own rows under a parent would be sent with, were that parent to end. */
public final class RecalledCells {
    private RecalledCells() {}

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
