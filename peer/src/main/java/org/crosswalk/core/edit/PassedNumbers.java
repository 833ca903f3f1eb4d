package org.crosswalk.core.edit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.model.api.Phrase;

/**
 * Refuses to pass a number to or from another peer's row within one transaction, where three or more peers have the table. The two rows would get their
 * numbers in different rounds, or only by some routes, so their children could meet under one key.
 */
record PassedNumbers(Plan plan) {
    void requireNone(List<Draft> drafts) {
        Map<RowNumber, Image> formerOwners = new HashMap<>();
        for (Draft row : drafts) {
            if (row.base instanceof Image base && isRenumbered(row, base)) {
                formerOwners.put(RowNumber.of(base), base);
            }
        }
        Map<Rel, Boolean> isInAPair = new HashMap<>();
        for (Draft taker : formerOwners.isEmpty() ? List.<Draft>of() : drafts) {
            RowNumber number = RowNumber.of(taker);
            if (!taker.isDeleted
                    && formerOwners.get(number) instanceof Image giver
                    && (taker.base == null || isRenumbered(taker, taker.base))
                    && (giver.own() == null || (taker.base != null && taker.base.own() == null))) {
                Editor.requireOrTell(
                        isInAPair.computeIfAbsent(taker.rel, rel -> new PeerCircles(plan, rel).areAPair()),
                        "kept_elsewhere",
                        () -> Phrase.of(
                                "%s would pass from one row to another, and another peer could take the two for"
                                        + " one; give each new value, once the last has arrived, in a transaction of its own",
                                number.in(taker.values)));
            }
        }
    }

    private static boolean isRenumbered(Draft row, Image base) {
        return !row.isDeleted
                && row.rel.isParent
                && RowNumber.isIn(row.rel)
                && !RowNumber.of(base).equals(RowNumber.of(row));
    }
}
