package org.crosswalk.exchange;

import java.util.List;
import org.crosswalk.value.Value;

/**
 * An own edit's cut of one source in one cell.
 *
 * @param at the transaction that logged it
 * @param edit the token of that edit
 */
public record Marker(int column, Stamp target, Stamp at, boolean isUndo, long edit) {
    boolean cuts(Fact fact) {
        return column == fact.column()
                && target.equals(fact.source())
                && !(fact.value() instanceof Value.Null && !fact.is(Fact.FAILED))
                && (isUndo || !fact.is(Fact.ERASURE));
    }

    /** The undo that lifts it, or the last stamp. */
    Stamp liftedAt(List<Marker> all) {
        for (Marker other : all) {
            if (!isUndo && other.isUndo && other.column == column && other.target.equals(at)) {
                return other.at;
            }
        }
        return Stamp.LAST;
    }
}
