package org.crosswalk.core.admission.holds;

import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.StepParts;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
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
            Value @Nullable [] before,
            Value @Nullable [] after) {
        replace(address, drafted, hash(before), StepMaker.placeholders(after) - StepMaker.placeholders(before), after);
    }

    /** The same after what the draft has there. */
    void append(RowAddress address, Value @Nullable [] before, Value @Nullable [] after) {
        if (draft.get(address.rel(), address.key()) instanceof StepParts.Entry drafted) {
            int more = drafted.morePlaceholders() + StepMaker.placeholders(after) - StepMaker.placeholders(before);
            replace(address, drafted, drafted.hashBefore(), more, after);
        } else {
            set(address, null, before, after);
        }
    }

    private void replace(
            RowAddress address,
            StepParts.@Nullable Entry drafted,
            long hashBefore,
            int more,
            Value @Nullable [] after) {
        StepParts.Entry entry =
                hash(after) == hashBefore ? null : new StepParts.Entry(address.changeTo(after), hashBefore, more);
        draft.replace(address.rel(), address.key(), drafted, entry);
        morePlaceholders += more - (drafted == null ? 0 : drafted.morePlaceholders());
    }

    private static long hash(Value @Nullable [] row) {
        return row == null
                ? 0
                : Rel.hash(new Encoder().tuple(Arrays.asList(row)).toBytes());
    }
}
