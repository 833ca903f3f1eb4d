package org.crosswalk.core.admission.holds;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Steps;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Turns what a trial has changed into a step for readers, and names the transactions that it shows. */
final class StepMaker {
    private final Batch batch;
    private final Meta meta;
    private final Visibility visibility;
    private final Trial trial;
    private final Steps steps;
    /** Transactions that undid each other in what would have been an empty step. The next step names them. */
    private final Set<Tau> cancelled = new HashSet<>();

    StepMaker(Batch batch, Meta meta, Visibility visibility, Trial trial, Steps steps) {
        this.batch = batch;
        this.meta = meta;
        this.visibility = visibility;
        this.trial = trial;
        this.steps = steps;
    }

    void publish(List<PendingWrite> writes, Collection<Tau> lifted) {
        SortedSet<Tau> named = names(writes, lifted, trial::hasChanged);
        Steps.Changes changes = steps.new Changes();
        forEachChange(trial, (address, before, after) -> {
            changes.add(address.change(before, after));
            meta.placeholders += placeholders(after) - placeholders(before);
        });
        if (isStep(named, changes.size())) {
            steps.add(named, changes);
        }
    }

    /** The same if the trial has begun where a prepared step ends. */
    void publish(List<PendingWrite> writes, Collection<Tau> lifted, PreparedStep prepared) {
        SortedSet<Tau> named = names(writes, lifted, part -> prepared.hasChanged(part) || trial.hasChanged(part));
        forEachChange(trial, prepared::append);
        meta.placeholders += prepared.morePlaceholders();
        if (isStep(named, prepared.draft().size())) {
            steps.add(named, prepared.draft());
        } else {
            prepared.draft().discard();
        }
    }

    private SortedSet<Tau> names(List<PendingWrite> writes, Collection<Tau> lifted, Predicate<Part> hasChanged) {
        SortedSet<Tau> named = new TreeSet<>();
        for (PendingWrite write : writes) {
            name(write, writes, hasChanged, named);
            write.dropParts();
        }
        for (Tau writer : lifted) {
            if (trial.parts(writer).stream().anyMatch(trial::hasChanged)) {
                named.add(writer.txn());
            }
        }
        return named;
    }

    private boolean isStep(Set<Tau> named, long changes) {
        if (changes > 0) {
            named.addAll(cancelled);
            cancelled.clear();
        } else if (named.size() > 1) {
            cancelled.addAll(named);
        }
        return changes > 0;
    }

    private void name(PendingWrite write, List<PendingWrite> all, Predicate<Part> hasChanged, Set<Tau> named) {
        for (Part part : write.parts(batch)) {
            Tau txn = write.isRepair() ? part.txn() : write.wave();
            if (!visibility.isHeld(txn) && (write.cameLive() || hasChanged.test(part))) {
                named.add(txn);
            }
            if (!part.txn().isEdition()) {
                part.rows()
                        .forEach(row -> trial.ifReplaced(row, item -> nameUpdatesBroughtBy(part.txn(), item, named)));
            }
            // A transaction may come wholly in the wave of an earlier one that lets it through.
            if (!part.txn().equals(txn)
                    && !named.contains(part.txn())
                    && !visibility.isHeld(part.txn())
                    && hasChanged.test(part)
                    && trial.parts(part.txn()).stream()
                            .allMatch(each -> all.stream().anyMatch(shown -> shown.id() == each.serial()))) {
                named.add(part.txn());
            }
        }
    }

    /** An enrolment brings a row with its values of that time. If it says that row again with an update that it had missed, the step shows that update. */
    private void nameUpdatesBroughtBy(Tau txn, TrialRow item, Set<Tau> named) {
        Value[] before = requireNonNull(item.before);
        Value[] now = requireNonNull(item.now());
        for (Event start : item.row().events) {
            if (start.kind == State.START && start.txn.equals(txn) && start.stands() && start.body.exists()) {
                for (int column = 0; column < now.length; column++) {
                    if (start.body.cell(column) instanceof Cell cell
                            && !cell.isInsert()
                            && cell.author().isDated()
                            && cell.value().equals(now[column])
                            && !now[column].equals(before[column])
                            && !visibility.isHeld(cell.author())) {
                        named.add(cell.author());
                    }
                }
            }
        }
    }

    interface ChangeVisitor {
        void visit(RowAddress address, @Nullable ShownRow before, @Nullable ShownRow after);
    }

    static void forEachChange(Trial trial, ChangeVisitor visitor) {
        forEachChange(trial.rows(), trial::shownAt, visitor);
    }

    static void forEachChange(
            Collection<TrialRow> items,
            BiFunction<RowAddress, TrialRow, @Nullable ShownRow> shown,
            ChangeVisitor visitor) {
        Map<RowAddress, ShownRow> before = new HashMap<>();
        Map<RowAddress, @Nullable TrialRow> after = new LinkedHashMap<>();
        for (TrialRow item : items) {
            boolean isChanged = item.isChanged() || ShownRow.isPassedOn(item.shownBefore, item.shownNow);
            if (isChanged && item.before instanceof Value[] values) {
                RowAddress address = RowAddress.of(item.rel(), values);
                before.put(address, requireNonNull(item.shownBefore));
                after.putIfAbsent(address, null);
            }
            if (isChanged && item.now() instanceof Value[] values) {
                after.put(RowAddress.of(item.rel(), values), item);
            }
        }
        after.forEach((address, item) -> {
            ShownRow old = before.get(address);
            ShownRow now = item == null ? null : shown.apply(address, item);
            if (!ShownRow.haveSameValues(old, now) || ShownRow.isPassedOn(old, now)) {
                visitor.visit(address, old, now);
            }
        });
    }

    static int placeholders(@Nullable ShownRow row) {
        return row == null ? 0 : row.placeholders;
    }

    static int placeholders(Value @Nullable [] row) {
        int count = 0;
        for (int column = 0; row != null && column < row.length; column++) {
            count += row[column] instanceof Value.Placeholder ? 1 : 0;
        }
        return count;
    }
}
