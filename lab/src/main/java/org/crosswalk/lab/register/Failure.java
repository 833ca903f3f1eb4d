package org.crosswalk.lab.register;

import java.util.Optional;

/** A history to which a judge objects under the delays of a seed. */
record Failure(Judge judge, History history, long seed, Difference difference) {

    /** With no edit that it can do without. */
    Failure shrunk() {
        Failure least = this;
        for (int next = 0; next < least.history.shorter().size(); ) {
            Optional<Failure> less = judge.play(least.history.shorter().get(next), seed)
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
