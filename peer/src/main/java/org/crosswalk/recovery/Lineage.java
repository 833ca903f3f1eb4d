package org.crosswalk.recovery;

import org.crosswalk.store.Batch;

/** The versions that this disk has had. If a neighbour has seen another, this disk is an old copy. */
final class Lineage {
    private static final String RUN = Reset.KEPT + "run";
    private static final String FORGIVEN = Reset.KEPT + "forgiven";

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

    Version current() {
        return new Version(run, batch.counter(turnCounter));
    }

    /** Only for a turn that is synced, so that no power cut can take back a version that a neighbour has seen. */
    void advance() {
        batch.count(turnCounter, 1);
    }

    boolean hasHad(Version seen) {
        return seen.turn() <= batch.counter(FORGIVEN) || seen.turn() <= batch.counter(reached(seen.run()));
    }

    /** A recovery makes up for a lost version and all before it. */
    void forgive(Version seen) {
        batch.setCounter(FORGIVEN, Math.max(batch.counter(FORGIVEN), seen.turn()));
        batch.setCounter(turnCounter, Math.max(batch.counter(turnCounter), seen.turn()) + 1);
    }

    private static String reached(long run) {
        return Reset.KEPT + "turns of " + run;
    }
}
