package org.crosswalk.admission;

import static org.crosswalk.plan.Relation.EXISTS;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Predicate;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.jspecify.annotations.Nullable;

/**
 * Finds this peer's patches that their row may have left behind when it got another key. A rename arrives as the end of one row
 * and the start of another, so any transaction counts that does both in one table. A change of definition leaves no end: the
 * row that the patch was made in is then as if it had never been. A patch is also left behind in a row that lives on by a support
 * which its author had not seen, and so is the update that an old copy of this peer made of a row that it had deleted.
 */
final class Orphans {
    /** {@code renamer} is null if no transaction has taken the row away, and it is just not derived any more. */
    record Cause(@Nullable Stamp renamer) {}

    private record Removal(Stamp transaction, int table) {}

    private final Trial.Court court;
    private final Map<Removal, Boolean> bringsRows = new HashMap<>();

    /** It is good until the next row's history changes. */
    Orphans(Trial.Court court) {
        this.court = court;
    }

    /** Whether it is an update of this peer's whose row has gone, though another may have its key. */
    static boolean isLeftBehind(Spell spell, View view) {
        return spell.isEnteredHere()
                && spell.fact().is(Fact.TIED)
                && spell.end() == null
                && (view.values() == null || view.isStale(spell));
    }

    /** What has taken the row away from under this peer's patches; null if it has no orphans. */
    @Nullable
    Cause cause(View view) {
        for (int i = 0; i < view.spells.size(); i++) {
            Spell spell = view.spells.get(i);
            Cause cause = isLeftBehind(spell, view) ? cause(view, spell.fact()) : null;
            if (cause != null) {
                return cause;
            }
        }
        return null;
    }

    private @Nullable Cause cause(View view, Fact patch) {
        view.sources.forEach(source -> court.parts().rows().thaw(source.row));
        View whole = new View(view.id, new Histories(court), view.isHeld, false);
        Predicate<Spell> isItsRow = spell -> spell.column() == EXISTS && patch.belongsTo(spell.fact());
        if (whole.spells.stream().noneMatch(isItsRow)) {
            return new Cause(null);
        }
        Unit remover = whole.remover(isItsRow);
        if (remover == null) {
            return null;
        }
        Stamp removal = remover.stamp();
        boolean isListed = remover.isDirect()
                ? removal.isBefore(patch.source())
                : livesOn(whole, removal) || mayRename(removal, view.id.owner());
        return isListed ? new Cause(removal) : null;
    }

    private static boolean livesOn(View row, Stamp removal) {
        return row.values() != null
                && row.spells.stream().anyMatch(spell -> spell.column() == EXISTS && spell.covers(removal));
    }

    /** Whether a transaction that has taken a row from a table has also brought one. */
    boolean mayRename(Stamp transaction, int table) {
        return bringsRows.computeIfAbsent(new Removal(transaction, table), this::brings);
    }

    private boolean brings(Removal removal) {
        Stamp transaction = removal.transaction();
        Histories histories = new Histories(court);
        for (RowId row : court.touched().rowsOf(transaction)) {
            if (row.isOfTable() && row.owner() == removal.table()) {
                court.parts().rows().thaw(court.parts().rows().get(row));
                if (histories.of(row).spells.stream()
                        .anyMatch(spell -> spell.column() == EXISTS
                                && spell.start().stamp().equals(transaction))) {
                    return true;
                }
            }
        }
        return false;
    }
}
