package org.crosswalk.plan;

import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.network.Mapping;
import org.crosswalk.plan.Flows.Column;
import org.jspecify.annotations.Nullable;

/**
 * What the rows of a table that is routed by subject can say about others.
 *
 * @param subject the position of the subject in the key
 * @param role see {@link Subject}
 * @param columns the cells that some mapping carries into a shared parent, as an exam's credits may become its course's
 */
public record Spill(int subject, long role, List<Integer> columns) {
    /** For those tables of the network that their peers' guards route. */
    static Map<Relation, Spill> of(Catalogue catalogue) {
        Map<Column, List<Column>> sources = new HashMap<>();
        List<Column> ofParents = new ArrayList<>();
        Map<Relation, Subject> subjects = new HashMap<>();
        for (Drafts.Draft draft : catalogue.drafts().all) {
            Body body = draft.body();
            addSources(catalogue, draft.mapping(), body, sources);
            Guard guard = draft.guard();
            for (int i = 0; guard != null && i < body.atoms().size(); i++) {
                Body.Atom atom = body.atoms().get(i);
                Subject subject = Subject.in(body, atom, guard.subject());
                if (guard.isShared(atom)) {
                    atom.slots().forEach(slot -> ofParents.add(new Column(atom.relation(), atom.columnOf(slot))));
                } else if (subject != null) {
                    subjects.putIfAbsent(atom.relation(), subject);
                }
            }
        }
        Set<Column> shared = new HashSet<>();
        Traverser.<Column>forGraph(column -> sources.getOrDefault(column, List.of()))
                .breadthFirst(ofParents)
                .forEach(shared::add);
        Map<Relation, Spill> spills = new HashMap<>();
        subjects.forEach((table, subject) -> {
            if (!shared.contains(new Column(table, subject.column()))) {
                List<Integer> cells = IntStream.range(0, table.table().columns().size())
                        .filter(column -> table.keyPosition(column) < 0 && shared.contains(new Column(table, column)))
                        .boxed()
                        .toList();
                spills.put(table, new Spill(table.keyPosition(subject.column()), subject.role(), cells));
            }
        });
        return spills;
    }

    /** For each table of a peer, by its id, the positions in its key at which neighbours' mappings name a shared parent. */
    public static Map<Integer, List<Integer>> parentPositions(Catalogue catalogue, String peer) {
        Map<Integer, List<Integer>> found = new HashMap<>();
        for (Mapping mapping : catalogue.network().mappings()) {
            Guard guard = mapping.target().equals(peer) ? Guard.of(mapping, catalogue) : null;
            for (Head head :
                    guard == null ? List.<Head>of() : Heads.of(mapping, guard.body(), catalogue, Inventor.Key::term)) {
                found.merge(
                        head.relation().id(),
                        parentPositions(guard, head).boxed().toList(),
                        (some, more) -> Stream.concat(some.stream(), more.stream())
                                .distinct()
                                .sorted()
                                .toList());
            }
        }
        return found;
    }

    static IntStream parentPositions(@Nullable Guard guard, Head head) {
        List<Integer> ofParents = guard == null || !head.ifPlaceholder().isEmpty()
                ? List.of()
                : guard.body().atoms().stream()
                        .filter(guard::isShared)
                        .flatMap(Body.Atom::slots)
                        .toList();
        return IntStream.range(0, head.key().size())
                .filter(i -> head.key().get(i).slots().stream().anyMatch(ofParents::contains));
    }

    private static void addSources(Catalogue catalogue, Mapping mapping, Body body, Map<Column, List<Column>> sources) {
        for (Mapping.Atom head : mapping.head()) {
            Relation relation =
                    catalogue.relation(mapping.target(), head.table().name());
            for (Mapping.Term term : head.terms()) {
                List<Column> of = sources.computeIfAbsent(new Column(relation, term.column()), _ -> new ArrayList<>());
                term.value().slots().forEach(slot -> of.addAll(Flows.sources(body, slot)));
            }
        }
    }
}
