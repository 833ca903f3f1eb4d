package org.crosswalk.core.storage;

/**
 * Sizes that decide how work is cut up, and never what comes of it. The lab makes them tiny, so that a few edits take the paths that a
 * large load takes.
 *
 * @param unsealedRows how much of its own transactions an origin has under way
 * @param untakenBytes how much is sent on a link before the neighbour has taken it in
 * @param rowsPerSlice how much of a large piece of work is done in one turn
 * @param cachedRows how many rows are kept in memory between turns
 * @param eventsPerSegment how many of a row's older events are archived together
 */
public record Limits(int unsealedRows, int untakenBytes, int rowsPerSlice, int cachedRows, int eventsPerSegment) {
    public static final Limits USUAL = new Limits(4_000, 256 * 1024, 256);

    /** With a cache as small as the window, and segments that shrink with the slices. */
    public Limits(int unsealedRows, int untakenBytes, int rowsPerSlice) {
        this(unsealedRows, untakenBytes, rowsPerSlice, unsealedRows, Math.clamp(rowsPerSlice, 1, 8));
    }

    /** An own transaction that changes so many rows is committed over several turns. */
    public int rowsOfLargeCommit() {
        return Math.max(2, rowsPerSlice * Math.min(rowsPerSlice, 8));
    }

    /** The step of a wave that has brought so many rows is prepared while the rest arrives. */
    public int rowsOfLargeWave() {
        return rowsOfLargeCommit() * Math.min(rowsPerSlice, 4);
    }

    /** A step of so many rows goes through the heap a page at a time, even if it must be made in one turn. */
    public int rowsOfLargeStep() {
        return rowsOfLargeWave() * Math.min(rowsPerSlice, 4);
    }

    /** So many rows that only mention a placeholder are kept out of the trial of a step that binds it. */
    public int rowsOfRebinding() {
        return equals(USUAL) ? 512 : 2;
    }

    /** So many of those get their new values in one turn. */
    public int rowsOfRebindingAtOnce() {
        return equals(USUAL) ? 4_096 : 2;
    }

    /** A step that is made in pages has no former rows to list for the operator, and a larger one must be made so. */
    public int rowsOfListedStep() {
        return rowsPerSlice < USUAL.rowsPerSlice ? 1_000 : 100_000;
    }

    /** The trial of a step lets go of its rows whenever they have so many bytes. Reading them again is dear, so it uses the heap that there is. */
    public long bytesOfTrial() {
        return rowsPerSlice < USUAL.rowsPerSlice
                ? 256L * rowsOfLargeStep()
                : Runtime.getRuntime().maxMemory() / 10;
    }
}
