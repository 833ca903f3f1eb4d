package org.crosswalk.engine;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Supplier;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Holds;
import org.crosswalk.admission.Tables;
import org.crosswalk.completion.Completion;
import org.crosswalk.completion.Limits;
import org.crosswalk.completion.Visibility;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Marks;
import org.crosswalk.exchange.Opening;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.log.Log;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.protocol.Step;
import org.crosswalk.recovery.Recheck;
import org.crosswalk.recovery.Recovery;
import org.crosswalk.recovery.Reset;
import org.crosswalk.recovery.Resumption;
import org.crosswalk.request.IdBlocks;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Store;
import org.crosswalk.store.Trunk;
import org.crosswalk.upgrade.Upgrade;
import org.jspecify.annotations.Nullable;

/** The parts of a peer, opened on its store. They are all opened anew when the peer starts over. */
final class Core {
    final Trunk trunk;
    final Batch batch;
    final Workspace.Setup setup;
    final Workspace workspace;
    final Rows rows;
    final Exchange exchange;
    final Holds holds;
    final Completion completion;
    final Visibility visibility;
    final Tables tables;
    final Admission admission;
    final Log log;
    final Steps steps;
    final Recovery recovery;

    /** Transactions that must show together, and weigh more than this, are admitted in pieces. */
    private final long mostAtOnce;

    /** One that weighs more is not even admitted as a job. */
    final long mostInAJob;

    private final PiecewiseStep piecewise;
    private final List<Step> shown = new ArrayList<>();

    Core(Catalogue catalogue, Identity identity, Recovery.Start start, Store store, Limits limits) {
        String self = start.name();
        trunk = new Trunk(store);
        batch = new Batch(trunk);
        Plan plan = Plan.of(catalogue, self);
        Supplier<CellFlows> flows = Suppliers.memoize(() -> new CellFlows(catalogue));
        IdBlocks ids = new IdBlocks(
                identity.idRange(), self, catalogue.network().peers().keySet(), Reset.isRestored(batch), start.nonce());
        setup = new Workspace.Setup(catalogue, plan, flows, new Names(identity.networkKey()), ids, start, limits);
        workspace = new Workspace(setup, batch, new Marks(catalogue.connectedWith(self)), start.nonce());
        Exchange.Parts parts = workspace.parts;
        rows = parts.rows();
        exchange = workspace.exchange;
        holds = workspace.holds;
        tables = workspace.tables;
        admission = workspace.admission;
        log = new Log(parts, ids, start.nonce());
        completion = new Completion(self, parts, exchange, log, holds, admission::rowsOf, flows, limits);
        visibility = completion.visibility();
        steps = new Steps(batch, catalogue, self, start.nonce());
        mostAtOnce = limits.weightAtOnce();
        mostInAJob = 128L * limits.largeRows();
        piecewise = new PiecewiseStep(workspace, visibility, steps, limits.largeRows(), this::saveAll);
        Recovery.Parts all = new Recovery.Parts(parts, plan, exchange, completion, log, admission);
        recovery = new Recovery(start, all);
        completion.open();
        if (Upgrade.isUnderWay(batch)) {
            if (!recovery.isRecovering()) {
                new Resumption(all)
                        .run(recovered -> admission.admit(open(recovered).opened()));
                steps.startOver(start.nonce());
            }
            Upgrade.finish(batch);
        }
        Recheck recheck = new Recheck(all);
        if (recheck.isOwed()) {
            // What it changes in the middle of another step can be no step of its own.
            recheck.run()
                    .filter(_ -> !piecewise.isUnderWay())
                    .ifPresentOrElse(
                            outcome -> {
                                if (!outcome.changes().isEmpty()) {
                                    steps.add(outcome.transactions(), outcome.changes());
                                }
                            },
                            () -> steps.startOver(start.nonce()));
        }
        if (piecewise.isUnderWay()) {
            var _ = piecewise.finish();
            saveAll();
        }
        // From here on the store is not blank, so the next start does not take it for a lost disk.
        batch.commit();
    }

    /** Runs, shows, logs and sends a client's edits, unless they are refused or were committed before. */
    Outcome commit(@Nullable String id, List<Edit> edits, long wallMs) {
        return conclude(workspace.apply(id, edits, () -> log.draw(wallMs), visibility));
    }

    /** Logs and sends a transaction that has run. */
    Outcome conclude(Workspace.Attempt attempt) {
        return switch (attempt) {
            case Workspace.Answered(var outcome) -> outcome;
            case Workspace.Applied own -> {
                Outcome outcome = log.append(own.stamp(), own.request(), own.page());
                completion.commit(own.stamp(), own.exchanged());
                addStep(own.admitted());
                yield outcome;
            }
        };
    }

    /** Whether corrections may lack what keeps them at home. A peer that recovers has yet to read its log. */
    boolean hasToRecall() {
        return !recovery.isRecovering() && workspace.lateRecollections.isOwed();
    }

    /** Logs and sends some of that, in transactions that no client has asked for. */
    void recall(long nowMs, long wallMs) {
        // Like an edit, it takes what is stable for granted.
        show(nowMs);
        for (List<Transaction.Write> writes : workspace.lateRecollections.work()) {
            Transaction own = new Transaction(log.draw(wallMs), writes);
            Exchange.Result exchanged = exchange.commit(own, own.stamp());
            Opening opening = workspace.opening(visibility);
            exchanged.arrivals().forEach(row -> opening.open(row, own.stamp()));
            Admission.Result admitted = admission.admit(opening.opened());
            log.append(own);
            completion.commit(own.stamp(), exchanged);
            addStep(admitted);
        }
    }

    /** Writes all changes so far to the store. */
    void save() {
        rows.save();
        batch.commit();
    }

    /** Shows, in one step, the transactions whose turn has come. */
    void show(long nowMs) {
        while (visibility.isDue(nowMs)) {
            Map<Stamp, Set<RowId>> decided = rows.onlyReading(() -> visibility.decide(nowMs));
            completion.showings().add(decided.keySet());
            if (recovery.isAboutToShowAllRows()) {
                continue;
            }
            if (weighsOver(mostAtOnce, decided.values())) {
                piecewise.begin(decided);
                decided.clear();
                piecewise.finish().ifPresent(shown::add);
            } else {
                Opening opening = workspace.opening(visibility);
                decided.forEach((carrier, pending) -> pending.forEach(row -> opening.open(row, carrier)));
                admit(opening);
            }
        }
        liftPostponed();
    }

    /** The same as {@link #save}, with what completion has only in memory. Nobody may keep a row across this. */
    private void saveAll() {
        completion.save();
        rows.trim();
        batch.commit();
    }

    /** Lifts the holds that were too many for the step in which their parent came, in steps of their own. */
    private void liftPostponed() {
        while (admission.hasPostponed()) {
            saveAll();
            addStep(admission.retryPostponed((_, _) -> {}));
        }
    }

    private boolean weighsOver(long most, Collection<Set<RowId>> some) {
        long weight = some.stream().mapToLong(Set::size).sum();
        for (Iterator<RowId> ids = Iterables.concat(some).iterator(); weight <= most && ids.hasNext(); ) {
            RowId id = ids.next();
            weight += id.kind() == RowId.Kind.HOLDER ? 0 : rows.get(id).weight() - 1;
        }
        return weight > most;
    }

    /** Shows what a recovery has brought back to these rows. */
    void show(List<Row> recovered) {
        admit(open(recovered));
        liftPostponed();
    }

    /** The steps since the last call. */
    List<Step> takeSteps() {
        List<Step> taken = List.copyOf(shown);
        shown.clear();
        return taken;
    }

    private Opening open(List<Row> recovered) {
        Opening opening = workspace.opening(visibility);
        recovered.forEach(row -> opening.open(row.id(), Stamp.FIRST));
        return opening;
    }

    private void admit(Opening opening) {
        if (!opening.opened().isEmpty()) {
            addStep(admission.admit(opening.opened()));
        }
    }

    void addStep(Admission.Result admitted) {
        if (!admitted.changes().isEmpty()) {
            shown.add(steps.add(admitted.transactions(), admitted.changes()));
        }
    }
}
