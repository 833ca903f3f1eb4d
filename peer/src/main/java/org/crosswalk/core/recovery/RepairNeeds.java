package org.crosswalk.core.recovery;

import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.model.value.Tau;

/**
 * The open waves that other peers' repairs wait for, since they bring what those have changed at other transactions' times. What such a
 * repair causes here waits for them too. A restart forgets them.
 */
final class RepairNeeds {
    private record Needs(Tau repair, Set<Tau> waves) {}

    /** Of each peer's latest repair that has any. */
    private final Map<Integer, Needs> byOrigin = new HashMap<>();

    void add(Tau repair, Collection<Tau> waves) {
        if (!waves.isEmpty()) {
            Set<Tau> all = new TreeSet<>(of(repair));
            all.addAll(waves);
            byOrigin.put(repair.origin(), new Needs(repair, all));
        }
    }

    Set<Tau> of(Tau repair) {
        return byOrigin.get(repair.origin()) instanceof Needs needs && needs.repair.equals(repair)
                ? needs.waves
                : Set.of();
    }
}
