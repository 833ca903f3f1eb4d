package org.crosswalk.admission;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.protocol.Step;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** Turns what has become complete into one atomic change of the tables that breaks no constraint. */
public final class Admission {
    /** The transactions whose effects a step shows, what it changes, and whose holds it lifts or begins. */
    public record Result(
            SortedSet<Stamp> transactions,
            List<Step.Change> changes,
            Set<RowId> rows,
            Set<Stamp> lifted,
            List<Stamp> newlyHeld) {}

    /** A counter that is set until all rows that a change of trust bears on have been admitted again. */
    public static final String HAS_NEW_TRUST = "has new trust";

    private final Exchange.Parts parts;
    private final Holds holds;
    private final Disputes disputes;
    private final Trial.Court court;

    public Admission(
            Exchange.Parts parts, Tables tables, Holds holds, Predicate<Stamp> isWaiting, BooleanSupplier isInOutage) {
        this.parts = parts;
        this.holds = holds;
        disputes = new Disputes(parts.batch());
        court = new Trial.Court(
                tables, parts.rows(), parts.policy(), new Touched(parts.batch()), isWaiting, isInOutage);
    }

    public Screening screening() {
        return new Screening(court, holds);
    }

    /**
     * Decides the holds around what has changed, and changes the tables.
     *
     * @param opened the rows whose history has grown
     * @param released the transactions that have stopped waiting for a peer
     */
    public Result admit(Map<RowId, Rows.Opened> opened, List<Stamp> released) {
        Map<Stamp, Set<RowId>> named = new HashMap<>();
        opened.forEach((row, what) -> what.named()
                .forEach(stamp ->
                        named.computeIfAbsent(stamp, _ -> new LinkedHashSet<>()).add(row)));
        court.touched().add(named);
        Set<RowId> rows = new LinkedHashSet<>(opened.keySet());
        released.forEach(stamp -> court.touched().from(stamp, false).values().forEach(rows::addAll));
        Set<Stamp> wereHeld = new TreeSet<>();
        Trial trial;
        Map<RowId, View> views;
        do {
            trial = new Trial(court);
            for (RowId row : opened.keySet()) {
                court.tables().noteFormer(trial.scene.actor(row).history);
            }
            views = trial.run(rows);
        } while (thaw(trial) || reopen(trial, named.keySet(), rows, wereHeld) || catchUp(views, rows));
        Verdict verdict = Verdict.of(trial, parts.catalogue(), parts.policy());
        wereHeld.removeAll(verdict.holds().keySet());
        wereHeld.forEach(holds::remove);
        List<Stamp> newlyHeld = verdict.holds().keySet().stream()
                .filter(stamp -> holds.get(stamp) == null)
                .toList();
        verdict.holds().forEach(holds::put);
        verdict.disputes().forEach(disputes::add);
        Map<RowId, Step.Change> changes = court.tables().show(views);
        views.forEach(this::noteCollision);

        SortedSet<Stamp> shown = new TreeSet<>(wereHeld);
        // A row that several transactions have changed back to what it was still shows them all.
        opened.forEach((row, what) ->
                shown.addAll(changes.containsKey(row) || what.carriers().size() > 1 ? what.carriers() : Set.of()));
        for (RowId row : changes.keySet()) {
            requireNonNull(views.get(row))
                    .authorsOfChange(trial.scene.actor(row).states.getFirst())
                    .forEach(unit -> shown.add(unit.stamp()));
        }
        shown.removeIf(stamp -> !parts.policy().isOwn(stamp) && holds.get(stamp) != null);
        return new Result(shown, new ArrayList<>(changes.values()), changes.keySet(), wereHeld, newlyHeld);
    }

    /** A row of each standing dispute. Admitting it has the dispute tried again. */
    public List<RowId> disputed() {
        return disputes.all().stream()
                .flatMap(id -> disputes.get(id).accused().stream()
                        .flatMap(stamp -> rowsOf(stamp).stream())
                        .limit(1))
                .toList();
    }

    /** Forgets all that it has decided. No row may show. */
    public void startOver() {
        disputes.all().forEach(id -> disputes.remove(id).held().forEach(holds::remove));
        court.tables().startOver();
        new Collisions(parts.batch()).clear();
        Chunks.clear(parts.batch(), Space.TOUCHED.key());
    }

    /** Drops what it has in memory, after another admission has written to its batch. */
    public void forget() {
        disputes.reload();
    }

    /** Why the edits of an own transaction are held; null if they are not. */
    public Outcome.@Nullable Refused holdOnEdits(Stamp transaction) {
        Holds.Reason reason = holds.get(transaction);
        return reason != null && reason.direct() ? new Outcome.Refused(reason.code(), reason.message()) : null;
    }

    public @Nullable Hold holdOn(Stamp transaction) {
        return holds.find(transaction);
    }

    /** The row as clients see it, with the entries behind it. */
    public Inspection inspect(RowId row) {
        return new Inspection(shown(row));
    }

    /** The same in words, with those values marked that the witness rests on. */
    public Explanation explain(RowId row, Set<Long> witness) {
        return explain(shown(row), row, witness);
    }

    private void noteCollision(RowId row, View view) {
        new Collisions(parts.batch())
                .note(
                        court.tables().relation(row).table(),
                        row.key(),
                        view.hasLosers() ? explain(view, row, Set.of()) : null);
    }

    private Explanation explain(View view, RowId row, Set<Long> witness) {
        return new Explainer(view, parts.rows().get(row), parts.catalogue(), parts.policy(), holds, witness).explain();
    }

    /** The rows whose history names a transaction. */
    public List<RowId> rowsOf(Stamp transaction) {
        return List.copyOf(court.touched().from(transaction, false).getOrDefault(transaction, Set.of()));
    }

    private View shown(RowId row) {
        View view = view(row);
        if (!Objects.equals(view.values(), court.tables().get(row))
                && parts.rows().thaw(row)) {
            view = view(row);
        }
        boolean isLent = view.values() == null && court.tables().get(row) != null;
        return isLent ? new View(view.history, this::isHidden, true) : view;
    }

    private View view(RowId row) {
        return new View(new Moves(court).history(row), this::isHidden, false);
    }

    /** A transaction may be hidden while it waits for its turn, without being listed. */
    private boolean isHidden(Unit unit) {
        return holds.has(unit) || court.isWaiting().test(unit.stamp());
    }

    /** Where there is a fault, the past decides who is held and what shows instead. Returns whether any had to be fetched. */
    private boolean thaw(Trial trial) {
        return !trial.accused().isEmpty()
                && Sets.union(trial.scene.actors().keySet(), trial.scene.moves.followed()).stream()
                                .filter(parts.rows()::thaw)
                                .count()
                        > 0;
    }

    /** Under new trust, a row that a trial only looks at may change, and must then be inspected too. Returns whether any was added. */
    private boolean catchUp(Map<RowId, View> views, Set<RowId> rows) {
        return parts.batch().counter(HAS_NEW_TRUST) != 0
                && rows.addAll(Maps.filterEntries(
                                views,
                                row -> !Objects.equals(
                                        row.getValue().values(), court.tables().get(row.getKey())))
                        .keySet());
    }

    /** Brings the standing disputes that a trial bears on into the next one, and returns whether there were any. */
    private boolean reopen(Trial trial, Set<Stamp> named, Set<RowId> rows, Set<Stamp> wereHeld) {
        if (disputes.isEmpty()) {
            return false;
        }
        Footprint footprint = new Footprint();
        named.forEach(stamp -> footprint.add(stamp, parts.policy()));
        trial.accused().keySet().forEach(unit -> footprint.add(unit.stamp(), parts.policy()));
        trial.scene.actors().values().forEach(actor -> footprint.add(actor, court.tables()));
        Set<Long> touched = disputes.watching(footprint.probes());
        for (long id : touched) {
            Disputes.Dispute dispute = disputes.remove(id);
            dispute.accused().forEach(stamp -> rows.addAll(trial.rowsOf(stamp)));
            wereHeld.addAll(dispute.held());
        }
        return !touched.isEmpty();
    }
}
