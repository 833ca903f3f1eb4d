package org.crosswalk.recovery;

import java.util.List;
import java.util.function.Consumer;
import org.crosswalk.completion.Completion;
import org.crosswalk.completion.Link;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowWalk;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.log.Log;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;
import org.crosswalk.upgrade.Upgrade;

/**
 * Makes a peer's rows again after an {@link Upgrade}, and waits for no neighbour. It runs the log on the facts that the peer has
 * inherited, and queues for each neighbour an inventory, which takes the place of what that one has inherited from here.
 */
public final class Resumption {
    /** What is inherited counts as being of the one before. */
    private static final int INVENTORY = 1;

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
        completion.takeAsStable(new Stamp(log.last(), self));
        exchange.setMuted(true);
        Chunks.forEach(batch, Space.LOG.key(), (key, page) -> {
            var transaction = log.read(new Log.Page(Decoder.ofKey(key).fixed64(), page));
            exchange.commit(transaction, Stamp.sealedRepair(self));
            changed(transaction.writes().size());
        });
        Upgrade.forEachInherited(batch, shared.catalogue(), self, (sender, delivery) -> {
            exchange.receive(Stamp.sealedRepair(sender), sender, INVENTORY - 1, List.of(delivery));
            changed(1);
        });
        exchange.setMuted(false);
        giveInventory();
        forEachPage(reader);
        // The neighbours keep the log in its earlier format.
        Depositor.distrustAll(batch);
        completion.save();
    }

    /** One repair gives and sweeps, so a neighbour's tables change in one step, if at all. */
    private void giveInventory() {
        Stamp repair = new Stamp(log.clock() + 1, self).nextRepair();
        log.observe(repair.clock());
        List<Link> links = shared
                .catalogue()
                .network()
                .neighbours(shared.catalogue().peer(self))
                .stream()
                .map(completion::link)
                .toList();
        links.forEach(link -> link.setInventory(INVENTORY));
        completion.hold(repair, true);
        forEachPage(rows ->
                completion.spread(repair, 1, exchange.inventory().give(rows, peer -> peer != self, repair)));
        links.forEach(link -> completion.post(link, repair, Errands.sweep(INVENTORY)));
        completion.hold(repair, false);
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
