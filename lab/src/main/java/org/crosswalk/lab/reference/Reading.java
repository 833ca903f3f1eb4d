package org.crosswalk.lab.reference;

import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.value.Value;

/** All that a rule can learn of one placement. {@code passes} is true too if no rule would ask. */
record Reading(Placement placement, int depth, boolean passes) {
    /** All that a rule can learn of it beside a carrier. */
    record Look(RowId spelt, Value asSpelt, Value placed, boolean isFailed, int depth) {}

    Look look() {
        return new Look(placement.statement().row(), fact().value(), placement.value(), fact().is(Fact.FAILED), depth);
    }

    Fact fact() {
        return placement.fact();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Reading it
                && depth == it.depth
                && passes == it.passes
                && placement.equals(it.placement);
    }

    @Override
    public int hashCode() {
        return placement.hashCode() * 31 + 2 * depth + (passes ? 1 : 0);
    }
}
