package org.crosswalk.plan;

import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.crosswalk.plan.CellFlows.Cell;
import org.jspecify.annotations.Nullable;

/** Searches the network's cells backwards by one kind of edge. Most searches go everywhere, so each cell's edges are worked out once. */
final class Ancestry {
    private static final class Node {
        final Cell cell;
        final int index;
        Node @Nullable [] before;

        Node(Cell cell, int index) {
            this.cell = cell;
            this.index = index;
        }
    }

    /** Some cells, and all that lead to them. */
    final class Found {
        private final BitSet indexes = new BitSet();

        boolean contains(Cell cell) {
            Node node = nodes.get(cell);
            return node != null && indexes.get(node.index);
        }

        Stream<Cell> stream() {
            return nodes.values().stream()
                    .filter(node -> indexes.get(node.index))
                    .map(node -> node.cell);
        }
    }

    private final Function<Cell, Stream<Cell>> edges;
    private final Map<Cell, Node> nodes = new HashMap<>();

    Ancestry(Function<Cell, Stream<Cell>> edges) {
        this.edges = edges;
    }

    Found of(Stream<Cell> start) {
        Found found = new Found();
        Deque<Node> open = new ArrayDeque<>();
        for (Node[] next = nodesOf(start); ; next = before(open.pop())) {
            for (Node node : next) {
                if (!found.indexes.get(node.index)) {
                    found.indexes.set(node.index);
                    open.push(node);
                }
            }
            if (open.isEmpty()) {
                return found;
            }
        }
    }

    /** The cells from which one edge leads to these. */
    Stream<Cell> next(Stream<Cell> cells) {
        Set<Node> found = new HashSet<>();
        for (Node node : nodesOf(cells)) {
            Collections.addAll(found, before(node));
        }
        return found.stream().map(node -> node.cell);
    }

    private Node[] before(Node node) {
        if (node.before == null) {
            node.before = nodesOf(edges.apply(node.cell));
        }
        return node.before;
    }

    private Node[] nodesOf(Stream<Cell> cells) {
        return cells.toList().stream()
                .map(cell -> nodes.computeIfAbsent(cell, _ -> new Node(cell, nodes.size())))
                .distinct()
                .toArray(Node[]::new);
    }
}
