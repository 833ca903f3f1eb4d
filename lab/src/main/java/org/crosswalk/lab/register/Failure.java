package org.crosswalk.lab.register;

import java.util.Optional;

/** A history that differs from the one database under the delays of a seed. */
record Failure(History history, long seed, Difference difference) {
    static Optional<Failure> of(History history, long seed) {
        return new Comparison(history.consortium(), seed)
                .play(history.turns())
                .map(difference -> new Failure(history, seed, difference));
    }

    /** With no edit that it can do without. */
    Failure shrunk() {
        Failure least = this;
        for (int next = 0; next < least.history.shorter().size(); ) {
            Optional<Failure> less = of(least.history.shorter().get(next), seed)
                    .filter(other -> other.difference.kind().equals(difference.kind()));
            next += less.isPresent() ? 0 : 1;
            least = less.orElse(least);
        }
        return least.equals(this) ? this : least.shrunk();
    }

    @Override
    public String toString() {
        return "# Seed " + seed + ", " + difference + "\n" + history;
    }
}
