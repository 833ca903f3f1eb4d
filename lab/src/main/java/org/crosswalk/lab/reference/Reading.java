package org.crosswalk.lab.reference;

import org.crosswalk.exchange.Fact;

/** All that a rule can learn of one placement. {@code passes} is true too if no rule would ask. */
record Reading(Placement placement, int depth, boolean passes) {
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
