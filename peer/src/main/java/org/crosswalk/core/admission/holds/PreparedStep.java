package org.crosswalk.core.admission.holds;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.StepParts;
import org.crosswalk.core.replay.Key;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** A step that has been worked out under the present holds, and found to have no fault. Taking it reads next to no row. */
final class PreparedStep {
    private record PartName(Tau txn, long serial) {}

    private final StepParts.Draft draft;
    private final Set<PartName> changedParts = new HashSet<>();
    private final Set<Tau> holdsToTry = new TreeSet<>();
    private final Set<Key> mayCollide = new LinkedHashSet<>();
    private long morePlaceholders;

    PreparedStep(StepParts.Draft draft) {
        this.draft = draft;
    }

    StepParts.Draft draft() {
        return draft;
    }

    void noteChanged(Part part) {
        changedParts.add(new PartName(part.txn(), part.serial()));
    }

    boolean hasChanged(Part part) {
        return changedParts.contains(new PartName(part.txn(), part.serial()));
    }

    /** Those that it disturbs, and all that have been set since it was begun. They are tried again as it is taken. */
    Set<Tau> holdsToTry() {
        return holdsToTry;
    }

    /** The items that are collisions before it or after it. */
    Set<Key> mayCollide() {
        return mayCollide;
    }

    long morePlaceholders() {
        return morePlaceholders;
    }

    /** In place of what the draft has there, the step takes an address from one row to another. Null is no row. */
    void set(
            RowAddress address,
            StepParts.@Nullable Entry drafted,
            @Nullable ShownRow before,
            @Nullable ShownRow after) {
        int more = StepMaker.placeholders(after) - StepMaker.placeholders(before);
        long hashBefore = hash(before);
        boolean isChange = hash(after) != hashBefore || ShownRow.isPassedOn(before, after);
        replace(address, drafted, new StepParts.Entry(address.change(before, after), hashBefore, more), isChange);
    }

    /** The same after what the draft has there. */
    void append(RowAddress address, @Nullable ShownRow before, @Nullable ShownRow after) {
        if (draft.get(address.rel(), address.key()) instanceof StepParts.Entry drafted) {
            int more = drafted.morePlaceholders() + StepMaker.placeholders(after) - StepMaker.placeholders(before);
            Step.Change first = drafted.change();
            Step.Change second = address.change(before, after);
            long left = first.left() != 0 || first.came() != 0 ? first.left() : second.left();
            long came = second.left() != 0 || second.came() != 0 ? second.came() : first.came();
            boolean isChange = hash(after) != drafted.hashBefore() || left != came;
            replace(
                    address,
                    drafted,
                    new StepParts.Entry(second.withBirths(left, came), drafted.hashBefore(), more),
                    isChange);
        } else {
            set(address, null, before, after);
        }
    }

    private void replace(
            RowAddress address, StepParts.@Nullable Entry drafted, StepParts.Entry entry, boolean isChange) {
        draft.replace(address.rel(), address.key(), drafted, isChange ? entry : null);
        morePlaceholders += entry.morePlaceholders() - (drafted == null ? 0 : drafted.morePlaceholders());
    }

    private static long hash(@Nullable ShownRow row) {
        return row == null ? 0 : row.hash();
    }
}
