package org.crosswalk.completion;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.exchange.Marks;
import org.crosswalk.exchange.Stamp;

/**
 * The board's reliances, as far as they hold back the stable marks. A mark covers all of an origin's earlier transactions, so if
 * north:5 relies on south:9, it adds nothing that north:7 relies on south:8. Origins are named by their index in the {@link Marks}.
 */
final class MarkLimits {
    private final Marks marks;

    /** By the origin that is relied on and the one that relies: for each clock of the first, the earliest carrier. Both rise. */
    private final List<Map<Integer, NavigableMap<Long, Long>>> on = new ArrayList<>();

    MarkLimits(Marks marks) {
        this.marks = marks;
        IntStream.range(0, marks.size()).forEach(_ -> on.add(new HashMap<>()));
    }

    void add(Notice.After after) {
        Stamp needed = after.on();
        if (marks.isStable(needed)) {
            return;
        }
        long carrier = after.carrier().clock();
        NavigableMap<Long, Long> carriers = on.get(marks.indexOf(needed.origin()))
                .computeIfAbsent(marks.indexOf(after.carrier().origin()), _ -> new TreeMap<>());
        Map.Entry<Long, Long> stronger = carriers.ceilingEntry(needed.clock());
        if (stronger != null && stronger.getValue() <= carrier) {
            return;
        }
        NavigableMap<Long, Long> weaker = carriers.headMap(needed.clock(), true);
        while (!weaker.isEmpty() && weaker.lastEntry().getValue() >= carrier) {
            weaker.pollLastEntry();
        }
        carriers.put(needed.clock(), carrier);
    }

    /** An origin's mark has advanced. */
    void dropStable(int origin) {
        on.get(origin).values().removeIf(carriers -> {
            carriers.headMap(marks.clock(origin), true).clear();
            return carriers.isEmpty();
        });
    }

    /** Lowers each origin's limit until no transaction within the limits relies on one beyond them. None falls below its mark. */
    void lower(long[] limits) {
        SequencedSet<Integer> lowered = new LinkedHashSet<>();
        IntStream.range(0, limits.length).forEach(lowered::add);
        while (!lowered.isEmpty()) {
            int needed = lowered.removeFirst();
            on.get(needed).forEach((origin, carriers) -> {
                Map.Entry<Long, Long> beyond = carriers.higherEntry(limits[needed]);
                long limit = beyond == null ? Long.MAX_VALUE : Math.max(marks.clock(origin), beyond.getValue() - 1);
                if (limit < limits[origin]) {
                    limits[origin] = limit;
                    lowered.add(origin);
                }
            });
        }
    }

    /** These origins, and all on which something within the limits of those relies, however indirectly. */
    BitSet withAllReliedOn(BitSet origins, long[] limits) {
        BitSet found = (BitSet) origins.clone();
        Queue<Integer> open = new ArrayDeque<>(origins.stream().boxed().toList());
        while (!open.isEmpty()) {
            int origin = open.remove();
            for (int other = found.nextClearBit(0); other < limits.length; other = found.nextClearBit(other + 1)) {
                NavigableMap<Long, Long> carriers = on.get(other).get(origin);
                if (carriers != null && carriers.firstEntry().getValue() <= limits[origin]) {
                    found.set(other);
                    open.add(other);
                }
            }
        }
        return found;
    }
}
