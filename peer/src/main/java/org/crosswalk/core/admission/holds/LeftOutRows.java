package org.crosswalk.core.admission.holds;

import static com.google.common.base.Preconditions.checkState;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.admission.Preview;
import org.crosswalk.core.admission.StepParts;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.api.Step;
import org.jspecify.annotations.Nullable;

/** For assertions: tries the rows that {@link Rebindings} has kept out of a trial, and throws unless its invariant holds. */
record LeftOutRows(Checks checks, List<Key> ids) {
    boolean agreeWith(Preview preview, @Nullable Rebinding drafted) {
        Visibility visibility = checks.visibility();
        Runnable pacer = checks.rows().batch.pacer();
        checks.rows().batch.paceBy(() -> {});
        List<TrialRow> leftOut = new ArrayList<>();
        for (Key id : ids.stream().distinct().toList()) {
            if (checks.trial().find(id) == null) {
                Row row = checks.rows().get(id);
                leftOut.add(new TrialRow(row, visibility.view(row)));
                leftOut.getLast().shownBefore = ShownRow.of(row.shown);
            }
        }
        visibility.with(preview, () -> {
            leftOut.forEach(this::look);
            compare(leftOut, drafted);
            List<Fault> faults = checks.allFaults(leftOut);
            checkState(faults.isEmpty() || !checks.allFaults(copiesOfTried()).isEmpty(), "no trial finds %s", faults);
        });
        checks.rows().batch.paceBy(pacer);
        return true;
    }

    private void look(TrialRow item) {
        item.seeRow(checks.visibility().view(item.row()) == null ? null : item.row().shown);
    }

    private static void compare(List<TrialRow> leftOut, @Nullable Rebinding drafted) {
        Map<RowAddress, Step.Change> changes = new HashMap<>();
        StepMaker.forEachChange(
                leftOut,
                (_, item) -> item.shownNow,
                (address, before, after) -> changes.put(address, address.change(before, after)));
        checkState(
                changes.size()
                        == (drafted == null ? 0 : drafted.prepared.draft().size()),
                "the draft is not %s",
                changes.values());
        changes.forEach((address, change) -> checkState(
                drafted != null
                        && drafted.prepared.draft().get(address.rel(), address.key()) instanceof StepParts.Entry entry
                        && entry.change().equals(change),
                "the draft lacks %s",
                change));
    }

    private List<TrialRow> copiesOfTried() {
        List<TrialRow> copies = new ArrayList<>();
        for (TrialRow item : checks.trial().rows()) {
            TrialRow copy = new TrialRow(item.row(), item.before);
            copy.shownBefore = item.shownBefore;
            copy.isWritten = item.isWritten;
            look(copy);
            copies.add(copy);
        }
        return copies;
    }
}
