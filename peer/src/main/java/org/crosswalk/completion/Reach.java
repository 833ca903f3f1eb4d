package org.crosswalk.completion;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Supplier;
import org.crosswalk.network.Mapping;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Ways;

/** Whether live routes lead from a table of the network to one of this peer's, going by the mappings alone. */
final class Reach {
    /** The direction of a link on which a message is stuck. */
    record Cut(int sender, int addressee) {
        static Cut of(Claim claim) {
            return new Cut(claim.sender(), claim.addressee());
        }

        static Cut of(Mapping mapping) {
            return new Cut(Ids.of(mapping.source()), Ids.of(mapping.target()));
        }
    }

    private record Question(int from, int to, Set<Cut> cuts) {}

    private record Node(int table, int peer) {
        static Node of(Relation relation) {
            return new Node(relation.id(), Ids.of(relation.peer()));
        }
    }

    private static final int MAX_ANSWERS = 4_096;

    private final Catalogue catalogue;
    private final Supplier<Ways> ways;
    private final Map<Integer, List<Node>> feeders = new HashMap<>();
    private final Map<Question, Boolean> answers = new HashMap<>();

    Reach(Catalogue catalogue, Supplier<Ways> ways) {
        this.catalogue = catalogue;
        this.ways = ways;
    }

    /** By a route that uses none of these links, and passes through no peer that one of them leads to, but for its two ends. */
    boolean leadsAround(int origin, int from, Relation to, Set<Cut> cuts) {
        if (answers.size() > MAX_ANSWERS) {
            answers.clear();
        }
        return answers.computeIfAbsent(new Question(from, to.id(), cuts), _ -> search(origin, from, Node.of(to), cuts));
    }

    boolean usesAny(List<Integer> route, Set<Cut> cuts) {
        return route.stream().anyMatch(mapping -> cuts.contains(Cut.of(catalogue.mapping(mapping))));
    }

    /** Whether a route of mappings uses one of these links, or passes through a peer that one of them leads to. */
    boolean isCut(List<Integer> route, Set<Cut> cuts) {
        for (int hop = 0; hop < route.size(); hop++) {
            Cut link = Cut.of(catalogue.mapping(route.get(hop)));
            if (cuts.contains(link) || (hop > 0 && cuts.stream().anyMatch(cut -> cut.addressee() == link.sender()))) {
                return true;
            }
        }
        return false;
    }

    /** Goes backwards from the goal, since most edits come from nearby. */
    private boolean search(int origin, int from, Node goal, Set<Cut> cuts) {
        Set<Integer> absent = new HashSet<>();
        cuts.forEach(cut -> absent.add(cut.addressee()));
        Set<Integer> seen = new HashSet<>(Set.of(goal.table()));
        Queue<Node> next = new ArrayDeque<>(List.of(goal));
        for (Node node = next.poll(); node != null && !seen.contains(from); node = next.poll()) {
            for (Node feeder : feeders(node)) {
                boolean isLive = feeder.peer() == node.peer()
                        || (node.peer() == goal.peer() || node.peer() == origin
                                ? !cuts.contains(new Cut(feeder.peer(), node.peer()))
                                : !absent.contains(node.peer()));
                if (isLive && seen.add(feeder.table())) {
                    next.add(feeder);
                }
            }
        }
        return seen.contains(from);
    }

    private List<Node> feeders(Node node) {
        return feeders.computeIfAbsent(
                node.table(),
                table -> ways.get().feeders(catalogue.relation(table)).stream()
                        .map(Node::of)
                        .toList());
    }
}
