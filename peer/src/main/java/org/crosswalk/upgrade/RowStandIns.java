package org.crosswalk.upgrade;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.StoredRow.Fact;
import org.crosswalk.upgrade.StoredRow.Kind;
import org.crosswalk.upgrade.picture.RowEdit;
import org.jspecify.annotations.Nullable;

/**
 * Makes the {@link StandIns} of one row: for what shows, and for what a hold or an undo may yet bring out, here or further on.
 *
 * @param heldClocks of the transactions that this peer holds
 * @param self its old id
 */
record RowStandIns(Table table, List<Value> key, StoredRow row, Set<Long> heldClocks, int self) {
    /** For the facts of one transaction. What has lost is left out, so the rest may replace all that came before it. */
    List<RowEdit> edits(OldStamp stamp, List<Fact> facts) {
        List<Value> shown = row.shown();
        boolean isInsert = facts.stream().anyMatch(this::bringsTheRow);
        long seenClock = stamp.clock() - 2;
        List<RowEdit> edits = new ArrayList<>();
        Map<Integer, Value> cells = new TreeMap<>();
        for (Fact fact : facts) {
            if (fact.column() != OldEntry.EXISTS
                    && !table.key().contains(fact.column())
                    && fact.kind() != Kind.OTHER
                    && (isInsert || counts(fact) || mayShow(fact))) {
                cells.putIfAbsent(
                        fact.column(),
                        isInsert && shown != null && !isReplaced(fact, stamp) ? shown.get(fact.column()) : value(fact));
            }
        }
        if (isInsert) {
            edits.add(new RowEdit(RowEdit.Kind.INSERT, table.name(), key, cells, 0));
        } else if (!cells.isEmpty()) {
            boolean isOwnRow = facts.stream().anyMatch(fact -> fact.kind() == Kind.VALUE);
            edits.add(new RowEdit(
                    isOwnRow ? RowEdit.Kind.UPDATE : RowEdit.Kind.CORRECTION, table.name(), key, cells, seenClock));
        }
        if ((shown == null
                        || row.facts().stream()
                                .noneMatch(
                                        fact -> fact.isInsert() && fact.source().clock() <= stamp.clock()))
                && facts.stream()
                        .anyMatch(fact ->
                                fact.isLiving() && fact.kind() == Kind.ERASURE && fact.column() == OldEntry.EXISTS)) {
            edits.add(new RowEdit(RowEdit.Kind.DELETE, table.name(), key, Map.of(), seenClock));
        }
        return edits;
    }

    /** The row's only insert, if its author has taken that back. A peer further on may hold that. */
    @Nullable
    Fact takenBack() {
        return soleInsert() instanceof Fact insert
                        && insert.endedBy() instanceof OldStamp end
                        && end.origin() == insert.source().origin()
                        && end.origin() != self
                        && end.clock() > insert.clock()
                        && (row.shown() == null || heldClocks.contains(end.clock()))
                ? insert
                : null;
    }

    /** A row that has ended has not followed the later bindings of its placeholders, so one with any is left out. */
    private @Nullable Fact soleInsert() {
        List<Fact> inserts = row.facts().stream()
                .filter(fact -> fact.column() == OldEntry.EXISTS && fact.kind() == Kind.VALUE)
                .toList();
        return inserts.size() == 1
                        && Stream.concat(key.stream(), row.facts().stream().map(Fact::value))
                                .noneMatch(Value.Placeholder.class::isInstance)
                ? inserts.getFirst()
                : null;
    }

    private boolean bringsTheRow(Fact fact) {
        return fact.isInsert()
                ? row.shown() != null || isHeld(fact)
                : fact.equals(takenBack()) || (fact.equals(soleInsert()) && isDeletedHere(fact));
    }

    /** That ends none of its values, and is in this peer's log. */
    private boolean isDeletedHere(Fact insert) {
        return insert.endedBy() instanceof OldStamp end
                && end.origin() == self
                && row.facts().stream()
                        .anyMatch(fact -> fact.isLiving() && fact.source().equals(insert.source()));
    }

    private boolean isHeld(Fact fact) {
        return heldClocks.contains(fact.source().clock()) || heldClocks.contains(fact.clock());
    }

    /** A correction of a row that has left may still count at that row's origin. */
    private boolean counts(Fact fact) {
        return fact.isLiving()
                && (row.shown() instanceof List<Value> shown
                        ? shown.get(fact.column()).equals(value(fact)) || isHeld(fact)
                        : fact.kind() == Kind.CORRECTION || row.facts().stream().anyMatch(this::bringsTheRow));
    }

    /** An ended value shows wherever its end is held or undone. */
    private boolean mayShow(Fact fact) {
        return fact.endedBy() instanceof OldStamp end
                && ((takenBack() instanceof Fact insert && end.equals(insert.endedBy()))
                        || row.facts().stream()
                                .anyMatch(next -> next.column() == fact.column()
                                        && next.source().equals(end)
                                        && counts(next)));
    }

    /** A later value must be news when it comes, or it would not travel on. */
    private boolean isReplaced(Fact fact, OldStamp insert) {
        return (mayShow(fact)
                        && requireNonNull(fact.endedBy()).clock() > insert.clock()
                        && !(fact.value() instanceof Value.Placeholder))
                || row.facts().stream()
                        .anyMatch(other ->
                                other.column() == fact.column() && other.kind() == Kind.CORRECTION && counts(other));
    }

    private static Value value(Fact fact) {
        return fact.kind() == Kind.ERASURE ? Value.NULL : fact.value();
    }
}
