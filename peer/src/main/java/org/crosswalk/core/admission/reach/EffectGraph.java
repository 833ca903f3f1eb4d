package org.crosswalk.core.admission.reach;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Route;

/**
 * How effects on tables lead to each other, in the whole network. Each peer has it, so it is kept in arrays.
 *
 * <p>An edge is two numbers: a <i>step</i>, which is the next node and how {@link Passage} passes it on; and the
 * {@link Place} of this peer at which it lands, or {@link #ELSEWHERE}. A set of places is a set of those numbers.
 */
final class EffectGraph {
    static final int ELSEWHERE = -1;

    private static final int HOW = 3;

    private final int[] tables;
    private final int[] effects;
    private final int[][] edges;
    private final List<Place> places;
    private final Set<Integer> echoing;
    /** By node: the places that it leads to, if no route rules anything out. */
    private final BitSet[] reached;

    EffectGraph(int[] tables, int[] effects, int[][] edges, List<Place> places, Set<Integer> echoing) {
        this.tables = tables;
        this.effects = effects;
        this.edges = edges;
        this.places = places;
        this.echoing = echoing;
        reached = Stream.generate(BitSet::new).limit(edges.length).toArray(BitSet[]::new);
        for (boolean hasGrown = true; hasGrown; ) {
            hasGrown = false;
            for (int node = edges.length - 1; node >= 0; node--) {
                int before = reached[node].cardinality();
                addAllReached(edges[node], reached[node]);
                hasGrown |= reached[node].cardinality() != before;
            }
        }
        Map<BitSet, BitSet> shared = new HashMap<>();
        Arrays.setAll(reached, node -> shared.computeIfAbsent(reached[node], set -> set));
    }

    static int step(int node, int how) {
        return node << 2 | how;
    }

    private static int node(int step) {
        return step >> 2;
    }

    List<Place> places() {
        return places;
    }

    /** The table that some entry's edges lead into. */
    int table(int[] entry) {
        return tables[node(entry[0])];
    }

    boolean hasEffect(int[] entry, int effect) {
        for (int at = 0; at < entry.length; at += 2) {
            if (effects[node(entry[at])] == effect) {
                return true;
            }
        }
        return false;
    }

    /** Whether the next mappings let other rows through, or stop them, by what enters here. */
    boolean decidesRows(int[] entry) {
        int first = node(entry[0]);
        for (int at = 0; at < edges[first].length; at += 2) {
            int step = edges[first][at];
            if (!Effect.isOfColumn(effects[node(step)])
                    && (Effect.isOfColumn(effects[first]) || (step & HOW) == Passage.ANYHOW)) {
                return true;
            }
        }
        return false;
    }

    void addAllReached(int[] from, BitSet found) {
        for (int at = 0; at < from.length; at += 2) {
            land(from[at + 1], found);
            found.or(reached[node(from[at])]);
        }
    }

    /** The places that a row or a value with this route can reach, other than as an echo. */
    BitSet search(int[] entry, Route route) {
        BitSet found = new BitSet();
        BitSet seen = new BitSet();
        Deque<Integer> steps = new ArrayDeque<>();
        for (int at = 0; at < entry.length; at += 2) {
            land(entry[at + 1], found);
            steps.add(entry[at]);
        }
        while (!steps.isEmpty()) {
            int step = steps.remove();
            int[] onward = edges[node(step)];
            for (int at = 0; at < onward.length; at += 2) {
                // A path is as loose as its loosest edge.
                int next = onward[at] & (step | ~HOW);
                if ((next & HOW) == Passage.ANYHOW) {
                    land(onward[at + 1], found);
                    found.or(reached[node(next)]);
                } else if (!isEcho(next, route)) {
                    land(onward[at + 1], found);
                    if (!seen.get(next)) {
                        seen.set(next);
                        steps.add(next);
                    }
                }
            }
        }
        return found;
    }

    /** A row does not come back to a table, but its values do, into the columns that they have not been in. */
    private boolean isEcho(int step, Route route) {
        int table = tables[node(step)];
        int effect = effects[node(step)];
        if (!Effect.isOfColumn(effect)) {
            return route.has(table);
        }
        int column = Route.place(table, Effect.column(effect));
        return (step & HOW) == Passage.BY_VALUE
                ? route.visited(column, false)
                : route.has(table) && echoing.contains(column);
    }

    private static void land(int place, BitSet found) {
        if (place != ELSEWHERE) {
            found.set(place);
        }
    }
}
