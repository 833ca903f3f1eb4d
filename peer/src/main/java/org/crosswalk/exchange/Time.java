package org.crosswalk.exchange;

/** Virtual time: one phase of one transaction, in the run that takes transactions one at a time in stamp order. */
public record Time(Stamp stamp, int phase) implements Comparable<Time> {
    static final Time ALWAYS = new Time(Stamp.FIRST, 0);
    static final Time NEVER = new Time(Stamp.LAST, 0);

    static Time of(Stamp transaction) {
        return new Time(transaction, 0);
    }

    Time next() {
        return new Time(stamp, phase + 1);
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
