package org.crosswalk.admission;

import java.util.*;

/** For each writer that was held in a trial, the slots (items, and values of keys) that it read and wrote there. It is tried again if one is touched. */
final class Footprints {
    /** Of the written slots, many may write the {@code shared} ones without meeting, as the children of one parent do. */
    record Footprint(Set<Long> reads, Set<Long> writes, Set<Long> shared) {}

    private final Map<Long, Footprint> byWriter = new HashMap<>();
    private final Map<Long, Set<Long>> readers = new HashMap<>();
    private final Map<Long, Set<Long>> writers = new HashMap<>();
    private final LinkedHashSet<Long> disturbed = new LinkedHashSet<>();

    boolean isEmpty() {
        return byWriter.isEmpty();
    }

    boolean isRead(long slot) {
        return !isEmpty() && readers.containsKey(slot);
    }

    void disturb(long writer) {
        if (!isEmpty() && byWriter.containsKey(writer)) {
            disturbed.add(writer);
        }
    }

    void disturbReaders(long slot) {
        if (!isEmpty()) {
            disturbed.addAll(readers.getOrDefault(slot, Set.of()));
        }
    }

    void disturbWriters(long slot) {
        if (!isEmpty()) {
            disturbed.addAll(writers.getOrDefault(slot, Set.of()));
        }
    }

    void calm() {
        if (!disturbed.isEmpty()) {
            disturbed.clear();
        }
    }

    void add(long writer, Footprint footprint) {
        byWriter.put(writer, new Footprint(Set.copyOf(footprint.reads), Set.copyOf(footprint.writes), Set.copyOf(footprint.shared)));
        footprint.reads.forEach(slot -> readers.computeIfAbsent(slot, _ -> new HashSet<>(2)).add(writer));
        footprint.writes.forEach(slot -> writers.computeIfAbsent(slot, _ -> new HashSet<>(2)).add(writer));
    }

    /** Removes the disturbed ones, with all whose footprints meet theirs: one hold may have hidden the fault of another. */
    List<Long> dissolve() {
        List<Long> all = new ArrayList<>();
        while (!disturbed.isEmpty()) {
            long writer = disturbed.removeFirst();
            Footprint footprint = byWriter.remove(writer);
            all.add(writer);
            footprint.reads.forEach(slot -> readers.computeIfPresent(slot, (_, some) -> some.remove(writer) && some.isEmpty() ? null : some));
            footprint.writes.forEach(slot -> writers.computeIfPresent(slot, (_, some) -> some.remove(writer) && some.isEmpty() ? null : some));
            footprint.reads.forEach(this::disturbWriters);
            footprint.writes.stream().filter(slot -> !footprint.shared.contains(slot)).forEach(this::disturbWriters);
            footprint.writes.forEach(this::disturbReaders);
        }
        return all;
    }
}
