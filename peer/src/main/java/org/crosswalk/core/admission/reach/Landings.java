package org.crosswalk.core.admission.reach;

import static org.crosswalk.core.admission.reach.EffectGraph.HOW;
import static org.crosswalk.core.admission.reach.EffectGraph.node;

import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.primitives.ImmutableIntArray;
import com.google.common.primitives.Ints;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntPredicate;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.program.Components;

/** Follows the {@link EffectGraph} to one peer's places, as far as it is asked. A set of places is a set of their numbers at that peer. */
final class Landings {
    /**
     * What a search needs of a node.
     *
     * @param anyway the places that it leads to whatever the route
     * @param byRoute its other edges that can lead here, each as a step, the next node's table and effect, and a landing
     */
    private record Exits(BitSet anyway, ImmutableIntArray byRoute) {}

    private static final int NUMBERS_OF_AN_EXIT = 4;

    private final EffectGraph graph;
    private final int peer;
    private final int peers;
    private final IntPredicate isOverruled;
    /** By node: the places that it leads to, if no route rules anything out. */
    private final BitSet[] reached;

    private final Interner<BitSet> shared = Interners.newStrongInterner();
    private final Components cycles;
    /** By node, for those that have been searched. */
    private final Exits[] exits;

    Landings(EffectGraph graph, int peer, IntPredicate isOverruled) {
        this.graph = graph;
        this.peer = peer;
        peers = graph.places().size();
        this.isOverruled = isOverruled;
        reached = new BitSet[graph.edges().size()];
        exits = new Exits[reached.length];
        cycles = new Components(reached.length, this::successors, this::note);
    }

    private int[] successors(int node) {
        int[] edges = graph.edges(node, isOverruled);
        int[] next = new int[edges.length / 2];
        Arrays.setAll(next, at -> node(edges[2 * at]));
        return next;
    }

    private void note(List<Integer> cycle) {
        BitSet found = new BitSet();
        for (int node : cycle) {
            int[] edges = graph.edges(node, isOverruled);
            for (int at = 0; at < edges.length; at += 2) {
                land(edges[at + 1], found);
                if (reached[node(edges[at])] instanceof BitSet further) {
                    found.or(further);
                }
            }
        }
        BitSet one = shared.intern(found);
        cycle.forEach(node -> reached[node] = one);
    }

    /** Nobody may change the set. */
    BitSet reachedFrom(int node) {
        cycles.findFrom(node);
        return reached[node];
    }

    /** The places that these edges lead to by any route. */
    BitSet reachedBy(int[] entry) {
        BitSet found = new BitSet();
        for (int at = 0; at < entry.length; at += 2) {
            land(entry[at + 1], found);
            found.or(reachedFrom(node(entry[at])));
        }
        return found;
    }

    /** The places that a row or a value with this route can reach, other than as an echo. */
    BitSet search(int[] entry, Route route) {
        BitSet found = new BitSet();
        BitSet seen = new BitSet();
        BitSet most = reachedBy(entry);
        int[] steps = new int[entry.length];
        int end = 0;
        for (int at = 0; at < entry.length; at += 2) {
            land(entry[at + 1], found);
            steps[end++] = entry[at];
        }
        for (int taken = 0; taken < end && !found.equals(most); taken++) {
            Exits onward = exitsOf(node(steps[taken]));
            found.or(onward.anyway);
            ImmutableIntArray exit = onward.byRoute;
            for (int at = 0; at < exit.length(); at += NUMBERS_OF_AN_EXIT) {
                // A path is as loose as its loosest edge.
                int next = exit.get(at) & (steps[taken] | ~HOW);
                boolean isNew = !seen.get(next);
                if ((isNew || exit.get(at + 3) != EffectGraph.NOWHERE)
                        && !graph.isEcho(exit.get(at + 1), exit.get(at + 2), next & HOW, route)) {
                    land(exit.get(at + 3), found);
                    if (isNew) {
                        seen.set(next);
                        steps = Ints.ensureCapacity(steps, end + 1, end);
                        steps[end++] = next;
                    }
                }
            }
        }
        return found;
    }

    private Exits exitsOf(int node) {
        if (exits[node] == null) {
            BitSet anyway = new BitSet();
            ImmutableIntArray.Builder byRoute = ImmutableIntArray.builder();
            Set<Integer> listed = new HashSet<>();
            int[] edges = graph.edges(node, isOverruled);
            for (int at = 0; at < edges.length; at += 2) {
                int next = node(edges[at]);
                int landing = isHere(edges[at + 1]) ? edges[at + 1] : EffectGraph.NOWHERE;
                if ((edges[at] & HOW) == Passage.ANYHOW) {
                    land(landing, anyway);
                    anyway.or(reachedFrom(next));
                } else if (isHere(landing) || (!reachedFrom(next).isEmpty() && listed.add(edges[at]))) {
                    byRoute.add(edges[at])
                            .add(graph.table(next))
                            .add(graph.effect(next))
                            .add(landing);
                }
            }
            exits[node] = new Exits(shared.intern(anyway), byRoute.build().trimmed());
        }
        return exits[node];
    }

    private boolean isHere(int landing) {
        return landing != EffectGraph.NOWHERE && landing % peers == peer;
    }

    private void land(int landing, BitSet found) {
        if (isHere(landing)) {
            found.set(landing / peers);
        }
    }
}
