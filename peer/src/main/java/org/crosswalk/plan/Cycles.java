package org.crosswalk.plan;

import com.google.common.collect.Lists;
import com.google.common.graph.SuccessorsFunction;
import com.google.common.graph.Traverser;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Kosaraju's algorithm. */
final class Cycles {
    private Cycles() {}

    /** Nodes share a number exactly if each reaches the other. */
    static <N> Map<N, Integer> of(Iterable<N> nodes, SuccessorsFunction<N> forwards, SuccessorsFunction<N> backwards) {
        List<N> finished = Lists.newArrayList(Traverser.forGraph(forwards).depthFirstPostOrder(nodes));
        Map<N, Integer> cycles = new HashMap<>();
        Traverser<N> unnumbered = Traverser.forGraph(node -> Lists.<N>newArrayList(backwards.successors(node)).stream()
                .filter(before -> !cycles.containsKey(before))
                .toList());
        int cycle = 0;
        for (N root : finished.reversed()) {
            for (N member : cycles.containsKey(root) ? List.<N>of() : unnumbered.breadthFirst(root)) {
                cycles.put(member, cycle);
            }
            cycle++;
        }
        return cycles;
    }
}
