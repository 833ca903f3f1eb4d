package org.crosswalk.core.admission.waiting;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;

/**
 * A student who travels beside each of her enrolments is counted, so her new name ends the matches of one claim and begins those of another.
 * Taken one by one, those would look like a student who goes and one who comes, each with all her exams.
 */
final class CountedRows {
    private CountedRows() {}

    /** With an update in the place of each such pair. */
    static List<Change> netChanges(Plan plan, List<Change> changes) {
        ListMultimap<List<Object>, Change> sides = changes.stream()
                .filter(change -> isOfOneRow(plan, change))
                .collect(ImmutableListMultimap.toImmutableListMultimap(
                        change -> side(change, change.count > 0), change -> change));
        List<Change> net = new ArrayList<>();
        for (Change change : changes) {
            List<Change> others = isOfOneRow(plan, change) ? sides.get(side(change, change.count < 0)) : List.of();
            if (others.isEmpty()) {
                net.add(change);
            } else if (change.count > 0) {
                others.forEach(old -> net.add(change.replacing(old)));
            }
        }
        return net;
    }

    /** All its matches repeat the same row of the sender. */
    private static boolean isOfOneRow(Plan plan, Change change) {
        return change.kind == Change.COUNT
                && change.head != Plan.SCOUT
                && change.body.exists()
                && change.body.member().isNone()
                && !plan.head(change.head).repeatsParent();
    }

    private static List<Object> side(Change change, boolean adds) {
        return List.of(change.head, change.row, change.tau, change.body.birth(), adds);
    }
}
