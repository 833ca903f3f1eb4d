package org.crosswalk.recovery;

import java.util.function.Consumer;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.log.Log;
import org.crosswalk.log.Transaction;
import org.crosswalk.store.Batch;

/** Hands the log to exchange again: what was left on this disk, and what the neighbours give back. Any order will do. */
final class Replay {
    private static final String LEFT_AFTER = "replay after";
    private static final String IS_UNDER_WAY = "replaying";
    private static final int ROWS_AT_A_TIME = 1_000;

    private final Batch batch;
    private final Log log;
    private final Exchange exchange;
    private final Depositor depositor;

    Replay(Batch batch, Log log, Exchange exchange, Depositor depositor) {
        this.batch = batch;
        this.log = log;
        this.exchange = exchange;
        this.depositor = depositor;
    }

    static void begin(Batch batch) {
        batch.setCounter(IS_UNDER_WAY, 1);
    }

    boolean isDone() {
        return batch.counter(IS_UNDER_WAY) == 0;
    }

    void next(Consumer<Exchange.Result> results) {
        int[] rows = {0};
        log.scan(batch.counter(LEFT_AFTER), page -> {
            Transaction transaction = log.read(page);
            results.accept(exchange.commit(transaction.stamp(), transaction.byRow()));
            batch.setCounter(LEFT_AFTER, page.clock());
            rows[0] += transaction.writes().size() + 1;
            return rows[0] < ROWS_AT_A_TIME;
        });
        batch.setCounter(IS_UNDER_WAY, batch.counter(LEFT_AFTER) < log.last() ? 1 : 0);
    }

    void adopt(byte[] page, Consumer<Exchange.Result> results) {
        Transaction transaction = log.adopt(page);
        if (transaction != null) {
            depositor.returned(transaction.stamp().clock());
            if (isDone() || transaction.stamp().clock() <= batch.counter(LEFT_AFTER)) {
                results.accept(exchange.commit(transaction.stamp(), transaction.byRow()));
            }
        }
    }
}
