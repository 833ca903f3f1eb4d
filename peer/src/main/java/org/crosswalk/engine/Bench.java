package org.crosswalk.engine;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Holds;
import org.crosswalk.admission.Tables;
import org.crosswalk.completion.Cleared;
import org.crosswalk.completion.Gates;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.log.Author;
import org.crosswalk.log.Log;
import org.crosswalk.log.RefusedException;
import org.crosswalk.log.Transaction;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.request.IdMaker;
import org.crosswalk.request.Intake;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Exchange and admission on one batch. Their work changes nothing else, so it can be taken back, or done on a branch.
 *
 * @param isBranch whether this is a second set of them, for one {@link Job}
 */
record Bench(
        String self,
        Exchange.Parts parts,
        Exchange exchange,
        Gates gates,
        Tables tables,
        Admission admission,
        boolean isBranch) {
    static Bench of(String self, Exchange.Parts parts, Exchange exchange, Holds holds, Gates gates, boolean isBranch) {
        Tables tables = new Tables(parts.catalogue(), self, parts.batch(), parts.rows());
        Admission admission = new Admission(parts, tables, holds, gates::isWaiting, gates::isScreening);
        return new Bench(self, parts, exchange, gates, tables, admission, isBranch);
    }

    /** Runs and admits a client's edits, unless they are refused or were committed before. */
    Prepared prepare(@Nullable String id, List<Edit> edits, IdMaker ids, Stamp stamp) {
        Outcome earlier = Log.answerTo(id, edits, parts);
        if (earlier != null) {
            return new Prepared.Answer(earlier);
        }
        return switch (Intake.of(id, edits, this::visible, ids, parts.batch())) {
            case Intake.Refused(var refusal) -> new Prepared.Answer(refusal);
            case Intake.Accepted request -> prepare(request, stamp);
        };
    }

    @Nullable
    List<Value> visible(Table table, List<Value> key) {
        return table.widen(tables.get(RowId.of(parts.catalogue().relation(self, table.name()), key)));
    }

    private Prepared prepare(Intake.Accepted request, Stamp stamp) {
        record Run(Exchange.Result exchanged, Showing showing) {}
        AtomicReference<Run> last = new AtomicReference<>();
        Transaction transaction;
        try {
            transaction = new Author(self, parts, tables, admission).apply(request.edits(), stamp, own -> {
                Exchange.Result exchanged = exchange.commit(stamp, own.byRow());
                Gates.Opening opening = gates.openOwn(stamp, exchanged.arrivals());
                Admission.Result admitted = admission.admit(opening.rows(), opening.released());
                last.set(new Run(exchanged, describe(admitted, opening)));
                return admitted;
            });
        } catch (RefusedException e) {
            return new Prepared.Answer(e.outcome());
        }
        Run run = requireNonNull(last.get());
        return new Prepared.Commit(
                stamp,
                request,
                Log.encode(transaction, request.memo(), parts.catalogue()),
                run.exchanged().outgoing(),
                run.exchanged().amendments(),
                run.showing());
    }

    Showing show(List<Cleared> cleared, Set<Exchange.Arrival> left) {
        return show(gates.open(cleared, left, admission.screening()));
    }

    Showing show(Gates.Opening opening) {
        return opening.rows().isEmpty() && opening.released().isEmpty()
                ? new Showing(Set.of(), List.of(), opening.tried(), opening.closed())
                : describe(admission.admit(opening.rows(), opening.released()), opening);
    }

    /** Drops what it has in memory of work that was taken back. */
    void forget() {
        exchange.forget();
        gates.forget();
    }

    /** A repair is no transaction, so no step names it. */
    private Showing describe(Admission.Result result, Gates.Opening opening) {
        result.transactions().removeIf(Stamp::isRepair);
        return new Showing(
                result.transactions(), result.changes(), Sets.union(result.rows(), opening.tried()), opening.closed());
    }
}
