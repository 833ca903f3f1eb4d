package org.crosswalk.admission;

import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;

/**
 * Recognises a remote transaction that only inserts rows, one of which breaks a rule by itself. It is held at once and no appeal
 * lifts that, so its rows bear on others only while nothing is held.
 */
final class Doom {
    private Doom() {}

    static boolean isDoomed(Stamp transaction, Set<RowId> rows, Histories histories) {
        if (histories.policy.isOwn(transaction) || histories.policy.isStrict(transaction)) {
            return false;
        }
        Unit unit = new Unit(transaction, false);
        boolean isBroken = false;
        for (RowId row : rows) {
            View view = View.unheld(row, histories);
            boolean isItsInsert = view.sources.stream()
                    .flatMap(source -> source.spells.stream())
                    .allMatch(
                            spell -> unit.equals(spell.source()) && unit.equals(spell.start()) && spell.end() == null);
            if (!isItsInsert) {
                return false;
            }
            isBroken |= view.values() != null
                    && view.violations().stream().anyMatch(violation -> isOfItsMaking(view, violation.columns(), unit));
        }
        return isBroken;
    }

    /** No binding has a part in the values, or is later than they are and so blamed first. */
    private static boolean isOfItsMaking(View view, List<Integer> columns, Unit unit) {
        return columns.stream().allMatch(column -> {
                    Spell shown = view.shown(column);
                    return column != Relation.EXISTS
                            && view.relation.keyPosition(column) < 0
                            && (shown == null || !Names.isBindable(shown.fact().value()));
                })
                && view.writers(columns).stream().allMatch(unit::equals);
    }
}
