package org.crosswalk.admission;

import static org.crosswalk.plan.Relation.EXISTS;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Homes;
import org.crosswalk.plan.Names;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * Lists the ids that were filled in here for a row that has left them behind: its placeholder is no longer made, as after a
 * rename of the row or of a mapping, or a later row with the same key at the origin has it.
 */
record OrphanedFills(Trial.Court court, Listing listing, Orphans orphans) {
    /** These are rows whose histories have changed. */
    void note(Collection<RowId> changed, Histories histories) {
        Set<Value> placeholders = new LinkedHashSet<>();
        for (RowId row : changed) {
            if (row.kind() == RowId.Kind.ALIAS
                    || (row.isOfTable()
                            && row.key().stream().anyMatch(Names::isBindable)
                            && (!listing.isEmpty() || !hasOnlyLasted(histories.of(row))))) {
                row.key().stream()
                        .filter(value -> Names.isBindable(value) && (!row.isOfTable() || isIdOf(row, value)))
                        .forEach(name -> addFilled(name, histories, placeholders));
            }
        }
        placeholders.forEach(placeholder -> listing.note(placeholder, inWords(placeholder, histories)));
    }

    private static boolean hasOnlyLasted(History row) {
        return row.spells.stream().anyMatch(spell -> spell.column() == EXISTS)
                && row.spells.stream().noneMatch(spell -> spell.column() == EXISTS && spell.end() != null);
    }

    /** A row may have a fill by way of another placeholder that its own is bound to. */
    private static void addFilled(Value name, Histories histories, Set<Value> placeholders) {
        histories.forEachAlias(name, alias -> placeholders.add(alias.key().getFirst()));
    }

    /** Null unless its fill is an orphan. */
    private @Nullable String inWords(Value placeholder, Histories histories) {
        Row alias = histories.of(RowId.alias(placeholder)).row;
        // One that has ended because another row has taken over may have no spell.
        for (Derivation next : List.copyOf(alias.derivations())) {
            Fact fill = next.fact();
            Stamp source = fill.source();
            if (next.isLogged()
                    && fill.value().isReal()
                    && alias.cutters(fill, false).isEmpty()
                    && isOrphan(placeholder, fill)) {
                return "a key (%s filled in %s)"
                        .formatted(source.name(court.parts().catalogue()), Values.text(fill.value()));
            }
        }
        return null;
    }

    private boolean isOrphan(Value placeholder, Fact fill) {
        List<Spell> existences = new ArrayList<>();
        addExistences(placeholder, new HashSet<>(), existences);
        List<Spell> lasting =
                existences.stream().filter(spell -> spell.end() == null).toList();
        if (!lasting.isEmpty()) {
            // The same UNIQUE value is the same thing, but another row under the origin's key is not.
            return Policy.isLinked(placeholder)
                    && lasting.stream()
                            .allMatch(spell -> OriginRow.isKnown(spell.fact().row())
                                    && (OriginRow.isKnown(fill.row())
                                            ? OriginRow.areRivals(
                                                    fill.row(), spell.fact().row())
                                            : fill.source()
                                                    .isBefore(spell.fact().source())));
        }
        return existences.stream()
                .max(Comparator.comparing(spell -> Objects.requireNonNull(spell.end())))
                .map(last -> {
                    Unit remover = Objects.requireNonNull(last.end());
                    return !remover.isDirect()
                            && orphans.mayRename(remover.stamp(), last.spelt().owner());
                })
                .orElse(true);
    }

    /** Adds those, past ones too, of the rows that have the placeholder as their id, or another that is bound to it. */
    private void addExistences(Value placeholder, Set<RowId> seen, List<Spell> existences) {
        Rows rows = court.parts().rows();
        for (RowId row : court.parts().index().naming(placeholder)) {
            if (row.kind() == RowId.Kind.ALIAS && seen.add(row)) {
                addExistences(row.key().getFirst(), seen, existences);
            } else if (row.isOfTable() && isIdOf(row, placeholder)) {
                if (existencesOf(row).noneMatch(spell -> spell.end() == null)) {
                    rows.thaw(rows.get(row));
                }
                existencesOf(row).forEach(existences::add);
            }
        }
    }

    private Stream<Spell> existencesOf(RowId row) {
        return new Histories(court).of(row).spells.stream().filter(spell -> spell.column() == EXISTS);
    }

    private boolean isIdOf(RowId row, Value value) {
        return Homes.isIdOf(court.tables().relation(row), row.key(), value);
    }
}
