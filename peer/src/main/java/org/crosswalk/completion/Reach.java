package org.crosswalk.completion;

import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Network;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Relation;

/** Which of this peer's tables a change in some table of the network can affect, going by the mappings alone. */
final class Reach {
    /** The direction of a link on which a message is stuck. */
    record Cut(int sender, int addressee) {}

    private record Question(int table, Set<Cut> cuts) {}

    private static final int MAX_ANSWERS = 4_096;

    private final Catalogue catalogue;
    private final String self;
    private final Map<Relation, List<Relation>> feeds = new HashMap<>();
    private final Map<Question, List<Relation>> answers = new HashMap<>();

    Reach(Catalogue catalogue, String self) {
        this.catalogue = catalogue;
        this.self = self;
    }

    /**
     * Whether nobody should wait for a peer: it has one neighbour, and is a laptop, or writes there only tables that it is fed
     * from.
     */
    static boolean isLeaf(Network network, String peer) {
        Set<String> read = new HashSet<>();
        Set<String> written = new HashSet<>();
        for (Mapping mapping : network.mappings()) {
            if (mapping.target().equals(peer) && !mapping.source().equals(peer)) {
                mapping.body().forEach(atom -> read.add(atom.table().name()));
            } else if (mapping.source().equals(peer) && !mapping.target().equals(peer)) {
                mapping.head().forEach(atom -> written.add(atom.table().name()));
            }
        }
        return network.neighbours(peer).size() == 1
                && (network.peer(peer).link() == null || read.isEmpty() || read.containsAll(written));
    }

    /** By routes that use none of these links, and pass through no other peer that one of them leads to. */
    List<Relation> around(int table, Set<Cut> cuts) {
        if (answers.size() > MAX_ANSWERS) {
            answers.clear();
        }
        return answers.computeIfAbsent(new Question(table, cuts), _ -> {
            Set<Integer> absent = new HashSet<>();
            cuts.forEach(cut -> absent.add(cut.addressee()));
            return search(
                    catalogue.relation(table),
                    (from, to) -> from.peer().equals(to.peer())
                            || (to.peer().equals(self)
                                    ? !cuts.contains(new Cut(Ids.of(from.peer()), Ids.of(self)))
                                    : !absent.contains(Ids.of(to.peer()))));
        });
    }

    private List<Relation> search(Relation start, BiPredicate<Relation, Relation> isUsable) {
        if (feeds.isEmpty()) {
            catalogue.network().mappings().forEach(this::add);
            catalogue.relations().forEach(this::addRekeying);
        }
        List<Relation> found = new ArrayList<>();
        Traverser.<Relation>forGraph(from -> feeds.getOrDefault(from, List.of()).stream()
                        .filter(to -> isUsable.test(from, to))
                        .toList())
                .breadthFirst(start)
                .forEach(found::add);
        return found.stream().filter(relation -> relation.peer().equals(self)).toList();
    }

    private void add(Mapping mapping) {
        for (Mapping.Atom body : mapping.body()) {
            mapping.head()
                    .forEach(head -> feed(
                            catalogue.relation(mapping.source(), body.table().name()),
                            catalogue.relation(mapping.target(), head.table().name())));
        }
    }

    /** A parent with a UNIQUE rule may replace a placeholder in its children. */
    private void addRekeying(Relation child) {
        child.table().foreignKeys().stream()
                .map(key -> catalogue.relation(child.peer(), key.parent()))
                .filter(parent -> !parent.table().uniques().isEmpty())
                .forEach(parent -> feed(parent, child));
    }

    private void feed(Relation from, Relation to) {
        feeds.computeIfAbsent(from, _ -> new ArrayList<>()).add(to);
    }
}
