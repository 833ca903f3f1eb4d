package org.crosswalk.core.program;

import com.google.common.collect.ImmutableSetMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/** Whose edits can have come to each peer, by all the mappings that there have been. Peers go by their numbers. */
final class Feeders {
    private final SetMultimap<Integer, Integer> receivers = LinkedHashMultimap.create();
    /** By peer. Each is among its own. */
    private final List<BitSet> origins = new ArrayList<>();

    /** Takes the first definition's mappings, by source and target. */
    void begin(int peers, Multimap<Integer, Integer> first) {
        receivers.putAll(first);
        BitSet[] closure =
                Closures.closure(peers, ImmutableSetMultimap.copyOf(first).inverse());
        IntStream.range(0, peers).forEach(peer -> originsOf(peer).or(closure[peer]));
    }

    /** Takes a mapping. Returns the peers that one of the first {@code known} peers feeds now, and did not before. */
    List<Integer> connect(int source, int target, int known) {
        List<Integer> newlyFed = new ArrayList<>();
        Deque<Integer> open = new ArrayDeque<>(receivers.put(source, target) ? List.of(target) : List.of());
        // Those beyond the target have all that it has.
        BitSet lacking = (BitSet) originsOf(source).clone();
        lacking.andNot(originsOf(target));
        int[] brought = lacking.stream().toArray();
        while (!open.isEmpty()) {
            int peer = open.remove();
            int firstGained = add(brought, originsOf(peer));
            if (firstGained >= 0) {
                open.addAll(receivers.get(peer));
                if (firstGained < known) {
                    newlyFed.add(peer);
                }
            }
        }
        return newlyFed;
    }

    /** Returns the first that was not there yet, or -1. */
    private static int add(int[] some, BitSet all) {
        int first = -1;
        for (int one : some) {
            first = first < 0 && !all.get(one) ? one : first;
            all.set(one);
        }
        return first;
    }

    Set<Integer> receiversOf(int peer) {
        return receivers.get(peer);
    }

    BitSet originsOf(int peer) {
        while (origins.size() <= peer) {
            origins.add(new BitSet());
            origins.getLast().set(origins.size() - 1);
        }
        return origins.get(peer);
    }
}
