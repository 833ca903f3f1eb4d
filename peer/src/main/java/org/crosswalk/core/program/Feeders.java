package org.crosswalk.core.program;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;

/** Whose edits can have come to each peer, by all the mappings that there have been. Peers go by their numbers. */
final class Feeders {
    private final SetMultimap<Integer, Integer> receivers = LinkedHashMultimap.create();
    /** By peer. Each is among its own. */
    private final List<BitSet> origins = new ArrayList<>();

    /** Takes a mapping. Returns the peers that one of the first {@code known} peers feeds now, and did not before. */
    List<Integer> connect(int source, int target, int known) {
        while (origins.size() <= Math.max(source, target)) {
            origins.add(new BitSet());
            origins.getLast().set(origins.size() - 1);
        }
        List<Integer> newlyFed = new ArrayList<>();
        Deque<Integer> open = new ArrayDeque<>(receivers.put(source, target) ? List.of(target) : List.of());
        while (!open.isEmpty()) {
            int peer = open.remove();
            BitSet gained = (BitSet) origins.get(source).clone();
            gained.andNot(origins.get(peer));
            if (!gained.isEmpty()) {
                origins.get(peer).or(gained);
                open.addAll(receivers.get(peer));
                if (gained.nextSetBit(0) < known) {
                    newlyFed.add(peer);
                }
            }
        }
        return newlyFed;
    }

    Set<Integer> receiversOf(int peer) {
        return receivers.get(peer);
    }

    boolean feeds(int origin, int peer) {
        return peer < origins.size() && origins.get(peer).get(origin);
    }
}
