package org.crosswalk.exchange;

/** What one piece of work has done to a row. Columns are bits, and those past the word's end share the last. */
final class Change {
    /** Something that the row holds for a parent. */
    static final long HELD = Long.MIN_VALUE;

    /** Something that no rule reads, but placements and the like do. */
    static final long OWN_STEPS = 1L << (Long.SIZE - 2);

    static final long ALL = -1;

    final Row row;

    /** What the steps at this peer have yet to read again. */
    long forLocal;

    /** What they are reading now. */
    long inRound;

    /** What the rules for neighbours have to read again. */
    long forRemote;

    /** From which transaction on that can have an effect. */
    Stamp since = Stamp.LAST;

    /** The picker has seen the ends that had come by this count. */
    long settledAt;

    boolean isUnsettled;

    /** Whether its matches may be left to a {@link FanOut}, and whether some are. */
    boolean mayWait;

    boolean isCutOff;

    boolean hasRevisableEnd;

    /** Whether the reader has something new. */
    boolean hasArrivals;

    Change(Row row, long startedAt) {
        this.row = row;
        settledAt = startedAt;
    }

    /** Of two rows in a match, the one that finds it: one that cannot wait, or else the one that reaches further back. */
    int compareAsFinder(Change other) {
        return mayWait != other.mayWait ? Boolean.compare(mayWait, other.mayWait) : since.compareTo(other.since);
    }

    static long bit(int column) {
        return 1L << Math.min(column + 1, Long.SIZE - 3);
    }
}
