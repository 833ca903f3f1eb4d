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

    /** Spares each turn a look at the sweep. */
    private boolean isOver;

    Inheritance(Recovery.Parts parts) {
        batch = parts.shared().batch();
        marks = parts.shared().marks();
        sweep = new Sweep(parts, "disinheriting", (_, next) -> next.fact().is(Fact.INHERITED));
    }

    /** A peer that joins later has nothing to upgrade, so it is not waited for. */
    static void begin(Batch batch, Marks marks) {
        batch.setCounter(IS_KEPT, 1);
        origins(marks).forEach(origin -> batch.setCounter(awaited(origin), 1));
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
