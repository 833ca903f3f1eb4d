package org.crosswalk.completion;

/**
 * Sizes that decide how work is cut up, and never what comes of it. The simulator makes them tiny, so that a few edits take
 * the paths that a large load takes.
 *
 * @param unsealedDeliveries how much of its own transactions an origin has under way
 * @param untakenBytes how much is sent on a link before the neighbour has taken it in
 * @param fewClaims with no more open claims than this, everybody is told, and need not rely on one route for the news
 * @param accessesPerTask how many keys a transaction or a message may read and write within a turn
 */
public record Limits(
        int deliveriesPerMessage,
        int deliveriesPerTurn,
        int unsealedDeliveries,
        int untakenBytes,
        int fewClaims,
        int accessesPerTask) {
    public static final Limits USUAL = new Limits(200, 600, 2_000, 256 * 1024, 64, 30_000);
}
