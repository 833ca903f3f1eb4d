package org.crosswalk.admission;

import static org.crosswalk.plan.Relation.EXISTS;

import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.plan.Names;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/** Lists the ids that were filled in here for a placeholder which the mappings no longer make, as after a rename of one. */
record OrphanedFills(Trial.Court court, Listing listing) {
    /** These are rows whose histories have changed. */
    void note(Collection<RowId> changed, Histories histories) {
        Set<Value> placeholders = new LinkedHashSet<>();
        for (RowId row : changed) {
            if (row.kind() == RowId.Kind.ALIAS
                    || (row.isOfTable()
                            && row.key().stream().anyMatch(Names::isBindable)
                            && (!listing.isEmpty() || !hasExistence(histories.of(row))))) {
                row.key().stream().filter(Names::isBindable).forEach(placeholders::add);
            }
        }
        placeholders.forEach(placeholder -> listing.note(placeholder, inWords(placeholder, histories)));
    }

    /** Null unless its fill is an orphan. */
    private @Nullable String inWords(Value placeholder, Histories histories) {
        for (Spell fill : histories.of(RowId.alias(placeholder)).spells) {
            if (fill.isEnteredHere() && fill.end() == null && !wasEverMade(placeholder, new HashSet<>())) {
                return "a key (%s filled in %s)"
                        .formatted(fill.fact().source().name(court.parts().catalogue()), Values.text(fill.value()));
            }
        }
        return null;
    }

    /** A row may have it by way of another placeholder that is bound to it. */
    private boolean wasEverMade(Value placeholder, Set<RowId> seen) {
        Rows rows = court.parts().rows();
        for (RowId row : court.parts().index().naming(placeholder)) {
            if (row.kind() == RowId.Kind.ALIAS
                    && seen.add(row)
                    && wasEverMade(row.key().getFirst(), seen)) {
                return true;
            }
            if (row.isOfTable() && row.key().contains(placeholder)) {
                rows.thaw(rows.get(row));
                if (hasExistence(new Histories(court).of(row))) {
                    return true;
                }
            }
        }
        return false;
    }

    private static boolean hasExistence(History history) {
        return history.spells.stream().anyMatch(spell -> spell.column() == EXISTS);
    }
}
