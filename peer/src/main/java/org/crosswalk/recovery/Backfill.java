package org.crosswalk.recovery;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;

/** Takes in the log again, since reading it gives old transactions the entries of the columns that they lacked. */
final class Backfill {
    private static final int ROWS_AT_A_TIME = 500;

    private final Recovery.Parts parts;
    private final long last;
    private final Queue<Exchange.Slice> slices = new ArrayDeque<>();

    private long readUpTo;

    Backfill(Recovery.Parts parts) {
        this.parts = parts;
        last = parts.log().last();
    }

    boolean isDone() {
        return slices.isEmpty() && readUpTo >= last;
    }

    Exchange.Result next(Stamp repair) {
        List<Exchange.Slice> taken = new ArrayList<>();
        for (int rows = 0; rows < ROWS_AT_A_TIME && !isDone(); ) {
            if (slices.isEmpty()) {
                read();
            }
            taken.add(slices.remove());
            rows += taken.getLast().to() - taken.getLast().from() + 1;
        }
        return parts.exchange().commit(taken, repair);
    }

    private void read() {
        Transaction transaction = parts.log().after(readUpTo, 1).getFirst();
        int size = transaction.writes().size();
        for (int from = 0; from < Math.max(size, 1); from += ROWS_AT_A_TIME) {
            slices.add(new Exchange.Slice(transaction, from, Math.min(size, from + ROWS_AT_A_TIME)));
        }
        readUpTo = transaction.stamp().clock();
    }
}
