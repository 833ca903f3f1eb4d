package org.crosswalk.admission;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.exchange.Candidates;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** Follows a row with a placeholder in its key to the rows that bindings have moved it to, where its history goes on. */
final class Moves {
    private final Trial.Court court;
    private final Map<RowId, List<Spell>> sequels = new HashMap<>();
    private final SetMultimap<RowId, RowId> cameFrom = LinkedHashMultimap.create();

    Moves(Trial.Court court) {
        this.court = court;
    }

    /** What showed before a transaction that waits must go on showing, even if exchange has archived it. */
    History history(RowId row) {
        History history = History.of(court, row, () -> sequels.computeIfAbsent(row, this::follow));
        for (Spell spell : history.spells()) {
            Stamp start = spell.start().stamp();
            if (court.isWaiting().test(start) && court.rows().thaw(row, start)) {
                return history(row);
            }
        }
        return history;
    }

    /** The rows that some row has been followed to. */
    Set<RowId> followed() {
        return cameFrom.keySet();
    }

    /** These rows, and those that have been followed to them. */
    Collection<RowId> withEarlier(Collection<RowId> changed) {
        if (cameFrom.isEmpty()) {
            return changed;
        }
        Set<RowId> all = new LinkedHashSet<>(changed);
        changed.forEach(row -> all.addAll(cameFrom.get(row)));
        return all;
    }

    private List<Spell> follow(RowId row) {
        Relation relation = court.tables().relation(row);
        List<List<Value>> choices = new ArrayList<>();
        for (int column : relation.table().key()) {
            Set<Value> values = new LinkedHashSet<>();
            addWithAliases(row.key().get(choices.size()), values);
            choices.add(values.stream().map(relation.type(column)::fitOrKeep).toList());
        }
        List<Spell> spells = new ArrayList<>();
        for (List<Value> key : Lists.cartesianProduct(choices)) {
            if (!key.equals(row.key())) {
                RowId next = RowId.of(relation, List.copyOf(key));
                cameFrom.put(next, row);
                spells.addAll(history(next).spells());
            }
        }
        return spells;
    }

    private void addWithAliases(Value value, Set<Value> values) {
        if (values.add(value) && Names.isBindable(value)) {
            Candidates.of(court.rows().get(RowId.alias(value)), court.policy(), _ -> true)
                    .forEach(candidate -> addWithAliases(candidate.entry().value(), values));
        }
    }
}
