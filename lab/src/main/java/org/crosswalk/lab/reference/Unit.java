package org.crosswalk.lab.reference;

import java.util.Comparator;
import java.util.function.ToIntFunction;
import org.crosswalk.exchange.Stamp;

/** What a peer can hold: a remote transaction, or one part of an own one. */
record Unit(Stamp stamp, Part part) {
    /** From the best standing to the most blameworthy. */
    enum Part {
        DIRECT,
        DERIVED,
        REMOTE
    }

    static final Comparator<Unit> BY_TIME = Comparator.comparing(Unit::stamp).thenComparing(Unit::part);
    static final Comparator<Unit> BY_BLAME = Comparator.comparing(Unit::part).thenComparing(Unit::stamp);

    static Unit of(Site site, Stamp stamp, boolean direct) {
        return new Unit(stamp, !site.isOwn(stamp) ? Part.REMOTE : direct ? Part.DIRECT : Part.DERIVED);
    }

    /** The best standing first. */
    static Comparator<Unit> byStanding(ToIntFunction<Stamp> rank) {
        return Comparator.comparing(Unit::part)
                .thenComparingInt(unit -> -rank.applyAsInt(unit.stamp()))
                .thenComparing(Unit::stamp);
    }
}
