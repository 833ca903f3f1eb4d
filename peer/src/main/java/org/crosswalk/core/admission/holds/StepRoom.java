package org.crosswalk.core.admission.holds;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.value.Tau;

/** How many standing holds one step may try again. One parent can lift any number, and all their rows would be in the heap at once. */
final class StepRoom {
    // Readers notice these two, so they are never tiny.
    private static final int LEAST_HOLDS = 64;
    private static final int WEIGHT = Limits.USUAL.rowsOfLargeWave();

    private final Rows rows;
    private final Trial trial;
    private final int mostHolds;
    private long weight;

    StepRoom(Rows rows, Trial trial, Limits limits) {
        this.rows = rows;
        this.trial = trial;
        mostHolds = Math.max(LEAST_HOLDS, limits.rowsPerSlice());
    }

    /** Gives room to the first of these, and returns them. The one that fills the step still gets in. */
    List<Tau> admit(Iterable<Tau> holds) {
        List<Tau> admitted = new ArrayList<>();
        for (Tau writer : holds) {
            if (admitted.size() == mostHolds || weight >= WEIGHT) {
                break;
            }
            admitted.add(writer);
            Iterator<Key> items =
                    trial.parts(writer).stream().flatMap(Part::items).iterator();
            while (weight < WEIGHT && items.hasNext()) {
                weight += rows.get(items.next()).weight();
            }
        }
        return admitted;
    }
}
