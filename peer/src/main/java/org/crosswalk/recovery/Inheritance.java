package org.crosswalk.recovery;

import java.util.stream.IntStream;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Marks;
import org.crosswalk.store.Batch;

/** Takes back the inherited facts that nothing has derived again, once the upgrades of all peers have had their full effect. */
final class Inheritance {
    private static final String IS_KEPT = "inherits";

    private final Batch batch;
    private final Marks marks;
    private final Sweep sweep;
    private final Recovery.Parts parts;

    /** A neighbour has said that some peer waits for the upgrades. */
    private boolean isAsked;

    /** Spares each turn a look at the sweep. */
    private boolean isOver;

    Inheritance(Recovery.Parts parts) {
        this.parts = parts;
        batch = parts.shared().batch();
        marks = parts.shared().marks();
        sweep = new Sweep(parts, "disinheriting", (_, next) -> next.fact().is(Fact.INHERITED));
    }

    /** A peer that joins later has nothing to upgrade, so it is not waited for. */
    static void begin(Batch batch, Marks marks) {
        batch.setCounter(IS_KEPT, 1);
        origins(marks).forEach(origin -> batch.setCounter(awaited(origin), 1));
    }

    /** Whether this peer, or one that it has heard of, waits for the upgrades of all. */
    boolean isAwaited() {
        return isAsked || batch.counter(IS_KEPT) != 0;
    }

    /** A peer that has had nothing to upgrade, and has entered nothing, answers with the seal that an upgrade would have made. */
    void ask() {
        int self = parts.shared().policy().self();
        if (!isAsked && parts.completion().sealed(self) == 0 && parts.log().last() == 0) {
            parts.completion().hold(Resumption.repairOf(self), false);
        }
        isAsked = true;
    }

    boolean isDue() {
        if (batch.counter(IS_KEPT) != 0) {
            return origins(marks)
                    .allMatch(origin -> marks.isStable(Resumption.repairOf(origin)) || batch.hasNone(awaited(origin)));
        }
        isOver = isOver || sweep.isDone();
        return !isOver && sweep.isDue();
    }

    void work(long wallMs) {
        if (batch.counter(IS_KEPT) != 0) {
            batch.setCounter(IS_KEPT, 0);
            isOver = false;
            sweep.begin();
        } else {
            sweep.next(wallMs);
        }
    }

    private static IntStream origins(Marks marks) {
        return IntStream.range(0, marks.size()).map(marks::origin);
    }

    private static String awaited(int origin) {
        return "awaits the upgrade of " + origin;
    }
}
