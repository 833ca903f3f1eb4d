package org.crosswalk.plan;

import com.google.common.collect.Iterables;
import com.google.common.graph.Traverser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.network.Mapping;

/**
 * A patch outlives its row, and travels without it, since the row may be elsewhere: at its origin, or by another route. This says
 * where that cannot be so, and the patch would only tell a neighbour of a row that no mapping selects.
 */
public final class DeadEnds {
    private final Catalogue catalogue;
    private final Map<List<Relation>, Boolean> known = new HashMap<>();

    public DeadEnds(Catalogue catalogue) {
        this.catalogue = catalogue;
    }

    /**
     * Whether a patch leaves by this cell only with its row: from the table that the row was entered in, and into a dead end that
     * has not entered it. The correction of a parent is meant to outlast the child that it was made in.
     *
     * @param home the id of that table
     */
    public boolean needsRow(Rule rule, Rule.Cell cell, int home) {
        Relation from = rule.tableOf(cell);
        Relation to = rule.target();
        if (to == null || to.peer().equals(from.peer()) || rule.carries().needsOwnRecollections()) {
            return false;
        }
        boolean isOfTarget =
                catalogue.hasRelation(home) && catalogue.relation(home).peer().equals(to.peer());
        return home == from.id() || (!isOfTarget && leadsIntoOne(rule, cell));
    }

    /** Whether an erasure would go into a dead end that has not entered what it is aimed at, and so could erase nothing. */
    public boolean stopsErasure(Rule rule, Rule.Cell cell, int aimedAtOrigin) {
        Relation to = rule.target();
        return to != null && Ids.of(to.peer()) != aimedAtOrigin && leadsIntoOne(rule, cell);
    }

    /** Whether the target has rows from no third peer, and what it makes of this cell stays there or goes back to the same table. */
    public boolean leadsIntoOne(Rule rule, Rule.Cell cell) {
        Relation from = rule.tableOf(cell);
        Relation to = rule.target();
        return to != null
                && !to.peer().equals(from.peer())
                && known.computeIfAbsent(List.of(from, to), _ -> isDeadEnd(from, to));
    }

    private boolean isDeadEnd(Relation from, Relation to) {
        List<String> both = List.of(from.peer(), to.peer());
        if (mappings().anyMatch(mapping -> mapping.target().equals(to.peer()) && !both.contains(mapping.source()))) {
            return false;
        }
        Traverser<Relation> atTarget =
                Traverser.forGraph(table -> table.peer().equals(to.peer()) ? fedBy(table) : List.of());
        return Iterables.all(atTarget.breadthFirst(to), table -> table.peer().equals(to.peer()) || table.equals(from));
    }

    private List<Relation> fedBy(Relation table) {
        return mappings()
                .filter(mapping -> mapping.source().equals(table.peer())
                        && relations(mapping.source(), mapping.body()).anyMatch(table::equals))
                .flatMap(mapping -> relations(mapping.target(), mapping.head()))
                .toList();
    }

    private Stream<Relation> relations(String peer, List<Mapping.Atom> atoms) {
        return atoms.stream().map(atom -> catalogue.relation(peer, atom.table().name()));
    }

    private Stream<Mapping> mappings() {
        return catalogue.network().mappings().stream();
    }
}
