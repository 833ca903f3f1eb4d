package org.crosswalk.core.admission.waiting;

import java.util.Set;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Constraints;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * A parent's end needs the hidden waves that end its children. Without them it would be held, and a hold, unlike a wait, does not hide what its wave
 * takes back: a late end of a visit would leave the exams with their grades of that time.
 */
record HiddenChildren(Constraints constraints, Visibility visibility) {
    /** Any further one only holds the end. */
    private static final int MOST_CHILDREN = 256;

    void addNeeds(Row parent, Tau wave, Set<Tau> needs) {
        for (Constraints.Reference reference : constraints.of(parent.rel).children()) {
            if (reference.parent().of(visibility.view(parent)) instanceof Value[] values) {
                constraints
                        .having(reference.child(), values, MOST_CHILDREN)
                        .forEach(child -> addEnders(child, wave, needs));
            }
        }
    }

    private void addEnders(Row child, Tau wave, Set<Tau> needs) {
        for (Event event : child.events) {
            if (event.kind == State.END
                    && event.stands()
                    && event.body.exists()
                    && visibility.pendingWave(event.born) instanceof Tau other
                    && !other.equals(wave)) {
                needs.add(other);
            }
        }
    }
}
