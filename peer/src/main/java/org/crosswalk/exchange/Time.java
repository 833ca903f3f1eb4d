package org.crosswalk.exchange;

/** Virtual time: one phase of one transaction, in the run that takes transactions one at a time in stamp order. */
public final class Time implements Comparable<Time> {
    static final Time ALWAYS = new Time(Stamp.FIRST, 0);
    static final Time NEVER = new Time(Stamp.LAST, 0);

    private final Stamp stamp;

    // Nothing is compared more often than times, so a comparison follows no pointer. The rest orders by origin, then by
    // phase.
    private final long clock;
    private final long rest;

    public Time(Stamp stamp, int phase) {
        this.stamp = stamp;
        clock = stamp.clock();
        rest = ((long) (stamp.origin() ^ Integer.MIN_VALUE) << Integer.SIZE)
                | Integer.toUnsignedLong(phase ^ Integer.MIN_VALUE);
    }

    public Stamp stamp() {
        return stamp;
    }

    public int phase() {
        return (int) rest ^ Integer.MIN_VALUE;
    }

    static Time of(Stamp transaction) {
        return new Time(transaction, 0);
    }

    /** An erasure runs before the rest of its transaction, so it goes wherever its row had gone. */
    static Time ofEntry(Fact fact) {
        return new Time(fact.source(), fact.is(Fact.ERASURE) && !fact.is(Fact.RECALLED) ? -1 : 0);
    }

    Time next() {
        return new Time(stamp, phase() + 1);
    }

    boolean isBefore(Time other) {
        return clock < other.clock || (clock == other.clock && rest < other.rest);
    }

    Time min(Time other) {
        return other.isBefore(this) ? other : this;
    }

    Time max(Time other) {
        return isBefore(other) ? other : this;
    }

    @Override
    public int compareTo(Time other) {
        return clock != other.clock ? Long.compare(clock, other.clock) : Long.compare(rest, other.rest);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Time time && clock == time.clock && rest == time.rest;
    }

    @Override
    public int hashCode() {
        return stamp.hashCode() + phase();
    }

    @Override
    public String toString() {
        return stamp + "/" + phase();
    }
}
