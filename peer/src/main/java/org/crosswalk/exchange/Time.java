package org.crosswalk.exchange;

/** Virtual time: one phase of one transaction, in the run that takes transactions one at a time in stamp order. */
public record Time(Stamp stamp, int phase) implements Comparable<Time> {
    static final Time FIRST = new Time(Stamp.FIRST, 0);
    static final Time NEVER = new Time(Stamp.LAST, 0);

    /** The high bits of a phase number its round. Unused phases cost nothing, so a round has far more than any chase needs. */
    private static final int ROUND_BITS = 20;

    /** The phase after. What has always been so, or will never be, has no such thing. */
    Time next() {
        return equals(NEVER) || equals(FIRST) ? this : new Time(stamp, phase + 1);
    }

    int round() {
        return phase >> ROUND_BITS;
    }

    int phaseInRound() {
        return phase & (1 << ROUND_BITS) - 1;
    }

    static Time of(Stamp stamp, int round, int phaseInRound) {
        return new Time(stamp, round << ROUND_BITS | phaseInRound);
    }

    /** The first phase of the next round. */
    Time nextRound() {
        return equals(NEVER) || equals(FIRST) ? this : new Time(stamp, (round() + 1) << ROUND_BITS);
    }

    boolean isBefore(Time other) {
        return compareTo(other) < 0;
    }

    Time min(Time other) {
        return other.isBefore(this) ? other : this;
    }

    Time max(Time other) {
        return isBefore(other) ? other : this;
    }

    @Override
    public int compareTo(Time other) {
        int order = stamp.compareTo(other.stamp);
        return order != 0 ? order : Integer.compare(phase, other.phase);
    }

    // The generated methods go through method handles, which only the optimising compiler sees through.
    @Override
    public boolean equals(Object other) {
        return other instanceof Time time && phase == time.phase && stamp.equals(time.stamp);
    }

    @Override
    public int hashCode() {
        return stamp.hashCode() + phase;
    }
}
