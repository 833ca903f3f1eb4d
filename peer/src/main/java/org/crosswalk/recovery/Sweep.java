package org.crosswalk.recovery;

import java.util.List;
import java.util.function.BiPredicate;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.RowWalk;

/** Takes back the chosen derivations in all rows, the newest rows first. */
final class Sweep {
    private final Recovery.Parts parts;
    private final RowQueue queue;
    private final Instalments instalments;
    private final BiPredicate<RowId, Derivation> isChosen;

    Sweep(Recovery.Parts parts, String job, BiPredicate<RowId, Derivation> isChosen) {
        this.parts = parts;
        this.isChosen = isChosen;
        queue = new RowQueue(parts.shared(), job, RowQueue.Order.NEWEST_FIRST);
        instalments = new Instalments(parts, job);
    }

    void begin() {
        queue.begin();
    }

    boolean isDone() {
        return queue.isEmpty();
    }

    boolean hasLanded() {
        return instalments.hasLanded();
    }

    boolean isDue() {
        return !isDone() && instalments.hasRoom();
    }

    /** Does a bounded part of it, and returns the rows that this has changed. */
    List<RowId> next(long wallMs) {
        Exchange exchange = parts.exchange();
        if (queue.isListing()) {
            queue.list(RowWalk::new, row -> exchange.inventory().firstToWithdraw(row, isChosen));
            return List.of();
        }
        List<Row> rows = queue.take();
        return rows.isEmpty()
                ? List.of()
                : instalments
                        .pay(wallMs, repair -> exchange.inventory().withdraw(rows, isChosen, repair))
                        .arrivals();
    }
}
