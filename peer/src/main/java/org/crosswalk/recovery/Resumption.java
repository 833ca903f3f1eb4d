package org.crosswalk.recovery;

import java.util.List;
import java.util.function.Consumer;
import org.crosswalk.completion.Completion;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Marks;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowWalk;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.log.Log;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;
import org.crosswalk.upgrade.Upgrade;

/**
 * Makes a peer's rows again after an {@link Upgrade}, and waits for no neighbour. It runs the log, queues all that follows from that
 * for the neighbours, and meanwhile shows what it has inherited.
 */
public final class Resumption {
    private static final int ROWS_AT_A_TIME = 1_000;

    private final Exchange.Parts shared;
    private final Exchange exchange;
    private final Completion completion;
    private final Log log;
    private final Batch batch;
    private final int self;
    private int unsaved;

    public Resumption(Recovery.Parts parts) {
        shared = parts.shared();
        exchange = parts.exchange();
        completion = parts.completion();
        log = parts.log();
        batch = shared.batch();
        self = shared.policy().self();
    }

    /** Commits as it goes. It has to be done before the first turn, since a restart begins it again on an empty store. */
    public void run(Consumer<List<Row>> reader) {
        // The log travels as one repair, so no row needs any of its transactions.
        Marks marks = shared.marks();
        marks.advance(marks.indexOf(self), log.last());
        exchange.setMuted(true);
        Chunks.forEach(batch, Space.LOG.key(), (key, page) -> {
            Transaction transaction = log.read(new Log.Page(Decoder.ofKey(key).fixed64(), page));
            exchange.commit(transaction, Stamp.sealedRepair(self));
            changed(transaction.writes().size());
        });
        Upgrade.forEachInherited(batch, shared.catalogue(), self, (sender, delivery) -> {
            exchange.receive(Stamp.sealedRepair(sender), sender, 0, List.of(delivery));
            changed(1);
        });
        exchange.setMuted(false);
        send();
        forEachPage(reader);
        marks.advance(marks.indexOf(self), 0);
        Inheritance.begin(batch, marks);
        // The neighbours keep the log in its earlier format.
        Depositor.distrustAll(batch);
        completion.save();
    }

    /** The repair of an origin's upgrade. It is before all of that one's transactions, so every peer can name it. */
    static Stamp repairOf(int origin) {
        return Stamp.sealedRepair(origin).nextRepair();
    }

    private void send() {
        Stamp repair = repairOf(self);
        completion.hold(repair, true);
        forEachPage(rows ->
                completion.spread(repair, 1, exchange.inventory().give(rows, peer -> peer != self, repair)));
        completion.hold(repair, false);
        // Its seal is that of the whole log.
        completion.hold(new Stamp(log.last(), self).max(repair), false);
    }

    private void forEachPage(Consumer<List<Row>> action) {
        for (RowWalk walk = new RowWalk(shared); !walk.isDone(); ) {
            List<Row> rows = walk.next();
            action.accept(rows);
            changed(rows.size());
        }
        changed(ROWS_AT_A_TIME);
    }

    private void changed(int rows) {
        unsaved += rows;
        if (unsaved >= ROWS_AT_A_TIME) {
            unsaved = 0;
            shared.rows().trim();
            batch.commit();
        }
    }
}
