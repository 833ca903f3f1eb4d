package org.crosswalk.core.meaning;

import java.util.List;
import org.crosswalk.model.value.Tau;

/** Accepts a NULL that was typed while no mapping gave its row here. The row brings it along when it returns. */
final class MissedNulls {
    private MissedNulls() {}

    /** The item's erasures, with those that a claim's NULLs would have made in their own transactions. */
    static List<Erasure> with(State item, Rel rel, Claim claim) {
        List<Erasure> erasures = item.erasures;
        for (int c = 0; rel.trust.acceptsAnyDeletes() && c < claim.cells().length; c++) {
            for (Cell cell = claim.cell(c); cell != null; cell = cell.next()) {
                if (isAccepted(cell, rel, item.txn) && item.lifeOf(claim.birth()) instanceof Life life) {
                    for (Tau birth : life.births.stream().toList()) {
                        Erasure missed = new Erasure(birth, c, cell.saw(), cell.age(), false);
                        erasures = erasures.contains(missed) ? erasures : State.plus(erasures, missed);
                    }
                }
            }
        }
        return erasures;
    }

    private static boolean isAccepted(Cell cell, Rel rel, Tau now) {
        return cell.kind() == Cell.Kind.NULL
                && cell.saw().isSome()
                && cell.age().isBefore(now)
                && cell.age().origin() != rel.peer
                && rel.trust.acceptsDeletesOf(cell.age());
    }
}
