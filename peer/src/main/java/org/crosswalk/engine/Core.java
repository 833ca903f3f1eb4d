package org.crosswalk.engine;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Holds;
import org.crosswalk.admission.Tables;
import org.crosswalk.completion.Completion;
import org.crosswalk.completion.Gatekeeper;
import org.crosswalk.completion.Limits;
import org.crosswalk.completion.Waiting;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.Rows;
import org.crosswalk.exchange.Seals;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.log.Log;
import org.crosswalk.log.Rehearsal;
import org.crosswalk.log.Transaction;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.protocol.Step;
import org.crosswalk.recovery.Recovery;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Store;
import org.jspecify.annotations.Nullable;

/** The parts of a peer, opened on its store. They are all opened anew when the peer starts over. */
final class Core {
    final Batch batch;
    final Rows rows;
    final Exchange exchange;
    final Holds holds;
    final Gatekeeper gatekeeper;
    final Completion completion;
    final Tables tables;
    final Admission admission;
    final Log log;
    final Steps steps;
    final Recovery recovery;

    Core(Catalogue catalogue, byte[] networkKey, Recovery.Start start, Store store, Limits limits) {
        String self = start.name();
        batch = new Batch(store);
        Policy policy = new Policy(catalogue, self);
        Seals seals = new Seals();
        rows = new Rows(batch, seals, policy.self());
        Exchange.Parts parts = new Exchange.Parts(catalogue, batch, rows, policy, seals);
        exchange = new Exchange(self, parts, Plan.of(catalogue, self), new Names(networkKey), start.nonce());
        holds = new Holds(catalogue, batch);
        Waiting waiting = new Waiting(batch, holds);
        tables = new Tables(catalogue, self, batch, rows);
        admission = new Admission(parts, tables, holds, waiting::has);
        gatekeeper = new Gatekeeper(self, parts, exchange.sightings(), waiting, admission.screening());
        completion = new Completion(self, parts, exchange, gatekeeper, limits);
        log = new Log(self, parts, tables, admission, start.nonce());
        steps = new Steps(batch, catalogue, self, start.nonce());
        recovery = new Recovery(start, new Recovery.Parts(parts, exchange, completion, gatekeeper, log));
        // From here on the store is not blank, so the next start does not take it for a lost disk.
        batch.commit();
    }

    /** Admits an own transaction. Only if it is then published does it become a step, and go on its way. */
    Rehearsal.Run rehearse(Transaction own, List<Step> shown) {
        Exchange.Result result = exchange.commit(own.stamp(), own.byRow());
        Gatekeeper.Opening opening = gatekeeper.openOwn(own.stamp(), result.arrivals());
        Admission.Result admitted = admission.admit(opening.rows(), opening.released());
        return new Rehearsal.Run(admitted.lifted(), admitted.newlyHeld(), () -> {
            completion.commit(own.stamp(), result.outgoing());
            gatekeeper.commit(own.stamp(), result.arrivals());
            addStep(admitted, opening, shown);
        });
    }

    void show(Gatekeeper.@Nullable Opening opening, List<Step> shown) {
        if (opening != null && (!opening.rows().isEmpty() || !opening.released().isEmpty())) {
            addStep(admission.admit(opening.rows(), opening.released()), opening, shown);
        }
    }

    private void addStep(Admission.Result result, Gatekeeper.Opening opening, List<Step> shown) {
        if (!result.changes().isEmpty()) {
            nameWhatWasRepaired(result, opening);
            shown.add(steps.add(result));
            gatekeeper.changed(result.rows());
        }
    }

    /** A repair is no transaction. In its place a step names those that made the rows which it changes. */
    private void nameWhatWasRepaired(Admission.Result result, Gatekeeper.Opening opening) {
        if (result.transactions().removeIf(Stamp::isRepair)) {
            Set<List<Object>> changed = new HashSet<>();
            result.changes()
                    .forEach(change -> changed.add(List.of(change.table().name(), change.key())));
            opening.rows().forEach((row, opened) -> {
                if (changed.contains(List.of(tables.relation(row).table().name(), row.key()))) {
                    opened.named().stream().filter(stamp -> !stamp.isRepair()).forEach(result.transactions()::add);
                }
            });
        }
    }
}
