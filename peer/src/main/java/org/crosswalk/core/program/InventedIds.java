package org.crosswalk.core.program;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Mapping.Term;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;

/** Compares what the placeholders in keys are made from under two definitions. */
public final class InventedIds {
    private InventedIds() {}

    /**
     * The key columns whose invented ids get other placeholders, as {@code peer.table.column}. Fills and edits stay with the old ones. If one
     * way of naming only goes or comes, so do its rows.
     */
    public static SortedSet<String> renamed(Network before, Network after) {
        SetMultimap<String, Object> old = namings(before);
        SetMultimap<String, Object> now =
                namings(after.after(before, Edition.stampAfter(before.since().clock()), false));
        return old.keySet().stream()
                .filter(column -> !now.get(column).containsAll(old.get(column))
                        && !old.get(column).containsAll(now.get(column)))
                .collect(Collectors.toCollection(TreeSet::new));
    }

    private static SetMultimap<String, Object> namings(Network network) {
        Atlas atlas = Atlas.of(network);
        SetMultimap<String, Object> byColumn = HashMultimap.create();
        atlas.numbers.versions().stream()
                .filter(version -> version.fate() == Fate.IN_FORCE)
                .flatMap(version -> new Rule(version, atlas).targets.stream())
                .forEach(head -> {
                    Table table = head.atom.table();
                    for (Term term : head.atom.terms()) {
                        if (table.key().contains(term.column()) && head.rule.isInvented(term.value())) {
                            byColumn.put(
                                    String.join(
                                            ".",
                                            head.rule.mapping.target(),
                                            table.name(),
                                            table.columns().get(term.column()).name()),
                                    naming(head.rule, term.value().slots().getFirst(), atlas));
                        }
                    }
                });
        return byColumn;
    }

    /** All of the definition that goes into a variable's placeholders. */
    private static Object naming(Rule rule, int variable, Atlas atlas) {
        Target holder = rule.targetOf(rule.holder(variable));
        if (!rule.naming(variable).isEmpty()) {
            return holder.standsForItsSource ? rule.tables[holder.anchor] : rule.naming(variable);
        }
        Set<Integer> frontier = requireNonNull(rule.frontiers().get(variable));
        Set<Integer> values = rule.sharedKey(variable).isEmpty() && atlas.recursion.deduces(holder.id)
                ? frontier
                : rule.sharedKey(variable);
        return List.of(
                rule.number,
                rule.placeOfInvention(variable),
                atlas.recursion.isAround(holder.table)
                        ? atlas.recursion.inventions().mark(rule, variable)
                        : Inventions.FINITE,
                values.stream()
                        .map(slot -> List.of(rule.tables[holder.spots[slot].atom()], holder.spots[slot].column()))
                        .toList(),
                values.isEmpty()
                        ? rule.sourcesOf(variable).stream()
                                .map(atom -> rule.tables[atom])
                                .toList()
                        : List.of());
    }
}
