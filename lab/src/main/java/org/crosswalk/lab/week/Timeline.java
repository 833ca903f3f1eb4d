package org.crosswalk.lab.week;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/** Which transactions the steps of one peer named, and which cells they changed. Step 0 is the start. */
final class Timeline {
    record Change(int step, String value) {
        @Override
        public String toString() {
            return value + "@" + step;
        }
    }

    /** The holds as listed at some moment from step {@code first} to step {@code last}, and no earlier than {@code nanos}. */
    record Look(int first, int last, long nanos, Set<String> held) {}

    final List<Look> looks = new ArrayList<>();

    private final ListMultimap<String, Integer> naming = ArrayListMultimap.create();
    private final Map<Cell, List<Change>> changes = new HashMap<>();
    private final SetMultimap<Cell, Cell> faculties = LinkedHashMultimap.create();

    /** The steps that stand for all that the stream had skipped, each with the time by which it had happened. */
    private final NavigableMap<Integer, Long> gaps = new TreeMap<>();

    void step(int step, Collection<String> transactions, Map<Cell, String> values) {
        transactions.forEach(transaction -> naming.put(transaction, step));
        values.forEach((cell, value) -> {
            if (!value.equals(valueAt(cell, step))) {
                changes.computeIfAbsent(cell, _ -> new ArrayList<>(1)).add(new Change(step, value));
                if (cell.topic() == Cell.Topic.FACULTY) {
                    faculties.put(cell.original(), cell);
                }
            }
        });
    }

    void gap(int step, long endedNanos) {
        gaps.put(step, endedNanos);
    }

    boolean isGap(int step) {
        return gaps.containsKey(step);
    }

    boolean hasGapAfter(long nanos) {
        return !gaps.isEmpty() && gaps.lastEntry().getValue() > nanos;
    }

    /** The steps that named it, in order. */
    List<Integer> naming(String transaction) {
        return naming.get(transaction);
    }

    Collection<Cell> cells() {
        return changes.keySet();
    }

    /** Where this peer has shown what edits set in this cell. */
    Collection<Cell> copies(Cell cell) {
        return cell.topic() == Cell.Topic.FACULTY ? faculties.get(cell) : List.of(cell);
    }

    List<Change> changes(Cell cell) {
        return changes.getOrDefault(cell, List.of());
    }

    String valueAt(Cell cell, int step) {
        for (Change change : changes(cell).reversed()) {
            if (change.step() <= step) {
                return change.value();
            }
        }
        return Cell.ABSENT;
    }
}
