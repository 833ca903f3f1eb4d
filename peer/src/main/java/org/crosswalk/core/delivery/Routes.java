package org.crosswalk.core.delivery;

import com.google.common.primitives.Booleans;
import java.util.Set;
import java.util.function.IntFunction;

/** Shortest ways through the network, by the peers' numbers. None leads through a laptop, so those need not be listed as neighbours. */
final class Routes {
    static final int NONE = -1;

    private final IntFunction<int[]> neighboursOf;
    private final int[][] neighbours;

    Routes(int peers, IntFunction<int[]> neighboursOf) {
        this.neighboursOf = neighboursOf;
        neighbours = new int[peers][];
    }

    /** Names a link the same from both ends. */
    static long link(int one, int other) {
        return Notice.link(Math.min(one, other), Math.max(one, other));
    }

    /** The neighbour of {@code from} on a shortest way to {@code to} that takes none of the broken links, or {@link #NONE}. */
    int next(int from, int to, Set<Long> broken) {
        boolean[] isSeen = new boolean[neighbours.length];
        boolean[] isNext = new boolean[neighbours.length];
        for (int neighbour : neighbours(from)) {
            isNext[neighbour] = !broken.contains(link(from, neighbour));
        }
        if (from == to || !Booleans.contains(isNext, true)) {
            return NONE;
        }
        int[] queue = new int[neighbours.length];
        int end = 0;
        queue[end++] = to;
        isSeen[to] = true;
        for (int at = 0; at < end; at++) {
            int peer = queue[at];
            if (isNext[peer]) {
                return peer;
            }
            for (int neighbour : neighbours(peer)) {
                if (!isSeen[neighbour] && !broken.contains(link(peer, neighbour))) {

                    isSeen[neighbour] = true;
                    queue[end++] = neighbour;
                }
            }
        }
        return NONE;
    }

    private int[] neighbours(int peer) {
        if (neighbours[peer] == null) {
            neighbours[peer] = neighboursOf.apply(peer);
        }
        return neighbours[peer];
    }
}
