package org.crosswalk.recovery;

import org.crosswalk.store.Batch;

/**
 * The versions that this disk has had. If a neighbour has seen another, this disk is an old copy.
 *
 * <p>Each recovery begins a life, whose number is beyond all that the earlier ones have counted. It comes from this peer's own time of
 * day. Should that be behind, a neighbour has seen a later life, and the peer starts over beyond that one.
 */
final class Lineage {
    private static final String RUN = Reset.KEPT + "run";
    private static final String LIFE = Reset.KEPT + "life";
    private static final String NEXT_LIFE = Reset.KEPT + "next life at least";

    private static final long COUNTS_PER_MS = 1_024_000;
    /** More than any life counts. */
    private static final long COUNTS_PER_LIFE = 1L << 40;
    /** In the year 2200, which leaves room for a million lives before the counts overflow. */
    private static final long LATEST_MS = 7_260_000_000_000L;

    private final Batch batch;
    private final long run;
    private final String turnCounter;

    Lineage(Batch batch, long run) {
        this.batch = batch;
        this.run = run;
        turnCounter = reached(run);
        batch.setCounter(turnCounter, batch.counter(reached(batch.counter(RUN))) + 1);
        batch.setCounter(RUN, run);
    }

    static boolean isBlank(Batch batch) {
        return batch.counter(reached(batch.counter(RUN))) == 0;
    }

    /** Makes the number of the next life greater than this. */
    static void outlive(Batch batch, long count) {
        batch.setCounter(NEXT_LIFE, Math.max(batch.counter(NEXT_LIFE), count + 1));
    }

    /** Returns the number of the new life. */
    long beginLife(long wallMs) {
        outlive(batch, batch.counter(LIFE));
        batch.setCounter(LIFE, Math.max(batch.counter(NEXT_LIFE), countsAt(wallMs)));
        return batch.counter(LIFE);
    }

    Version current() {
        return new Version(batch.counter(LIFE), run, batch.counter(turnCounter));
    }

    /** The version that the latest start has reached. */
    static Version stored(Batch batch) {
        long run = batch.counter(RUN);
        return new Version(batch.counter(LIFE), run, batch.counter(reached(run)));
    }

    /** Only for a turn that is synced, so that no power cut can take back a version that a neighbour has seen. */
    void advance() {
        batch.count(turnCounter, 1);
    }

    /** A recovery makes up for all versions of earlier lives. */
    static boolean hasHad(Batch batch, Version seen) {
        long life = batch.counter(LIFE);
        return seen.life() < life || (seen.life() == life && seen.turn() <= batch.counter(reached(seen.run())));
    }

    /** To be called before the peer starts over for a version that it has not had. */
    void outlive(Version seen, long wallMs) {
        if (seen.life() >= countsAt(wallMs)) {
            outlive(batch, seen.life() + COUNTS_PER_LIFE);
        }
    }

    private static long countsAt(long wallMs) {
        return Math.clamp(wallMs, 1, LATEST_MS) * COUNTS_PER_MS;
    }

    private static String reached(long run) {
        return Reset.KEPT + "turns of " + run;
    }
}
