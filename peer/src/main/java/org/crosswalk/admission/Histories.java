package org.crosswalk.admission;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.crosswalk.exchange.Index;
import org.crosswalk.exchange.NewColumns;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/** The histories of the rows that one trial looks at, and what placeholders resolve to under a choice of holds. */
final class Histories {
    final Tables tables;
    final Policy policy;
    final Catalogue catalogue;
    private final Rows rows;
    private final Index index;
    private final NewColumns newColumns;
    private final Map<RowId, History> known = new HashMap<>();
    private final Map<Value, Set<RowId>> reachable = new HashMap<>();

    Histories(Trial.Court court) {
        tables = court.tables();
        policy = court.parts().policy();
        catalogue = court.parts().catalogue();
        rows = court.parts().rows();
        newColumns = court.newColumns();
        index = court.parts().index();
    }

    History of(RowId row) {
        History history = known.get(row);
        if (history == null) {
            boolean mayLackDefaults = row.isOfTable() && !newColumns.isEmpty();
            if (mayLackDefaults) {
                rows.thaw(rows.get(row));
            }
            history = new History(rows.get(row), policy);
            if (mayLackDefaults) {
                history.suppose(newColumns);
            }
            known.put(row, history);
        }
        return history;
    }

    /** Brings back what is archived of all the rows so far, and returns whether there was any. */
    boolean thaw() {
        boolean hasThawed = false;
        for (History history : known.values()) {
            hasThawed |= rows.thaw(history.row);
        }
        return hasThawed;
    }

    /** Adds the rows of tables on which the histories of these rows can bear. */
    void addAffected(Collection<RowId> changed, Set<RowId> affected) {
        Set<RowId> seen = new HashSet<>();
        changed.forEach(row -> addAffected(row, affected, seen));
    }

    Value resolve(Value value, Predicate<Unit> isHeld) {
        Value resolved = value;
        for (Spell binding = binding(resolved, isHeld); binding != null; binding = binding(resolved, isHeld)) {
            resolved = binding.value();
        }
        return resolved;
    }

    RowId resolve(RowId row, Predicate<Unit> isHeld) {
        List<Value> key = row.key();
        for (int i = 0; i < key.size(); i++) {
            Value resolved = resolve(key.get(i), isHeld);
            if (!resolved.equals(key.get(i))) {
                Relation table = tables.relation(row);
                key = new ArrayList<>(key);
                key.set(i, table.type(table.table().key().get(i)).fitOrKeep(resolved));
            }
        }
        return key.equals(row.key()) ? row : new RowId(row.kind(), row.owner(), List.copyOf(key));
    }

    /** The later of a unit and the writers of the aliases that resolving these values reads. */
    @Nullable
    Unit withBinders(@Nullable Unit unit, List<Value> values, Predicate<Unit> isHeld) {
        Unit latest = unit;
        for (Value value : values) {
            for (Value name = value; Names.isBindable(name); ) {
                RowId alias = RowId.alias(name);
                Spell best = binding(name, isHeld);
                for (Spell spell : of(alias).spells) {
                    Unit end = spell.end();
                    if (end != null
                            && (best == null || policy.compare(alias, spell, best) < 0)
                            && !isHeld.test(end)
                            && History.hasStarted(spell, isHeld, false)) {
                        latest = Unit.later(latest, end);
                    }
                }
                latest = best == null ? latest : Unit.later(latest, best.start());
                name = best == null ? Value.NULL : best.value();
            }
        }
        return latest;
    }

    /** Visits the aliases that resolving a value reads under any choice of holds. */
    void forEachAlias(Value value, Consumer<RowId> action) {
        if (Names.isBindable(value)) {
            reachable(value).forEach(action);
        }
    }

    private Set<RowId> reachable(Value name) {
        Set<RowId> aliases = reachable.get(name);
        if (aliases == null) {
            aliases = new LinkedHashSet<>(List.of(RowId.alias(name)));
            for (Spell spell : of(RowId.alias(name)).spells) {
                if (Names.isBindable(spell.value())) {
                    aliases.addAll(reachable(spell.value()));
                }
            }
            reachable.put(name, aliases);
        }
        return aliases;
    }

    /** The best binding that is on. Each is lower than what it binds, so no chain is a loop. */
    @Nullable
    Spell binding(Value name, Predicate<Unit> isHeld) {
        if (!Names.isBindable(name)) {
            return null;
        }
        History alias = of(RowId.alias(name));
        Spell best = null;
        for (int i = 0; i < alias.spells.size(); i++) {
            Spell next = alias.spells.get(i);
            best = alias.isOn(next, isHeld, false) && isBetter(alias.row.id(), next, best, false) ? next : best;
        }
        return best;
    }

    boolean isBetter(RowId row, Spell spell, @Nullable Spell best, boolean namesCount) {
        if (best == null) {
            return true;
        }
        int order = policy.compare(row, spell, best, namesCount);
        order = order != 0 ? order : best.start().compareTo(spell.start());
        return (order != 0
                        ? order
                        : Comparators.lexicographical(Values::compare)
                                .compare(spell.spelt().key(), best.spelt().key()))
                < 0;
    }

    private void addAffected(RowId row, Set<RowId> affected, Set<RowId> seen) {
        if (!seen.add(row)) {
            return;
        }
        if (row.isOfTable()) {
            affected.add(row);
            List<RowId> places = rows.get(row).places();
            if (!places.isEmpty()) {
                affected.addAll(places);
            }
        } else if (row.kind() == RowId.Kind.ALIAS) {
            index.naming(row.key().getFirst()).forEach(naming -> addAffected(naming, affected, seen));
        }
    }
}
