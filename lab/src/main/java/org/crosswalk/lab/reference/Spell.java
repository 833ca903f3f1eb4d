package org.crosswalk.lab.reference;

import java.util.stream.Stream;
import org.crosswalk.exchange.Fact;
import org.jspecify.annotations.Nullable;

/** A time in which a fact stood, as seen at the ends of transactions. {@code end} is null while it lasts. */
record Spell(
        Statement statement,
        Unit source,
        Unit start,
        @Nullable Unit end) {
    Fact fact() {
        return statement.fact();
    }

    /** The other transactions that its value was computed from. */
    Stream<Unit> operands(Site site) {
        return fact().others().transactions().stream().map(other -> Unit.of(site, other, true));
    }

    /** Whether it stands when that unit's transaction has run. */
    boolean standsAfter(Unit unit) {
        return !unit.stamp().isBefore(start.stamp())
                && (end == null || unit.stamp().isBefore(end.stamp()));
    }

    /** Whether it is of a real value that is no default. */
    boolean isFirm() {
        return statement.asSpelt().isReal() && !fact().is(Fact.DEFAULT);
    }
}
