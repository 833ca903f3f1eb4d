package org.crosswalk.exchange;

import java.util.List;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** A fact as it competes in a cell. */
public interface Contender {
    Fact fact();

    /** The fact's value, or what a binding has put in its place. */
    Value value();

    /** The row in which the fact is spelt. */
    RowId spelt();

    /** Whether it is a {@linkplain Fact#isChosenPlaceholder chosen placeholder} that has no real id yet. */
    default boolean showsChosenPlaceholder() {
        return fact().isChosenPlaceholder() && !value().isReal();
    }

    /** Whether it stands among these, which may include the facts of its row's existence. */
    default boolean standsAmong(List<? extends Contender> others) {
        for (int i = 0; fact().conversions() > 0 && i < others.size(); i++) {
            Contender other = others.get(i);
            if (other.fact().conversions() < fact().conversions()
                    && other.fact().outranks(fact(), other.spelt().equals(spelt()))) {
                return false;
            }
        }
        return true;
    }

    /** Whether it can win its cell among these. */
    default boolean competesAmong(List<? extends Contender> others) {
        for (int i = 0; i < others.size(); i++) {
            if (others.get(i).fact().overrides(fact()) && !others.get(i).isStaleAmong(others)) {
                return false;
            }
        }
        return standsAmong(others) && !isStaleAmong(others);
    }

    /** Whether it is an update of another row with this key than those whose existence is among these. */
    default boolean isStaleAmong(List<? extends Contender> others) {
        boolean isStale = false;
        for (int i = 0; fact().is(Fact.TIED) && i < others.size(); i++) {
            Fact other = others.get(i).fact();
            if (other.column() == Relation.EXISTS) {
                if (fact().belongsTo(other)) {
                    return false;
                }
                isStale = true;
            }
        }
        return isStale;
    }
}
