package org.crosswalk.lab.reference;

import java.util.Comparator;
import org.crosswalk.exchange.Contributors;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** All that a rule can learn of one placement. {@code passes} is true too if no rule would ask. */
record Reading(Placement placement, int depth, boolean passes) {
    /** All that a rule can learn of it beside a carrier. */
    record Look(
            RowId spelt,
            Value asSpelt,
            Value placed,
            boolean isFailed,
            int depth,
            @Nullable Age age,
            Contributors adds) {}

    /** What decides which of several inputs carries a value. */
    record Age(
            boolean isEntered,
            Stamp source,
            Stamp reference,
            boolean isUpdate,
            boolean isCorrection,
            int table,
            boolean isByName,
            boolean isRestated) {
        static final Comparator<Age> LATEST_FIRST = Comparator.comparing(Age::isEntered)
                .thenComparing(Age::source)
                .thenComparing(Age::reference)
                .reversed();
    }

    Look look(boolean withAge, Contributors adds) {
        return new Look(
                placement.statement().row(),
                fact().value(),
                placement.value(),
                fact().is(Fact.FAILED),
                depth,
                withAge && fact().column() != Relation.EXISTS ? age() : null,
                adds);
    }

    Age age() {
        return new Age(
                !fact().is(Fact.DEFAULT | Fact.STOPGAP),
                fact().source(),
                fact().reference(),
                fact().isUpdate(),
                fact().isUpdate() && !fact().is(Fact.LOOKED_UP),
                OriginRow.table(fact().row()),
                fact().is(Fact.INVENTED | Fact.RECALLED),
                fact().is(Fact.RESTATED));
    }

    Fact fact() {
        return placement.fact();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Reading it
                && depth == it.depth
                && passes == it.passes
                && placement.equals(it.placement);
    }

    @Override
    public int hashCode() {
        return placement.hashCode() * 31 + 2 * depth + (passes ? 1 : 0);
    }
}
