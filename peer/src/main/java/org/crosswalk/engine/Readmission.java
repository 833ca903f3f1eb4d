package org.crosswalk.engine;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.Defaults;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Inventories;
import org.crosswalk.exchange.Shelf;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.log.Transaction;
import org.crosswalk.plan.Relation;
import org.crosswalk.protocol.Step;
import org.crosswalk.recovery.Chores;
import org.crosswalk.recovery.Chores.Chore;

/**
 * Decides again what the tables show, after one of them has changed. No read may see a half-way state, so it is done while the peer
 * opens. What has arrived stays as it is, and so does what is on its way.
 */
record Readmission(Core core, Exchange.Parts parts, String self) {
    private static final int TRANSACTIONS_AT_A_TIME = 100;

    /** More would not fit in a reader's memory, so readers must then copy the tables anew. */
    private static final int MOST_CHANGES = 100_000;

    void run(long nonce) {
        Chores chores = new Chores(core.batch);
        if (!chores.has(Chore.READMIT)) {
            return;
        }
        List<Relation> tables = parts.catalogue().parentsFirst(self);
        Shelf shelf = new Shelf(parts, tables, core.steps.last());
        shelf.recover();
        giveDefaults(tables.stream().filter(chores::needsDefaults).toList());
        tables.forEach(chores::gaveDefaults);

        shelf.takeAll();
        core.admission.startOver();
        shelf.putBack(rows -> core.admission.admit(rows, List.of()));
        publishChanges(shelf, nonce);
        chores.remove(Chore.READMIT);
        shelf.clear();
    }

    private void giveDefaults(List<Relation> tables) {
        if (tables.isEmpty()) {
            return;
        }
        Defaults defaults = core.exchange.refit().defaults();
        Inventories inventories = core.exchange.refit().inventories();
        inventories.open(Inventories.LOG, tables.stream().map(Relation::id).toList());
        for (List<Transaction> some = core.log.after(0, TRANSACTIONS_AT_A_TIME);
                !some.isEmpty();
                some = core.log.after(some.getLast().stamp().clock(), TRANSACTIONS_AT_A_TIME)) {
            some.forEach(transaction -> follow(defaults.ofLogged(transaction.byRow())));
            core.rows.save();
            core.batch.commit();
        }
        inventories.end(Inventories.LOG, Stamp.FIRST);
        tables.forEach(table -> defaults.ofDerived(table, this::follow));
    }

    private void follow(Exchange.Result result) {
        Stamp repair = Stamp.sealedRepair(parts.policy().self());
        core.completion.spread(repair, result.outgoing());
        core.gatekeeper.commit(repair, result.arrivals());
        core.gatekeeper.gates().openOwn(repair, result.arrivals());
    }

    private void publishChanges(Shelf shelf, long nonce) {
        List<Step.Change> changes = new ArrayList<>();
        shelf.forEachChange((row, values) ->
                changes.add(new Step.Change(core.tables.relation(row).table(), row.key(), values))
                        && changes.size() <= MOST_CHANGES);
        if (changes.size() > MOST_CHANGES) {
            core.steps.startOver(nonce);
        } else if (!changes.isEmpty()) {
            core.steps.add(new Showing(Set.of(), changes, Set.of(), Set.of()));
        }
    }
}
