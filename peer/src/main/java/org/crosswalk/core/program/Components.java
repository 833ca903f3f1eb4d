package org.crosswalk.core.program;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;

/** Finds the strongly connected components of a graph as far as it is asked, each after all that it leads to. It is Tarjan's method, without recursion. */
public final class Components {
    private static final int DONE = Integer.MAX_VALUE;

    private static final class Visit {
        final int node;
        final int[] successors;
        /** Its place among the open nodes, from 1. */
        final int place;

        int next;

        Visit(int node, int[] successors, int place) {
            this.node = node;
            this.successors = successors;
            this.place = place;
        }
    }

    private final IntFunction<int[]> successors;
    private final Consumer<List<Integer>> found;
    /** By node: the lowest place of an open node that it leads to. It is 0 before its visit. */
    private final int[] lowest;

    /** {@code found} gets each component once, in a list that it must not keep. */
    public Components(int nodes, IntFunction<int[]> successors, Consumer<List<Integer>> found) {
        this.successors = successors;
        this.found = found;
        lowest = new int[nodes];
    }

    /** Finds those that a node leads to, and its own. */
    public void findFrom(int start) {
        if (lowest[start] != 0) {
            return;
        }
        List<Integer> open = new ArrayList<>();
        Deque<Visit> path = new ArrayDeque<>(List.of(begin(start, open)));
        while (!path.isEmpty()) {
            Visit visit = path.getLast();
            if (visit.next == visit.successors.length) {
                end(path.removeLast(), open);
            } else if (lowest[visit.successors[visit.next]] == 0) {
                path.add(begin(visit.successors[visit.next], open));
            } else {
                lowest[visit.node] = Math.min(lowest[visit.node], lowest[visit.successors[visit.next++]]);
            }
        }
    }

    private Visit begin(int node, List<Integer> open) {
        open.add(node);
        lowest[node] = open.size();
        return new Visit(node, successors.apply(node), open.size());
    }

    private void end(Visit visit, List<Integer> open) {
        if (lowest[visit.node] == visit.place) {
            List<Integer> component = open.subList(visit.place - 1, open.size());
            component.forEach(node -> lowest[node] = DONE);
            found.accept(component);
            component.clear();
        }
    }
}
