package org.crosswalk.exchange;

import java.util.List;
import org.crosswalk.value.Value;

/**
 * An own edit's cut of one source in one cell.
 *
 * @param at the transaction that logged it
 * @param edit the token of that edit
 * @param row it spares what the same source has entered in a rival of this {@link OriginRow}
 */
public record Marker(int column, Stamp target, Stamp at, boolean isUndo, long edit, Reach reach, long row) {
    /** Stored by position. */
    public enum Reach {
        /** It is in the row in which its target's facts are spelt. */
        EXACT,
        /**
         * Its author knew the facts only as they showed, as in data of format 4. It counts in the rows that bindings lead to its own
         * too. A restated or linked fact may have shown under another source, so it cuts all earlier ones.
         */
        WIDE,
        /** The same beside a real value, which binds a linked placeholder and does not cut it. */
        FILLING,
        /** It cuts this peer's earlier updates of its origin row, also those that an old copy of the peer has not seen. */
        CLEARING
    }

    static final Reach[] REACHES = Reach.values();

    /** The latest source that it may cut. */
    Stamp latestCut() {
        return reach == Reach.EXACT ? target : at;
    }

    boolean isWide() {
        return reach == Reach.WIDE || reach == Reach.FILLING;
    }

    boolean cuts(Derivation derivation) {
        return cuts(derivation.fact) && !(row == OriginRow.GATHERED && at.isBefore(derivation.insertedIn));
    }

    /** Whether it cuts any derivation of a fact. */
    boolean cuts(Fact fact) {
        return column == fact.column()
                && aimsAt(fact)
                && !OriginRow.areRivals(row, fact.row())
                && !fact.others().hasOneAfter(at)
                && !(fact.value() instanceof Value.Null && !fact.is(Fact.FAILED))
                && (isUndo || !fact.is(Fact.ERASURE));
    }

    private boolean aimsAt(Fact fact) {
        if (reach == Reach.EXACT) {
            return target.equals(fact.source());
        }
        if (reach == Reach.CLEARING) {
            return fact.is(Fact.TIED)
                    && fact.conversions() == 0
                    && fact.row() == row
                    && fact.source().origin() == at.origin()
                    && fact.source().isBefore(at);
        }
        boolean isLinked = Policy.isLinked(fact.value());
        boolean isRestated = fact.is(Fact.RESTATED)
                && (target.origin() != at.origin() || fact.source().origin() == at.origin());
        boolean mayHaveShownSo = (isLinked || isRestated) && fact.source().isBefore(at);
        return (mayHaveShownSo || target.equals(fact.source())) && !(isLinked && reach == Reach.FILLING);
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
