package org.crosswalk.completion;

/**
 * Sizes that decide how work is cut up, and never what comes of it. The simulator makes them tiny, so that a few edits take
 * the paths that a large load takes.
 *
 * @param unsealedRows how much of its own transactions an origin has under way
 * @param untakenBytes how much is sent on a link before the neighbour has taken it in
 * @param fewClaims with no more open claims than this, everybody is told, and need not rely on one route for the news
 */
public record Limits(int rowsPerMessage, int unsealedRows, int untakenBytes, int fewClaims) {
    public static final Limits USUAL = new Limits(200, 4_000, 256 * 1024, 64);
}
