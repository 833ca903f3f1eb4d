package org.crosswalk.tools.postgres;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * One row before and after, where null is an absent row. It is one row also if its key changes. A key that passes to another row is in
 * two changes.
 *
 * @param birth of an arriving insert or delete, if the peer has told it. A row that comes back has the one that it left with
 */
record RowChange(
        SharedTable shared,
        @Nullable List<Value> before,
        @Nullable List<Value> after,
        @Nullable RowKey oldKey,
        @Nullable RowKey newKey,
        @Nullable String birth) {
    /** A row with more text than this counts as several where memory is bounded. */
    static final double CHARS_OF_A_ROW = 500;

    RowChange(SharedTable shared, @Nullable List<Value> before, @Nullable List<Value> after) {
        this(shared, before, after, null);
    }

    RowChange(SharedTable shared, @Nullable List<Value> before, @Nullable List<Value> after, @Nullable String birth) {
        this(
                shared,
                before,
                after,
                before == null ? null : shared.keyOf(before),
                after == null ? null : shared.keyOf(after),
                birth);
    }

    static Collection<List<RowChange>> byTable(Collection<RowChange> changes) {
        return changes.stream()
                .collect(Collectors.groupingBy(change -> change.shared.oid()))
                .values();
    }

    /** The old one, unless it is an insert. */
    RowKey key() {
        return Objects.requireNonNull(oldKey != null ? oldKey : newKey);
    }

    Stream<RowKey> keys() {
        return Stream.concat(Stream.ofNullable(oldKey), Stream.ofNullable(staysPut() ? null : newKey));
    }

    /** What the other side has changed between the two is no part of the result. */
    RowChange then(RowChange later) {
        return new RowChange(
                shared,
                before == null ? null : reversed().appliedTo(later.before),
                later.appliedTo(appliedTo(later.before)),
                later.after == null ? later.birth : birth);
    }

    RowChange with(@Nullable List<Value> otherBefore, @Nullable List<Value> otherAfter) {
        return new RowChange(shared, otherBefore, otherAfter, birth);
    }

    /** Whether it brings back the row that this delete has taken from its key. */
    boolean undoes(RowChange delete) {
        return before == null && delete.after == null && birth != null && birth.equals(delete.birth);
    }

    RowChange reversed() {
        return new RowChange(shared, after, before, newKey, oldKey, birth);
    }

    /** The same change of a row that has got this key meanwhile. */
    RowChange from(RowKey key) {
        if (key.equals(oldKey)) {
            return this;
        }
        List<Value> moved = shared.withKey(Objects.requireNonNull(before), key.values());
        return with(moved, appliedTo(moved));
    }

    boolean isUpdate() {
        return before != null && after != null;
    }

    /** Whether it is an update that leaves the key as it is. */
    boolean staysPut() {
        return oldKey != null && oldKey.equals(newKey);
    }

    boolean isMove() {
        return isUpdate() && !staysPut();
    }

    /** Whether the row gives up its key or a UNIQUE value. */
    boolean freesAName() {
        return before != null
                && (!staysPut()
                        || shared.table().uniques().stream()
                                .anyMatch(rule -> !Collections.disjoint(rule, changedColumns())));
    }

    /** Whether it gives a placeholder an id. */
    boolean isFill() {
        return before != null
                && Iterables.any(SharedTable.pick(before, changedColumns()), Value.Placeholder.class::isInstance);
    }

    boolean isEmpty() {
        return Objects.equals(before, after);
    }

    /** None, unless it is an update. */
    List<Integer> changedColumns() {
        List<Integer> columns = new ArrayList<>();
        if (before != null && after != null) {
            for (int i = 0; i < after.size(); i++) {
                if (!after.get(i).equals(before.get(i))) {
                    columns.add(i);
                }
            }
        }
        return columns;
    }

    /** The primary keys that the row refers to now, and did not before. */
    List<RowKey> newParents() {
        return newReferences().stream()
                .map(reference -> RowKey.ofParent(reference, Objects.requireNonNull(after)))
                .toList();
    }

    List<Table.ForeignKey> newReferences() {
        return shared.naming().references().stream().filter(this::sets).toList();
    }

    /** The same for those that refer to a UNIQUE rule. */
    List<Table.ForeignKey> newReferencesByName() {
        return shared.table().foreignKeys().stream()
                .filter(reference -> !shared.naming().references().contains(reference) && sets(reference))
                .toList();
    }

    boolean sets(Table.ForeignKey reference) {
        return after != null && (before == null || !SharedTable.agree(before, after, reference.columns()));
    }

    /** An update sets only the cells that it changes, and brings no row back. */
    @Nullable
    List<Value> appliedTo(@Nullable List<Value> row) {
        if (before == null || after == null) {
            return after;
        }
        return row == null ? null : SharedTable.withCells(row, changedColumns(), after);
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
