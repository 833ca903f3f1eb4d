package org.crosswalk.engine;

import com.google.common.base.Suppliers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Holds;
import org.crosswalk.admission.Tables;
import org.crosswalk.completion.Completion;
import org.crosswalk.completion.Limits;
import org.crosswalk.completion.Visibility;
import org.crosswalk.exchange.Companions;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Index;
import org.crosswalk.exchange.Marks;
import org.crosswalk.exchange.Opening;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.log.Author;
import org.crosswalk.log.Log;
import org.crosswalk.log.RefusedException;
import org.crosswalk.log.Runs;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.protocol.Step;
import org.crosswalk.recovery.Recheck;
import org.crosswalk.recovery.Recovery;
import org.crosswalk.recovery.Resumption;
import org.crosswalk.request.IdMaker;
import org.crosswalk.request.Intake;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Store;
import org.crosswalk.upgrade.Upgrade;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** The parts of a peer, opened on its store. They are all opened anew when the peer starts over. */
final class Core {
    final Batch batch;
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

    private final String self;
    private final Exchange.Parts parts;
    private final Author author;
    private final IdMaker ids;
    private final List<Step> shown = new ArrayList<>();

    Core(Catalogue catalogue, byte[] networkKey, Recovery.Start start, Store store, Limits limits) {
        self = start.name();
        batch = new Batch(store);
        Plan plan = Plan.of(catalogue, self);
        Supplier<CellFlows> flows = Suppliers.memoize(() -> new CellFlows(catalogue));
        Marks marks = new Marks(catalogue.connectedWith(self));
        rows = new Rows(batch, marks);
        parts = new Exchange.Parts(
                catalogue,
                batch,
                rows,
                new Index(catalogue, self, plan, batch, rows),
                new Policy(catalogue, self),
                marks);
        exchange = new Exchange(self, parts, plan, new Names(networkKey), start.peerKey());
        holds = new Holds(catalogue, batch);
        tables = new Tables(parts, self);
        admission = new Admission(parts, tables, holds);
        completion = new Completion(self, parts, exchange, holds, admission::rowsOf, flows, limits);
        visibility = completion.visibility();
        log = new Log(parts, start.nonce());
        author = new Author(
                self,
                parts,
                tables,
                admission,
                new Runs(batch, admission, flows, self),
                new Companions(catalogue, self));
        ids = new IdMaker(self, catalogue.network().peers().keySet(), start.peerKey(), start.nonce());
        steps = new Steps(batch, catalogue, self, start.nonce());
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
            recheck.run()
                    .ifPresentOrElse(
                            outcome -> {
                                if (!outcome.changes().isEmpty()) {
                                    steps.add(outcome.transactions(), outcome.changes());
                                }
                            },
                            () -> steps.startOver(start.nonce()));
        }
        // From here on the store is not blank, so the next start does not take it for a lost disk.
        batch.commit();
    }

    /** Runs, shows, logs and sends a client's edits, unless they are refused or were committed before. */
    Outcome commit(@Nullable String id, List<Edit> edits, long wallMs) {
        Outcome earlier = Log.answerTo(id, edits, parts);
        if (earlier != null) {
            return earlier;
        }
        return switch (Intake.of(id, edits, this::visible, ids, batch)) {
            case Intake.Refused(var refusal) -> refusal;
            case Intake.Accepted request -> commit(request, log.draw(wallMs));
        };
    }

    List<Value> reserveIds(Table table, int column, int count) {
        return ids.reserve(table, column, count, this::visible, batch);
    }

    /** Shows, in one step, the transactions whose turn has come. */
    void show(long nowMs) {
        while (visibility.isDue(nowMs)) {
            Opening opening = new Opening(rows, parts.policy(), visibility);
            visibility.decide(nowMs).forEach((carrier, pending) -> pending.forEach(row -> opening.open(row, carrier)));
            admit(opening);
        }
    }

    /** Shows what a recovery has brought back to these rows. */
    void show(List<Row> recovered) {
        admit(open(recovered));
    }

    /** The steps since the last call. */
    List<Step> takeSteps() {
        List<Step> taken = List.copyOf(shown);
        shown.clear();
        return taken;
    }

    private Outcome commit(Intake.Accepted request, Stamp stamp) {
        record Run(Exchange.Result exchanged, Admission.Result admitted) {}
        List<Run> runs = new ArrayList<>(1);
        Transaction transaction;
        try {
            transaction = author.apply(request.edits(), stamp, own -> {
                Exchange.Result exchanged = exchange.commit(own, stamp);
                Opening opening = new Opening(rows, parts.policy(), visibility);
                exchanged.arrivals().forEach(row -> opening.open(row, stamp));
                runs.add(new Run(exchanged, admission.admit(opening.opened())));
                return runs.getLast().admitted();
            });
        } catch (RefusedException e) {
            return e.outcome();
        }
        Outcome outcome = log.append(stamp, request, Log.encode(transaction, request.memo(), parts.catalogue()));
        completion.commit(stamp, runs.getLast().exchanged());
        addStep(runs.getLast().admitted());
        return outcome;
    }

    private Opening open(List<Row> recovered) {
        Opening opening = new Opening(rows, parts.policy(), visibility);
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

    private @Nullable List<Value> visible(Table table, List<Value> key) {
        return tables.get(RowId.of(parts.catalogue().relation(self, table.name()), key));
    }
}
