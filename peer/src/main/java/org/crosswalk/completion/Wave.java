package org.crosswalk.completion;

import org.crosswalk.exchange.Stamp;

/** A transaction's messages that have made so many hops. A message is acknowledged when none of the next wave is left here. */
record Wave(Stamp carrier, int depth) {
    Wave next() {
        return new Wave(carrier, depth + 1);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Wave wave && depth == wave.depth && carrier.equals(wave.carrier);
    }

    @Override
    public int hashCode() {
        return carrier.hashCode() + depth;
    }
}
