package org.crosswalk.core.storage;

/**
 * Sizes that decide how work is cut up, and never what comes of it. The lab makes them tiny, so that a few edits take the paths that a
 * large load takes.
 *
 * @param unsealedRows how much of its own transactions an origin has under way
 * @param untakenBytes how much is sent on a link before the neighbour has taken it in
 * @param rowsPerSlice how much of a large piece of work is done in one turn
 */
public record Limits(int unsealedRows, int untakenBytes, int rowsPerSlice) {
    public static final Limits USUAL = new Limits(4_000, 256 * 1024, 256);
}
