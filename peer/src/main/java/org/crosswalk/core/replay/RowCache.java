package org.crosswalk.core.replay;

import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The rows that are in the heap. Most are used once or twice and never again, and the collector takes longer to move such a row than the
 * store takes to give it back. So a row leaves soon, unless it has yet to speak or to show, or is used again and again.
 */
final class RowCache {
    /** New rows have one part in so many of the room. */
    private static final int PART_FOR_NEW = 16;
    /** A row that is used so often stays. One child alone reads its parent two or three times. */
    private static final int OFTEN = 6;

    private static final int USES_MASK = 7;

    private final int mostWeight;
    private final Map<Key, Row> all = new HashMap<>(1024);
    // Each row is in one of these, oldest first.
    private final ArrayDeque<Row> fresh = new ArrayDeque<>();
    private final ArrayDeque<Row> pending = new ArrayDeque<>();
    private final ArrayDeque<Row> popular = new ArrayDeque<>();
    /** Of some rows that have left: a part of the key's hash, and in the lowest bits how often it was used. */
    private final int[] gone;

    private long weight;
    private long bytes;
    /** Counts the trims. All uses between two are one. */
    private int period;

    RowCache(int mostWeight) {
        this.mostWeight = mostWeight;
        gone = new int[4 * Integer.highestOneBit(mostWeight | 1)];
    }

    @Nullable
    Row get(Key id) {
        Row row = all.get(id);
        if (row != null && row.lastUse != period) {
            row.lastUse = period;
            row.uses++;
        }
        return row;
    }

    void add(Row row) {
        int known = gone[placeOf(row)];
        row.uses = 1 + ((known & ~USES_MASK) == markOf(row) ? known & USES_MASK : 0);
        row.lastUse = period;
        count(row, 1);
        all.put(row.id, row);
        fresh.add(row);
    }

    void resize(Row row, int recordBytes) {
        count(row, -1);
        row.recordBytes = recordBytes;
        count(row, 1);
    }

    private void count(Row row, long sign) {
        weight += sign * row.weight();
        bytes += sign * row.bytes();
    }

    long bytes() {
        return bytes;
    }

    /** It stops at one that is still to be written. */
    void dropNewest(int count) {
        for (int left = count; left > 0 && !fresh.getLast().isDirty; left--) {
            drop(fresh.removeLast());
        }
    }

    /** Of the newest so many. */
    void dropUnchanged(int count) {
        ArrayDeque<Row> changed = new ArrayDeque<>();
        for (int left = count; left > 0; left--) {
            Row row = fresh.removeLast();
            if (row.isDirty) {
                changed.addFirst(row);
            } else {
                drop(row);
            }
        }
        fresh.addAll(changed);
    }

    void dropAll(Set<Row> some) {
        if (!some.isEmpty()) {
            List.of(fresh, pending, popular).forEach(queue -> queue.removeAll(some));
            some.forEach(this::drop);
        }
    }

    Collection<Row> rows() {
        return all.values();
    }

    void clear() {
        all.clear();
        fresh.clear();
        pending.clear();
        popular.clear();
        weight = bytes = 0;
    }

    void trim(Rows.Hiding hiding) {
        period++;
        while (fresh.size() > mostWeight / PART_FOR_NEW) {
            Row row = fresh.remove();
            if (row.hasPending(hiding)) {
                pending.add(row);
            } else {
                keepIfPopular(row);
            }
        }
        // One that is held up for long must not keep those behind it.
        while (pending.poll() instanceof Row row) {
            if (row.hasPending(hiding)) {
                pending.add(row);
                break;
            }
            keepIfPopular(row);
        }
        while (weight > mostWeight && !all.isEmpty()) {
            if (popular.size() <= pending.size()) {
                drop((pending.isEmpty() ? fresh : pending).remove());
            } else if (popular.getFirst().uses == 0) {
                drop(popular.remove());
            } else {
                popular.getFirst().uses = 0;
                popular.add(popular.remove());
            }
        }
    }

    private void keepIfPopular(Row row) {
        if (row.uses >= OFTEN) {
            row.uses = 0;
            popular.add(row);
        } else {
            drop(row);
        }
    }

    private void drop(Row row) {
        all.remove(row.id);
        count(row, -1);
        gone[placeOf(row)] = markOf(row) | Math.min(row.uses, USES_MASK);
    }

    private int placeOf(Row row) {
        return (int) row.id.hash() & (gone.length - 1);
    }

    private static int markOf(Row row) {
        return (int) (row.id.hash() >>> 32) & ~USES_MASK;
    }
}
