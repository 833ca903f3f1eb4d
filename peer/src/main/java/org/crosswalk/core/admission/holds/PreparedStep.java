package org.crosswalk.core.admission.holds;

import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.StepParts;
import org.crosswalk.core.replay.Key;
import org.crosswalk.value.Tau;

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

    /** Those that it disturbs, and all that have been set since it was begun. They are tried again right after it. */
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

    void addPlaceholders(long more) {
        morePlaceholders += more;
    }
}
