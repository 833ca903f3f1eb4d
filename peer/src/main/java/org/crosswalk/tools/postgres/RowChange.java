package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A row before and after, where null is an absent row.
 *
 * @param formerKey of an inserted row that an update has brought here from another key
 * @param isReplacement the row before was deleted, and the row after is another
 */
record RowChange(
        SharedTable shared,
        RowKey key,
        @Nullable List<Value> before,
        @Nullable List<Value> after,
        @Nullable RowKey formerKey,
        boolean isReplacement) {
    /** A row with more text than this counts as several where memory is bounded. */
    static final double CHARS_OF_A_ROW = 500;

    RowChange {
        isReplacement &= before != null && after != null;
    }

    RowChange(SharedTable shared, RowKey key, @Nullable List<Value> before, @Nullable List<Value> after) {
        this(shared, key, before, after, null, false);
    }

    /** One change for each row, from its first state to its last. */
    static Map<RowKey, RowChange> net(Iterable<RowChange> changes) {
        Map<RowKey, RowChange> net = new LinkedHashMap<>();
        for (RowChange change : changes) {
            // A row that has moved twice has come from its first key.
            RowKey first = change.formerKey != null
                            && net.get(change.formerKey) instanceof RowChange left
                            && left.formerKey != null
                    ? left.formerKey
                    : change.formerKey;
            net.merge(change.key, change.from(first), RowChange::then);
        }
        return net;
    }

    static Collection<List<RowChange>> byTable(Collection<RowChange> changes) {
        return changes.stream()
                .collect(Collectors.groupingBy(change -> change.key.table()))
                .values();
    }

    /** What the other side has changed between the two is no part of the result. */
    RowChange then(RowChange later) {
        if (!later.isUpdate() || after == null) {
            return new RowChange(
                    shared, key, before, later.after, later.after == null ? formerKey : later.formerKey, true);
        }
        return with(
                before == null ? null : with(after, before).appliedTo(later.before),
                later.appliedTo(appliedTo(later.before)));
    }

    RowChange with(@Nullable List<Value> otherBefore, @Nullable List<Value> otherAfter) {
        return new RowChange(shared, key, otherBefore, otherAfter, formerKey, isReplacement);
    }

    RowChange from(@Nullable RowKey other) {
        return new RowChange(shared, key, before, after, other, isReplacement);
    }

    /** A replacement as an update. */
    RowChange inPlace() {
        return new RowChange(shared, key, before, after, formerKey, false);
    }

    /** A replacement as a delete and an insert. */
    Stream<RowChange> halves() {
        return isReplacement
                ? Stream.of(new RowChange(shared, key, before, null), new RowChange(shared, key, null, after))
                : Stream.of(this);
    }

    boolean isUpdate() {
        return before != null && after != null && !isReplacement;
    }

    /** Whether it gives a placeholder an id. */
    boolean isFill() {
        return before != null
                && Iterables.any(SharedTable.pick(before, changedColumns()), Value.Placeholder.class::isInstance);
    }

    boolean isEmpty() {
        return !isReplacement && Objects.equals(before, after);
    }

    /** None, unless it is an update. */
    List<Integer> changedColumns() {
        List<Integer> columns = new ArrayList<>();
        if (before != null && after != null && !isReplacement) {
            for (int i = 0; i < after.size(); i++) {
                if (!after.get(i).equals(before.get(i))) {
                    columns.add(i);
                }
            }
        }
        return columns;
    }

    /** An update sets only the cells that it changes, and brings no row back. */
    @Nullable
    List<Value> appliedTo(@Nullable List<Value> row) {
        if (before == null || after == null || isReplacement) {
            return after;
        }
        if (row == null) {
            return null;
        }
        List<Value> changed = new ArrayList<>(row);
        for (int column : changedColumns()) {
            changed.set(column, after.get(column));
        }
        return changed;
    }

    /** In rows. */
    static double weight(@Nullable List<Value> row) {
        long chars = 0;
        for (Value value : row == null ? List.<Value>of() : row) {
            chars += value instanceof Value.Text(String text) ? text.length() : 0;
        }
        return Math.max(1, chars / CHARS_OF_A_ROW);
    }
}
