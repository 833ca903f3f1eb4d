package org.crosswalk.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.graph.Traverser;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.network.Mapping;

/** Finds the tables of the network whose rows may open a {@link Guard}, at their own peer or further on. */
public final class Routing {
    private Routing() {}

    /** Their ids. A parent that is only joined, as a student is with an enrolment, routes nobody. */
    public static Set<Integer> tables(Catalogue catalogue) {
        Set<Integer> guards = new HashSet<>();
        Multimap<Integer, Integer> feeders = HashMultimap.create();
        for (Drafts.Draft draft : catalogue.drafts().all) {
            Mapping mapping = draft.mapping();
            Body body = draft.body();
            Guard guard = draft.guard();
            if (guard != null) {
                guards.add(guard.atom().relation().id());
            }
            List<Integer> children = body.atoms().stream()
                    .filter(atom -> !Guard.isParent(body, atom))
                    .map(atom -> atom.relation().id())
                    .toList();
            for (Mapping.Atom head : mapping.head()) {
                feeders.putAll(
                        catalogue
                                .relation(mapping.target(), head.table().name())
                                .id(),
                        children);
            }
        }
        Set<Integer> all = new HashSet<>();
        Traverser.<Integer>forGraph(feeders::get).breadthFirst(guards).forEach(all::add);
        return all;
    }
}
