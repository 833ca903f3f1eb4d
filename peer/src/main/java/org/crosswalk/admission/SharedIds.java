package org.crosswalk.admission;

import static java.util.Objects.requireNonNull;
import static org.crosswalk.plan.Relation.EXISTS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Policy;
import org.crosswalk.plan.Names;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds the rows that have been given one id although their UNIQUE values say that they are two, as by fills at two peers. */
final class SharedIds {
    /** Rows as they are spelt that have a value in common, and the first unit that has brought one of them under the id. */
    private record Party(Set<Value> values, Unit first, boolean isNamed) {
        Party with(Party other) {
            Set<Value> all = new HashSet<>(values);
            all.addAll(other.values);
            return new Party(all, Collections.min(List.of(first, other.first)), isNamed || other.isNamed);
        }
    }

    private SharedIds() {}

    /** One unit for each of the rows that this column tells apart in a view; none if they are one. */
    static List<Unit> claimants(View view, int column) {
        List<Party> parties = new ArrayList<>(2);
        for (History source : view.sources) {
            Party next = partyOf(view, source, column);
            for (int i = parties.size() - 1; next != null && i >= 0; i--) {
                next = Collections.disjoint(next.values(), parties.get(i).values())
                        ? next
                        : next.with(parties.remove(i));
            }
            if (next != null) {
                parties.add(next);
            }
        }
        return parties.size() > 1 && parties.stream().anyMatch(Party::isNamed)
                ? parties.stream().map(Party::first).toList()
                : List.of();
    }

    private static @Nullable Party partyOf(View view, History source, int column) {
        List<Value> key = source.row.id().key();
        Set<Value> values = new HashSet<>();
        List<Unit> starts = new ArrayList<>(1);
        for (Spell spell : view.spells) {
            Fact fact = spell.fact();
            // A code that has been undone still has its echo for a while, and that is no other row.
            boolean isPatch = spell.column() == column && fact.is(Fact.PATCH);
            if (spell.history().equals(source) && (isPatch || view.isOn(spell))) {
                if (spell.column() == EXISTS) {
                    starts.add(requireNonNull(view.histories.withBinders(spell.start(), key, view.isHeld)));
                } else if (spell.column() == column && fact.statesValue()) {
                    values.add(fact.value());
                }
            }
        }
        boolean isNamed = key.stream().anyMatch(value -> Names.isBindable(value) && !Policy.isLinked(value));
        return values.isEmpty() || starts.isEmpty() ? null : new Party(values, Collections.min(starts), isNamed);
    }
}
