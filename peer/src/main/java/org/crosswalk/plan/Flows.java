package org.crosswalk.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.Predicate;
import org.crosswalk.value.Expression;

/** How values flow between the columns of the whole network: which lie on cycles, and which can hold placeholders. */
final class Flows {
    record Column(Relation relation, int column) {}

    private static final class Node {
        final Column column;
        final List<Node> successors = new ArrayList<>(2);
        final List<Node> predecessors = new ArrayList<>(2);
        final List<Node> sharesIdsWith = new ArrayList<>(0);
        int cycle = -1;
        long family;
        boolean mayBePlaceholder;
        boolean mayBeBindable;

        Node(Column column) {
            this.column = column;
        }
    }

    private final Map<Column, Node> nodes = new LinkedHashMap<>();
    /** The cycles that can make rows, and whether they can from real values, and not only as placeholder parents. */
    private final Map<Integer, Boolean> cyclesWithKeys = new HashMap<>();

    private final SetMultimap<Integer, Expression> makersOnCycle = HashMultimap.create();
    private final SetMultimap<Integer, Term> inventorsOnCycle = HashMultimap.create();
    private final Multiset<Integer> columnsOnCycle = HashMultiset.create();
    private final Map<Integer, Set<Node>> downstream = new HashMap<>();

    Flows(Map<Body, List<Head>> mappings) {
        mappings.forEach((body, heads) -> heads.forEach(head -> add(body, head)));
        findCycles();
        mappings.forEach((body, heads) -> heads.forEach(head -> noteKeyedCycles(body, head)));
        spreadPlaceholders(mappings);
        mappings.forEach((body, heads) -> heads.forEach(head -> head.terms().forEach((column, term) -> {
            if (isEndless(body, head.relation(), column, term)) {
                int cycle = node(head.relation(), column).cycle;
                if (term instanceof Term.Computed computed) {
                    makersOnCycle.put(cycle, computed.expression());
                } else {
                    inventorsOnCycle.put(cycle, term);
                }
            }
        })));
    }

    /** The body columns that bind a slot. */
    static List<Column> sources(Body body, int slot) {
        List<Column> sources = new ArrayList<>(2);
        for (Body.Atom atom : body.atoms()) {
            int column = atom.columnOf(slot);
            if (column >= 0) {
                sources.add(new Column(atom.relation(), column));
            }
        }
        return sources;
    }

    /** Whether what is put into this column can come back into the slot. */
    boolean returns(Body body, int slot, Relation relation, int column) {
        int cycle = node(relation, column).cycle;
        return sources(body, slot).stream().anyMatch(source -> node(source).cycle == cycle);
    }

    /** Whether the term makes a new value from an old one on a cycle through a key, and so perhaps rows without end. */
    boolean isEndless(Body body, Relation relation, int column, Term term) {
        return term.converts()
                && !(term instanceof Term.Rooted)
                && cyclesWithKeys.containsKey(node(relation, column).cycle)
                && term.slots().stream().anyMatch(slot -> returns(body, slot, relation, column));
    }

    boolean makesRowsFromRealValues(Relation relation, int column) {
        return cyclesWithKeys.getOrDefault(node(relation, column).cycle, false);
    }

    /** How many different expressions make new values on the cycle of this column. */
    int makers(Relation relation, int column) {
        return makersOnCycle.get(node(relation, column).cycle).size();
    }

    /** How many different terms invent values on it. */
    int inventors(Relation relation, int column) {
        return inventorsOnCycle.get(node(relation, column).cycle).size();
    }

    int columnsOnCycle(Relation relation, int column) {
        return columnsOnCycle.count(node(relation, column).cycle);
    }

    long family(Column column) {
        Node start = node(column);
        if (start.family == 0) {
            long family = Long.MAX_VALUE;
            List<Node> members = new ArrayList<>();
            for (Node member :
                    Traverser.<Node>forGraph(node -> node.sharesIdsWith).breadthFirst(start)) {
                family = Math.min(family, Ids.wide(member.column.relation().name(member.column.column())));
                members.add(member);
            }
            for (Node member : members) {
                member.family = family;
            }
        }
        return start.family;
    }

    boolean mayBeBindable(Relation relation, int column) {
        return node(relation, column).mayBeBindable;
    }

    boolean mayBePlaceholder(Body body, Term term) {
        return !(term instanceof Term.Computed)
                || term.slots().stream()
                        .anyMatch(slot -> sources(body, slot).stream().allMatch(c -> node(c).mayBePlaceholder));
    }

    private boolean mayBeBindable(Body body, Term term) {
        return switch (term) {
            case Term.Invented invented -> invented.sort() != Names.Sort.LOOSE;
            case Term.Rooted _ -> true;
            case Term.Computed _ ->
                term.slots().stream()
                        .anyMatch(slot -> sources(body, slot).stream().allMatch(c -> node(c).mayBeBindable));
        };
    }

    private void add(Body body, Head head) {
        head.terms().forEach((column, term) -> {
            Node to = node(head.relation(), column);
            for (int slot : term.slots()) {
                for (Column source : sources(body, slot)) {
                    Node from = node(source);
                    from.successors.add(to);
                    to.predecessors.add(from);
                    if (!term.converts() && isId(source) && isId(to.column)) {
                        from.sharesIdsWith.add(to);
                        to.sharesIdsWith.add(from);
                    }
                }
            }
        });
    }

    private void findCycles() {
        Cycles.of(nodes.values(), node -> node.successors, node -> node.predecessors)
                .forEach((node, cycle) -> {
                    node.cycle = cycle;
                    columnsOnCycle.add(cycle);
                });
    }

    /** A cycle makes new rows if the rows that it passes through are keyed by what it carries, or by something made from that. */
    private void noteKeyedCycles(Body body, Head head) {
        List<Integer> key = Term.slotsOf(head.key());
        head.terms().forEach((column, term) -> {
            Node node = node(head.relation(), column);
            Predicate<Integer> returns = slot -> returns(body, slot, head.relation(), column);
            if (key.stream().anyMatch(returns)
                    || (term.slots().stream().anyMatch(returns)
                            && key.stream().anyMatch(slot -> feeds(node, body, slot)))) {
                cyclesWithKeys.merge(node.cycle, head.ifPlaceholder().isEmpty(), Boolean::logicalOr);
            }
        });
    }

    /** Whether anything that goes round the cycle of this node can end up in the slot. */
    private boolean feeds(Node node, Body body, int slot) {
        Set<Node> fed = downstream.computeIfAbsent(
                node.cycle,
                _ -> Sets.newHashSet(
                        Traverser.<Node>forGraph(from -> from.successors).breadthFirst(node)));
        return sources(body, slot).stream().map(this::node).anyMatch(fed::contains);
    }

    private void spreadPlaceholders(Map<Body, List<Head>> mappings) {
        Map<Relation, List<Map.Entry<Body, List<Head>>>> readers = new HashMap<>();
        for (Map.Entry<Body, List<Head>> mapping : mappings.entrySet()) {
            mapping.getKey()
                    .atoms()
                    .forEach(atom -> readers.computeIfAbsent(atom.relation(), _ -> new ArrayList<>())
                            .add(mapping));
        }
        SequencedSet<Relation> grown = new LinkedHashSet<>();
        for (Collection<Map.Entry<Body, List<Head>>> next = mappings.entrySet();
                ;
                next = readers.getOrDefault(grown.removeFirst(), List.of())) {
            next.forEach(mapping -> mapping.getValue().stream()
                    .filter(head -> spread(mapping.getKey(), head))
                    .forEach(head -> grown.add(head.relation())));
            if (grown.isEmpty()) {
                return;
            }
        }
    }

    private boolean spread(Body body, Head head) {
        boolean grown = false;
        for (Map.Entry<Integer, Term> cell :
                fires(body, head) ? head.terms().entrySet() : Set.<Map.Entry<Integer, Term>>of()) {
            Node node = node(head.relation(), cell.getKey());
            if (!node.mayBePlaceholder && mayBePlaceholder(body, cell.getValue())) {
                node.mayBePlaceholder = true;
                grown = true;
            }
            if (!node.mayBeBindable && mayBeBindable(body, cell.getValue())) {
                node.mayBeBindable = true;
                grown = true;
            }
        }
        return grown;
    }

    /** False for a placeholder parent of a column that no placeholder can reach. */
    boolean fires(Body body, Head head) {
        return head.ifPlaceholder().isEmpty() || head.ifPlaceholder().stream().anyMatch(t -> mayBePlaceholder(body, t));
    }

    private static boolean isId(Column column) {
        return column.relation().table().key().equals(List.of(column.column()));
    }

    private Node node(Relation relation, int column) {
        return node(new Column(relation, column));
    }

    private Node node(Column column) {
        return nodes.computeIfAbsent(column, Node::new);
    }
}
