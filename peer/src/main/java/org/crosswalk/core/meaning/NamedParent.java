package org.crosswalk.core.meaning;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.program.Cover;
import org.crosswalk.core.program.Target;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * A head that only names a parent, which another mapping states. It never supports that row, updates it or erases it, so no child sends a second copy of
 * its parent round a cycle. All that a new child does is to ask for the parent, which brings it back if the receiver has hidden it.
 */
final class NamedParent {
    private static final int REQUEST = Claim.NAME | Claim.MENTION;

    private NamedParent() {}

    /** Whether a mapping runs that is to state the row of this head. */
    static boolean isCovered(Speaker speaker, Target target) {
        return !target.covers.isEmpty() && target.covers.stream().anyMatch(cover -> speaker.rules.runs(cover.rule()));
    }

    /** Whether one of those has that row to speak of. */
    static boolean isStated(Speaker speaker, Tables tables, Target target, Match match) {
        return !match.isBroken()
                && target.covers.stream()
                        .anyMatch(cover -> speaker.rules.runs(cover.rule())
                                && cover.unread().stream().allMatch(parent -> speaksForItself(tables, match, parent)));
    }

    /** A parent that has left has said so. One that was never here, is hidden here or is distrusted somewhere leaves it to its children. */
    private static boolean speaksForItself(Tables tables, Match match, Cover.Parent parent) {
        Table.ForeignKey reference = parent.reference();
        Rel rel = tables.plan.rel(reference.parent());
        Access access = rel.access(reference.parentColumns());
        List<Value> values = Arrays.stream(access.columns())
                .mapToObj(column -> match.rows()[parent.atom()]
                        .values()[
                        reference.columns().get(reference.parentColumns().indexOf(column))])
                .toList();
        List<Image> rows = tables.find(access, values);
        if (!rows.isEmpty()) {
            return rows.getFirst().support().support().taint().isEmpty();
        }
        // A row is not found under UNIQUE values that it has given up.
        return !access.isKey()
                || tables.ghosts(rel, values).stream()
                        .findFirst()
                        .filter(ghost -> !ghost.life().isHidden)
                        .isPresent();
    }

    /** All children ask alike, and are counted. */
    static Claim requestBy(Tau child) {
        return Claim.patch(Tau.NONE, REQUEST, Claim.NOTHING.cells()).withMember(child);
    }

    static boolean isRequest(Claim claim) {
        return claim.flags() == REQUEST;
    }
}
