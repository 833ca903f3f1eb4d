package org.crosswalk.completion;

/**
 * Sizes that decide how work is cut up, and never what comes of it. The simulator makes them tiny, so that a few edits take
 * the paths that a large load takes.
 *
 * @param unsealedRows how much of its own transactions an origin has under way
 * @param untakenBytes how much is sent on a link before the neighbour has taken it in
 * @param fewClaims with no more open claims than this, everybody is told, and need not rely on one route for the news
 * @param rowsPerSlice how much of a large piece of work is done in one turn
 * @param largeRows a transaction with so many edits, or so many rows at a receiver, is committed or admitted in slices
 */
public record Limits(
        int rowsPerMessage, int unsealedRows, int untakenBytes, int fewClaims, int rowsPerSlice, int largeRows) {
    public static final Limits USUAL = new Limits(200, 4_000, 256 * 1024, 64);

    /** How much one admission takes, unless it is a job. */
    public long weightAtOnce() {
        return 5L * unsealedRows;
    }

    /** How many held rows one step takes up when their parent comes. Readers notice this one, so it is never tiny. */
    public long rowsLifted() {
        return Math.max(500, weightAtOnce());
    }

    /** How much of the board is kept in the heap. */
    long boardBytes() {
        return 96L * untakenBytes;
    }

    /** How much of a decision in vain earns a millisecond of rest. See {@link Polling}. */
    int decidedPerMs() {
        return Math.max(1, rowsPerMessage / 8);
    }

    /** With large work cut up as usual. */
    public Limits(int rowsPerMessage, int unsealedRows, int untakenBytes, int fewClaims) {
        this(rowsPerMessage, unsealedRows, untakenBytes, fewClaims, 256, 2_000);
    }
}
