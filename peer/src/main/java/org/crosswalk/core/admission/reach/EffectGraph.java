package org.crosswalk.core.admission.reach;

import com.google.common.primitives.ImmutableIntArray;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntPredicate;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.model.network.Network;

/**
 * How effects on tables lead to each other, in the whole network. It is the same for all peers, and plain data, so that it can be stored.
 *
 * <p>An edge is two numbers: a <i>step</i>, which is the next node and how {@link Passage} passes it on; and where it lands. That is
 * {@link #NOWHERE}, or the number of a peer plus the number of its {@link Place} times the count of peers.
 *
 * @param labels by node: its table, its effect, and for an uncertain one the node whose edges it has while its table is overruled
 * @param uncertain the nodes that rely on a constant outside a key
 * @param entries by mapping, by head, and by effect from the lowest on: its edges into the graph
 * @param bindings by peer: the node of a placeholder that is bound there
 * @param places by peer. They have the network's numbers of their tables
 * @param echoing see {@link ColumnFlow#echoing}
 */
public record EffectGraph(
        List<int[]> labels,
        List<int[]> edges,
        BitSet uncertain,
        List<List<List<int[]>>> entries,
        ImmutableIntArray bindings,
        List<List<Place>> places,
        List<BitSet> echoing,
        Subjects subjects) {
    static final int NOWHERE = -1;
    /** The bits of a step that say how it is passed on. */
    static final int HOW = 3;

    public static EffectGraph of(Network network) {
        return network.stored().derived(EffectGraph.class, stored -> GraphMaker.graphOf(Atlas.of(stored)));
    }

    static int step(int node, int how) {
        return node << 2 | how;
    }

    static int node(int step) {
        return step >> 2;
    }

    int table(int node) {
        return labels.get(node)[0];
    }

    int effect(int node) {
        return labels.get(node)[1];
    }

    int[] edges(int node, IntPredicate isOverruled) {
        return edges.get(uncertain.get(node) && isOverruled.test(table(node)) ? labels.get(node)[2] : node);
    }

    boolean knows(int head) {
        int mapping = head / Plan.HEADS - 1;
        return mapping >= 0
                && mapping < entries.size()
                && head % Plan.HEADS < entries.get(mapping).size();
    }

    int[] entry(int head, int effect) {
        List<int[]> ofHead = entries.get(head / Plan.HEADS - 1).get(head % Plan.HEADS);
        boolean isKnown = effect >= Effect.LOWEST && effect < Effect.LOWEST + ofHead.size();
        return ofHead.get((isKnown ? effect : Effect.ANYTHING) - Effect.LOWEST);
    }

    boolean hasEffect(int[] entry, int effect) {
        for (int at = 0; at < entry.length; at += 2) {
            if (effect(node(entry[at])) == effect) {
                return true;
            }
        }
        return false;
    }

    /** Whether the next mappings let other rows through, or stop them, by what comes to this node. */
    boolean decidesRows(int node, IntPredicate isOverruled) {
        int[] onward = edges(node, isOverruled);
        boolean isOfColumn = Effect.isOfColumn(effect(node));
        for (int at = 0; at < onward.length; at += 2) {
            if (!Effect.isOfColumn(effect(node(onward[at]))) && (isOfColumn || (onward[at] & HOW) == Passage.ANYHOW)) {
                return true;
            }
        }
        return false;
    }

    /** A row does not come back to a table, but its values do, into the columns that they have not been in. */
    boolean isEcho(int table, int effect, int how, Route route) {
        if (!Effect.isOfColumn(effect)) {
            return route.has(table);
        }
        int column = Effect.column(effect);
        return how == Passage.BY_VALUE
                ? route.visited(Route.place(table, column), false)
                : route.has(table) && echoing.get(table).get(column);
    }
}
