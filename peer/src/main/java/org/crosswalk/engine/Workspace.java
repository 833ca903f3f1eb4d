package org.crosswalk.engine;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Holds;
import org.crosswalk.admission.Tables;
import org.crosswalk.completion.Limits;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Index;
import org.crosswalk.exchange.Marks;
import org.crosswalk.exchange.Opening;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.log.Author;
import org.crosswalk.log.LateRecollections;
import org.crosswalk.log.Log;
import org.crosswalk.log.RefusedException;
import org.crosswalk.log.RunSweep;
import org.crosswalk.log.Runs;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.recovery.Recovery;
import org.crosswalk.request.IdBlocks;
import org.crosswalk.request.IdMaker;
import org.crosswalk.request.Intake;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** The parts of a peer that work on its rows, and change nothing but one batch. A large job has its own. */
final class Workspace {
    /** What all of a peer's workspaces share. */
    record Setup(
            Catalogue catalogue,
            Plan plan,
            Supplier<CellFlows> flows,
            Names names,
            IdBlocks idBlocks,
            Recovery.Start start,
            Limits limits) {}

    /** What has come of a client's request. */
    sealed interface Attempt {}

    /** It was refused, or committed before. */
    record Answered(Outcome outcome) implements Attempt {}

    /** It has run and shows in the batch, and has yet to be logged and sent. */
    @SuppressWarnings("ArrayRecordComponent")
    record Applied(
            Stamp stamp, Intake.Accepted request, byte[] page, Exchange.Result exchanged, Admission.Result admitted)
            implements Attempt {}

    final Exchange.Parts parts;
    final Exchange exchange;
    final Holds holds;
    final Tables tables;
    final Admission admission;
    final RunSweep runSweep;
    final LateRecollections lateRecollections;

    private final String self;
    private final Author author;
    private final IdMaker ids;

    /** The nonce must be its own. */
    Workspace(Setup setup, Batch batch, Marks marks, long nonce) {
        Catalogue catalogue = setup.catalogue();
        byte[] peerKey = setup.start().peerKey();
        self = setup.start().name();
        Rows rows = new Rows(batch, marks);
        holds = new Holds(catalogue, batch);
        parts = new Exchange.Parts(
                catalogue,
                batch,
                rows,
                new Index(catalogue, self, setup.plan(), batch, rows),
                new Policy(catalogue, self),
                marks,
                holds::has);
        exchange = new Exchange(
                self,
                parts,
                setup.plan(),
                setup.names(),
                peerKey,
                setup.limits().rowsPerSlice());
        tables = new Tables(parts, self);
        admission = new Admission(parts, tables, holds, setup.limits().rowsLifted());
        Runs runs = new Runs(batch, tables, admission, setup.flows(), self);
        runSweep = new RunSweep(runs, parts, self);
        lateRecollections = new LateRecollections(setup.plan(), parts, tables, admission);
        admission.watch(lateRecollections::note);
        exchange.watch(lateRecollections::noteArrival);
        author = new Author(self, parts, tables, admission, runs, setup.plan(), setup.names());
        ids = new IdMaker(setup.idBlocks(), peerKey, nonce);
    }

    Attempt apply(@Nullable String id, List<Edit> edits, Supplier<Stamp> stamp, Opening.Shown shown) {
        Outcome earlier = Log.answerTo(id, edits, parts);
        if (earlier != null) {
            return new Answered(earlier);
        }
        return switch (Intake.of(id, edits, this::visible, this::heir, ids, parts.batch())) {
            case Intake.Refused(var refusal) -> new Answered(refusal);
            case Intake.Accepted request -> apply(request, stamp.get(), shown);
        };
    }

    List<Value> reserveIds(Table table, int column, int count) {
        return ids.reserve(table, column, count, this::visible, parts.batch());
    }

    Opening opening(Opening.Shown shown) {
        return new Opening(parts.rows(), parts.policy(), shown);
    }

    /** Takes over what another has done on a branch. Its own rows must be saved. */
    void merge(Workspace other) {
        parts.batch().merge(other.parts.batch());
        parts.rows().forget();
        exchange.adopt(other.exchange);
        admission.adopt(other.admission);
        lateRecollections.adopt(other.lateRecollections);
    }

    private Attempt apply(Intake.Accepted request, Stamp stamp, Opening.Shown shown) {
        record Run(Exchange.Result exchanged, Admission.Result admitted) {}
        List<Run> runs = new ArrayList<>(1);
        Transaction transaction;
        OwnLimits limits = new OwnLimits(parts.rows());
        try {
            limits.beginDrafting();
            transaction = author.apply(request, stamp, own -> {
                limits.endDrafting();
                limits.require(Lists.transform(own.writes(), Transaction.Write::row));
                Exchange.Result exchanged = exchange.commit(own, stamp);
                limits.require(exchanged.arrivals());
                Opening opening = opening(shown);
                exchanged.arrivals().forEach(row -> opening.open(row, stamp));
                runs.add(new Run(exchanged, admission.admit(opening.opened())));
                return runs.getLast().admitted();
            });
        } catch (RefusedException e) {
            return new Answered(e.outcome());
        } finally {
            limits.endDrafting();
        }
        byte[] page = Log.encode(transaction, request.memo(), parts.catalogue());
        return new Applied(
                stamp, request, page, runs.getLast().exchanged(), runs.getLast().admitted());
    }

    private @Nullable List<Value> visible(Table table, List<Value> key) {
        return tables.get(row(table, key));
    }

    private @Nullable List<Value> heir(Table table, List<Value> key) {
        return key.stream().allMatch(Value::isReal) ? null : tables.get(admission.resolve(row(table, key)));
    }

    private RowId row(Table table, List<Value> key) {
        return RowId.of(parts.catalogue().relation(self, table.name()), key);
    }
}
