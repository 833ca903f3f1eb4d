package org.crosswalk.core.admission.holds;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Preview;
import org.crosswalk.core.admission.Steps;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Rebinding.Parents;
import org.crosswalk.core.admission.holds.Rebinding.Shift;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the many rows that mention a placeholder out of the trial of a step that binds it. Those whose values stand for the same afterwards are
 * not read. The others are left to a {@link Rebinding}, if they are many too.
 *
 * <p>Invariant: a row that is left out changes just as the draft says, and has a fault only if a row of the trial has one.
 */
final class Rebindings {
    /** Other large steps may make a draft begin anew so often. Then it is made in the turn that takes it. */
    private static final int MOST_RESTARTS = 3;

    private final Checks checks;
    private final Rows rows;
    private final Visibility visibility;
    private final Trial trial;
    private final Steps steps;
    private final Limits limits;

    /** That of the trial in hand. */
    private @Nullable Rebinding current;

    /** That of an own transaction which is to be tried again. */
    private @Nullable Rebinding awaited;

    private int restarts;

    Rebindings(Checks checks, Steps steps, Limits limits) {
        this.checks = checks;
        this.steps = steps;
        this.limits = limits;
        rows = checks.rows();
        visibility = checks.visibility();
        trial = checks.trial();
    }

    /**
     * As {@link Trial#uncoverWithin}. It also ends the trial if only one of all rows can decide.
     *
     * @param mayBeHeld whether a fault would be blamed on somebody, which takes all rows that change
     */
    boolean uncover(List<PendingWrite> writes, long most, boolean mayBeHeld, Holds.Patience patience) {
        List<Key> leftOut = trial.takeIn(writes, limits.rowsPerSlice() / 4);
        if (leftOut.size() < limits.rowsOfRebinding()) {
            return trial.takeMore(leftOut, most, false) && trial.reveal(writes);
        }
        Preview preview = visibility.openPreview();
        try {
            writes.forEach(write -> preview.add(write, rows.batch));
            if (!takeWhatChanges(preview, most, mayBeHeld, patience)) {
                dropCurrent();
                trial.end();
                return false;
            }
            assert new LeftOutRows(checks, leftOut).agreeWith(preview, current);
        } finally {
            visibility.close(preview);
        }
        rows.forgetViews();
        if (current != null) {
            current.prepared.holdsToTry().forEach(checks.standing()::disturb);
        }
        return trial.reveal(writes);
    }

    /** As {@link Checks#tryOwn}. */
    Outcome.@Nullable Refused tryOwn(PendingWrite write, boolean orHold, Holds.Patience patience) {
        return uncover(List.of(write), Long.MAX_VALUE, orHold, patience)
                ? checks.judgeOwn(write, orHold)
                : checks.tryOwn(write, orHold);
    }

    private boolean takeWhatChanges(Preview preview, long most, boolean mayBeHeld, Holds.Patience patience) {
        List<Value> values = List.copyOf(trial.rebound());
        List<Value> before = resolved(values);
        List<Value> after = visibility.seenWith(preview, () -> resolved(values));
        Map<Value, Shift> shifts = new LinkedHashMap<>();
        ListMultimap<Value, Value> unshifted = ArrayListMultimap.create();
        for (int i = 0; i < values.size(); i++) {
            if (before.get(i).equals(after.get(i))) {
                unshifted.put(before.get(i), values.get(i));
            } else {
                shifts.put(values.get(i), new Shift(before.get(i), after.get(i)));
            }
        }
        Set<Key> tried = mentioning(
                values, checks.plan().owners.stream().map(rel -> rel.byKey).toList());
        Set<Key> changing = mentioning(shifts.keySet(), Visibility.placeholderIndexes(checks.plan()));
        if (changing.size() < limits.rowsOfRebinding()) {
            tried.addAll(changing);
            return trial.takeMore(tried, most, true);
        }
        changing.removeIf(id -> trial.find(id) != null);
        Rebinding drafted = draft(shifts, changing, patience);
        Set<Key> met = new LinkedHashSet<>();
        drafted.places
                .keySet()
                .forEach(place -> met.addAll(mentioning(
                        unshifted.get(place.value()), List.of(place.rel().access(List.of(place.column()))))));
        tried.addAll(drafted.others);
        tried.addAll(met);
        if (!trial.takeMore(tried, most, true)) {
            return false;
        }
        drafted.forget(trial.rows());
        List<@Nullable ShownRow> parents = parents(drafted, Parents::was);
        return visibility.seenWith(
                preview,
                () -> areTheSame(parents, parents(drafted, Parents::is))
                        && met.stream().noneMatch(this::clashes)
                        && !(mayBeHeld && hasFault()));
    }

    private List<Value> resolved(List<Value> values) {
        Binding binding = visibility.tables().binding;
        return values.stream().map(binding::resolve).toList();
    }

    private Set<Key> mentioning(Collection<Value> values, List<Access> indexes) {
        Set<Key> items = new LinkedHashSet<>();
        values.forEach(value -> indexes.forEach(index -> items.addAll(rows.ids(index, List.of(value)))));
        return items;
    }

    private Rebinding draft(Map<Value, Shift> shifts, Set<Key> items, Holds.Patience patience) {
        if (patience == Holds.Patience.HAS_WAITED && awaited != null && awaited.shifts.equals(shifts)) {
            current = awaited;
            awaited = null;
        } else if (items.size() > limits.rowsOfRebindingAtOnce() && patience.mayWait()) {
            if (patience == Holds.Patience.FIRST) {
                restarts = 0;
                awaited = begin(shifts, null);
                awaited.list(items);
            }
            throw new Holds.NotYet();
        } else {
            current = begin(shifts, awaited);
        }
        current.list(items);
        var _ = current.advance(Long.MAX_VALUE);
        return current;
    }

    private Rebinding begin(Map<Value, Shift> shifts, @Nullable Rebinding later) {
        return new Rebinding(checks, shifts, new PreparedStep(steps.newDraft()), later);
    }

    private List<@Nullable ShownRow> parents(Rebinding drafted, Function<Parents, List<Value>> key) {
        List<@Nullable ShownRow> found = new ArrayList<>();
        for (Parents each : drafted.parents) {
            List<Row> having = checks.constraints()
                    .having(each.reference().parent(), key.apply(each).toArray(Value[]::new), 1);
            found.add(having.isEmpty() ? null : ShownRow.of(having.getFirst().shown));
        }
        return found;
    }

    private static boolean areTheSame(List<@Nullable ShownRow> before, List<@Nullable ShownRow> after) {
        return IntStream.range(0, before.size()).allMatch(i -> ShownRow.isOneRow(before.get(i), after.get(i)));
    }

    /** A trial would not look for the rival of a row that has not changed. */
    private boolean clashes(Key id) {
        Row row = trial.read(id);
        TrialRow item = new TrialRow(row, null);
        item.see(visibility.view(row));
        List<Fault> faults = new ArrayList<>(0);
        checks.finder(FaultFinder.Purpose.CHECK).find(Fault.Kind.UNIQUE, item, faults);
        return !faults.isEmpty();
    }

    private boolean hasFault() {
        List<TrialRow> items = trial.refresh();
        items.forEach(trial::markStale);
        return !checks.allFaults(items).isEmpty();
    }

    /** The draft that the trial in hand goes on from, or null. The caller must take it or discard it. */
    @Nullable
    PreparedStep takeCurrent() {
        Rebinding taken = current;
        current = null;
        return taken == null ? null : taken.prepared;
    }

    void dropCurrent() {
        if (takeCurrent() instanceof PreparedStep unused) {
            unused.draft().discard();
        }
    }

    boolean isAwaited() {
        return awaited != null;
    }

    /** Does a turn's worth of the awaited draft, and returns whether it is done. */
    boolean advance() {
        return awaited == null || awaited.advance(limits.rowsOfRebindingAtOnce());
    }

    void dropAwaited() {
        if (awaited != null) {
            awaited.prepared.draft().discard();
        }
        awaited = null;
    }

    void noteOtherStep(Collection<TrialRow> items) {
        if (awaited != null) {
            awaited.forget(items);
        }
    }

    void noteHold(Tau writer) {
        if (awaited != null) {
            awaited.prepared.holdsToTry().add(writer);
        }
    }

    /** Rows have changed that nobody has a list of. */
    void restart() {
        if (awaited instanceof Rebinding outdated) {
            dropAwaited();
            awaited = begin(outdated.shifts, null);
            awaited.list(restarts++ < MOST_RESTARTS ? outdated.items() : List.of());
        }
    }
}
