package org.crosswalk.admission;

import java.util.*;
import java.util.function.Supplier;
import org.crosswalk.admission.Faults.Fault;
import org.crosswalk.admission.Trial.RowTouch;
import org.crosswalk.meaning.*;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.protocol.Step;
import org.crosswalk.replay.*;
import org.crosswalk.store.*;
import org.crosswalk.value.Value;

/**
 * Holds: start with nothing held. While there are faults, hold the culprit of each of the first kind. Then let go, oldest first, each
 * that can be let go. That is worked out only around what has changed: a standing hold is tried again when its footprint is touched.
 */
public final class Admission {
    public interface StepSink {
        void add(SortedSet<Long> transactions, List<Step.Change> changes);
    }

    public final Constraints constraints;
    public final View view;
    private final Plan plan;
    private final Batch batch;
    private final Meta meta;
    private final Rows rows;
    private final Curtain curtain;
    private final StepSink steps;
    private final Footprints footprints = new Footprints();
    private final Trial trial;
    private final Faults faults;
    /** By transaction. */
    private final TreeMap<Long, Hold> holds = new TreeMap<>();
    /** The writers that were held before this trial, and are not yet again. */
    private final Set<Long> released = new HashSet<>();
    /** Transactions that undid each other in what would have been an empty step. The next step names them. */
    private final Set<Long> cancelled = new HashSet<>();

    public Admission(Plan plan, Batch batch, Meta meta, Rows rows, Curtain curtain, StepSink steps) {
        this.plan = plan;
        this.batch = batch;
        this.meta = meta;
        this.rows = rows;
        this.curtain = curtain;
        this.steps = steps;
        view = new View(rows, curtain);
        constraints = new Constraints(plan, rows, view);
        trial = new Trial(batch, rows, curtain, view, constraints, footprints);
        faults = new Faults(rows, curtain, view, constraints);
    }

    /** Only which writers are held is stored. Trying them again gives their reasons and footprints. */
    public void load() {
        batch.forEach(Space.HOLD.key(), (key, _) -> released.add(Decoder.ofKey(key).fixed64()));
        released.forEach(writer -> trial.flip(writer, true));
        trial.setHeld(new TreeSet<>(released), false);
        finish(List.of());
    }

    public int count() {
        return holds.size();
    }

    public void list(long after, int limit, SortedMap<Long, Hold> into) {
        holds.tailMap(after, false).entrySet().stream().limit(limit).forEach(entry -> into.put(entry.getKey(), entry.getValue()));
    }

    /** Shows these arrivals in one step, less what must be held. */
    public void show(List<Slip> slips) {
        trial.uncover(slips);
        finish(slips);
    }

    /** Refuses an own transaction if it breaks a rule under the present holds, or if its author objects. Otherwise {@link #showOwn} must follow. */
    public Outcome.Refused tryOwn(Slip slip, boolean isUndo, Supplier<Outcome.Refused> objection) {
        trial.uncover(List.of(slip));
        trial.refresh();
        List<Fault> found = faults.first(List.of(), trial.rowTouches, false);
        found.removeIf(fault -> isUndo && willBeMended(fault));
        Outcome.Refused refusal = found.isEmpty() ? objection.get() : new Outcome.Refused(found.getFirst().reason(), found.getFirst().message());
        if (refusal != null) {
            trial.end(false);
        }
        return refusal;
    }

    /** An undo may move a child back to a parent that had left with it. Until that is back, its leaving is held. */
    private boolean willBeMended(Fault fault) {
        return fault.reason().equals("foreign_key") && fault.weighed().stream().skip(1)
                .filter(parent -> !(parent.touch instanceof RowTouch touch && touch.before != null)).flatMap(parent -> view.candidates(parent).stream())
                .map(view::placed).anyMatch(ghost -> ghost != null && ghost.is(Claim.GHOST) && !ghost.is(Claim.DELETED | Claim.DEAD));
    }

    public void showOwn(Slip slip) {
        finish(List.of(slip));
    }

    /** At the end of a recovery, in which rows were uncovered without a trial. */
    public void showAndCheckAll(List<Slip> slips) {
        trial.uncover(slips);
        trial.refresh();
        trial.end(true);
        rows.flush(Long.MAX_VALUE);
        List<Key> faulty = new ArrayList<>();
        meta.placeholders = 0;
        for (Rel rel : plan.rels.reversed().stream().filter(each -> each.sort == Rel.Sort.ENTRIES || each.table != null).toList()) {
            List<Row> page;
            for (Key after = null; !(page = rows.page(rel, after, 256)).isEmpty(); after = page.getLast().id) {
                for (Row row : page) {
                    if (rel.table == null) {
                        trial.noteGuest(trial.touch(row));
                    } else {
                        trial.touchRow(row).isUntested = true;
                        meta.placeholders += placeholders(view.values(row));
                    }
                }
                List<Fault> found = new ArrayList<>();
                Arrays.stream(Faults.Kind.values()).forEach(kind -> faults.find(kind, List.of(), trial.rowTouches, false, found));
                found.forEach(fault -> faulty.add(fault.weighed().getFirst().id));
                trial.end(false);
                rows.flush(Long.MAX_VALUE);
            }
        }
        faulty.forEach(id -> trial.touchRow(rows.get(id)).isUntested = true);
        finish(List.of());
    }

    private void finish(List<Slip> slips) {
        SortedMap<Long, List<Fault>> tried = new TreeMap<>();
        while (!holdCulprits(tried) || !lift(tried)) {
            tried.clear();
        }
        tried.forEach(this::stand);
        publish(slips);
        trial.end(true);
    }

    /** Returns false if the trial has met standing holds, and must begin again with those. */
    private boolean holdCulprits(SortedMap<Long, List<Fault>> tried) {
        while (isUndisturbed(tried)) {
            List<Fault> found = sorted(faults.first(trial.entryTouches, trial.rowTouches, true));
            if (found.isEmpty()) {
                return true;
            }
            Set<Long> culprits = new TreeSet<>();
            for (Fault fault : found) {
                if (fault.culprit() == 0 || curtain.isHeld(fault.culprit())) {
                    throw new IllegalStateException("nobody to hold for: " + fault.message());
                }
                // What has come back of an own transaction is held with it.
                long last = Tau.origin(fault.culprit()) == plan.self ? Tau.txn(fault.culprit()) + 1 : fault.culprit();
                for (long writer = fault.culprit(); writer <= last; writer++) {
                    culprits.add(writer);
                    tried.computeIfAbsent(writer, _ -> new ArrayList<>()).add(fault);
                }
                weigh(fault);
            }
            trial.setHeld(culprits, true);
        }
        return false;
    }

    private static List<Fault> sorted(List<Fault> faults) {
        faults.sort(Comparator.comparing(Fault::reason).thenComparing(Fault::message));
        return faults;
    }

    private void weigh(Fault fault) {
        footprints.disturbWriters(fault.leader());
        footprints.disturbWriters(Tau.txn(fault.culprit()));
        for (Row row : fault.weighed()) {
            footprints.disturbWriters(row.id.hash());
            for (Row entry : view.candidates(row)) {
                footprints.disturbWriters(entry.id.hash());
                footprints.disturbReaders(Trial.counting(entry.id));
            }
        }
    }

    private boolean lift(SortedMap<Long, List<Fault>> tried) {
        for (boolean hasLifted = tried.size() > 1; hasLifted; ) {
            hasLifted = false;
            for (long writer : tried.keySet()) {
                if (curtain.isHeld(writer) && (writer == Tau.txn(writer) || !curtain.isHeld(Tau.txn(writer)))) {
                    trial.setHeld(List.of(writer), false);
                    if (!isUndisturbed(tried)) {
                        return false;
                    }
                    List<Fault> left = sorted(faults.first(trial.freshEntries, trial.sinceLastRefresh(), false));
                    hasLifted |= left.isEmpty();
                    // What it would break now is the reason that is listed.
                    tried.get(writer).addAll(0, left);
                    trial.setHeld(left.isEmpty() ? List.of() : List.of(writer), true);
                    trial.refresh();
                }
            }
        }
        return tried.isEmpty() || isUndisturbed(tried);
    }

    /** Brings the rows up to date. If that touches the footprints of standing holds, those and all that were tried are let go. */
    private boolean isUndisturbed(SortedMap<Long, List<Fault>> tried) {
        trial.refresh();
        List<Long> dissolved = footprints.isEmpty() ? List.of() : footprints.dissolve();
        if (dissolved.isEmpty()) {
            return true;
        }
        dissolved.stream().filter(curtain::isHeld).forEach(released::add);
        dissolved.forEach(writer -> holds.remove(Tau.txn(writer)));
        Set<Long> all = new TreeSet<>(dissolved);
        all.addAll(tried.keySet());
        trial.setHeld(all, false);
        return false;
    }

    /** One that was held and let go keeps its footprint too, since it may have decided who else is held. */
    private void stand(long writer, List<Fault> reasons) {
        footprints.add(writer, trial.footprint(writer, reasons));
        if (curtain.isHeld(writer)) {
            Fault fault = reasons.getFirst();
            long txn = Tau.txn(writer);
            holds.putIfAbsent(txn, new Hold(plan.name(txn), fault.reason(), fault.message(), fault.register().table, List.of(fault.key()), Long.toString(txn)));
            if (!released.remove(writer)) {
                batch.put(Space.HOLD.key().fixed64(writer), Batch.NOTHING);
            }
        }
    }

    private void publish(List<Slip> slips) {
        List<Step.Change> changes = new ArrayList<>();
        for (int i = 0; i < trial.rowTouches.size(); i++) {
            RowTouch touch = trial.rowTouches.get(i);
            if (Arrays.equals(touch.before, touch.now)) {
                touch.now = touch.before;
            } else {
                changes.add(new Step.Change(touch.row.rel.table, List.of(touch.row.key), touch.now == null ? null : List.of(touch.now)));
                meta.placeholders += placeholders(touch.now) - placeholders(touch.before);
            }
        }
        SortedSet<Long> named = new TreeSet<>();
        for (Slip slip : slips) {
            for (Part part : slip.parts(batch)) {
                long txn = slip.isRepair ? Tau.txn(part.txn()) : slip.wave;
                if (!curtain.isHeld(txn) && (slip.cameLive() || trial.hasChanged(part))) {
                    named.add(txn);
                }
                // A later transaction that has overtaken a slice of this one comes on in its wave, and shows in its step.
                long carried = Tau.txn(part.txn());
                if (carried > txn && Tau.origin(carried) == Tau.origin(txn) && !curtain.isHeld(carried) && trial.hasChanged(part)) {
                    named.add(carried);
                }
            }
        }
        for (long writer : released) {
            batch.delete(Space.HOLD.key().fixed64(writer));
            if (trial.parts(writer).stream().anyMatch(trial::hasChanged)) {
                named.add(Tau.txn(writer));
            }
        }
        released.clear();
        if (!changes.isEmpty()) {
            named.addAll(cancelled);
            cancelled.clear();
            steps.add(named, changes);
        } else if (named.size() > 1) {
            cancelled.addAll(named);
        }
    }

    private static int placeholders(Value[] row) {
        int count = 0;
        for (int c = 0; row != null && c < row.length; c++) {
            count += row[c] instanceof Value.Placeholder ? 1 : 0;
        }
        return count;
    }
}
