package org.crosswalk.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Which tables' rows stand for which. A row whose key was computed on its way round a cycle cannot be recognised by that key
 * when it comes back, so it is recognised by where it must have been.
 */
final class Lineage {
    private final Map<Body, List<Head>> mappings;
    private final Flows flows;

    /** For each table, those whose rows a mapping turns into its own. Most networks never need it. */
    private final SetMultimap<Relation, Relation> parents = HashMultimap.create();

    Lineage(Map<Body, List<Head>> mappings, Flows flows) {
        this.mappings = mappings;
        this.flows = flows;
    }

    /** See {@link Rule#echoes}. A mapping within one peer is recursion that somebody has asked for, and makes no echo. */
    Set<Integer> echoes(Body body, Head head) {
        Relation target = head.relation();
        Relation source = Rules.driver(body, head);
        if (source.peer().equals(target.peer()) || !head.ifPlaceholder().isEmpty() || !closesComputedKey(body, head)) {
            return Set.of();
        }
        if (parents.isEmpty()) {
            mappings.forEach((from, heads) -> heads.forEach(to -> parents.put(to.relation(), Rules.driver(from, to))));
        }
        return ImmutableSortedSet.copyOf(Sets.difference(origins(source, Set.of()), origins(source, Set.of(target))));
    }

    /** The peers whose rows can reach a table without passing through those to avoid. */
    private Set<Integer> origins(Relation table, Set<Relation> avoided) {
        Set<Integer> origins = new HashSet<>();
        Traverser.<Relation>forGraph(child -> Sets.difference(parents.get(child), avoided))
                .breadthFirst(table)
                .forEach(ancestor -> origins.add(Ids.of(ancestor.peer())));
        return origins;
    }

    private boolean closesComputedKey(Body body, Head head) {
        Relation target = head.relation();
        return target.table().key().stream()
                .anyMatch(column -> flows.makers(target, column) > 0
                        && Term.slotsOf(head.termsOf(List.of(column))).stream()
                                .anyMatch(slot -> flows.returns(body, slot, target, column)));
    }
}
