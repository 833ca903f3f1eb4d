package org.crosswalk.engine;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.admission.Admission;
import org.crosswalk.completion.Visibility;
import org.crosswalk.exchange.Opening;
import org.crosswalk.exchange.RowId;
import org.crosswalk.protocol.Step;

/** The work of a job that admits a sealed transaction. */
final class LargeAdmission {
    private LargeAdmission() {}

    /**
     * Other transactions show meanwhile, and rows that need both then belong to this step too. It catches up with those until
     * there are none. Empty if they alter what it had found, or if its rows weigh too much.
     */
    static Optional<Admission.Result> run(Job<?> job, Visibility visibility, long mostWeight) {
        Workspace workspace = job.workspace();
        // It may be listed as waiting for a peer.
        workspace.holds.remove(job.stamp);
        Admission.Result all = new Admission.Result(new TreeSet<>(), new ArrayList<>(), Set.of(), List.of());
        Set<List<Object>> changed = new HashSet<>();
        long weight = 0;
        for (int taken = 0; ; ) {
            List<RowId> rows = Lists.newArrayList(Iterables.skip(visibility.hiddenRows(job.stamp), taken));
            boolean isFirst = taken == 0;
            taken += rows.size();
            rows.addAll(job.takeOvertaken());
            if (rows.isEmpty()) {
                return Optional.of(all);
            }
            Opening opening = workspace.opening(job);
            weight += rows.size();
            for (RowId row : rows) {
                if (weight > mostWeight) {
                    return Optional.empty();
                }
                opening.open(row, job.stamp);
                weight += workspace.parts.rows().weightOf(row) - 1;
            }
            Admission.Result more = workspace.admission.admit(opening.opened());
            if (!isFirst && !more.newlyHeld().isEmpty()) {
                return Optional.empty();
            }
            for (Step.Change change : more.changes()) {
                workspace.parts.batch().pace();
                if (!changed.add(List.of(change.table().name(), change.key()))) {
                    return Optional.empty();
                }
            }
            all.transactions().addAll(more.transactions());
            all.changes().addAll(more.changes());
            workspace.parts.rows().save();
        }
    }
}
