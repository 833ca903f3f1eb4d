package org.crosswalk.log;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.admission.Inspection;
import org.crosswalk.exchange.Candidate;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** The net effect of a local transaction on one row. */
final class Draft {
    final Relation relation;
    final @Nullable List<Value> before;

    @Nullable
    List<Value> after;

    /** The row was inserted, perhaps in place of one that was deleted. */
    boolean isInserted;
    /** The columns that were given a value. The others of an inserted row have their default. */
    final BitSet written = new BitSet();

    /** An edit has named the row, and not just a foreign key's action. */
    boolean isNamed;

    Draft(Relation relation, @Nullable List<Value> before) {
        this.relation = relation;
        this.before = before;
        after = before;
    }

    /**
     * The columns, existence among them, in which the row as it has come to show departs from what was written. A placeholder
     * may be replaced, and take its row to another key; and a NULL in a new row leaves room for any value.
     */
    List<Integer> spoilt(@Nullable List<Value> shown) {
        List<Value> row = after;
        if (row == null || shown == null) {
            boolean isSpoilt = row == null
                    ? shown != null
                    : isNamed && relation.keyOf(row).stream().noneMatch(Names::isBindable);
            return isSpoilt ? List.of(Relation.EXISTS) : List.of();
        }
        return written.stream()
                .filter(column -> !row.get(column).equals(shown.get(column)))
                .filter(column -> row.get(column).isReal() || (clears(column) && before != null))
                .boxed()
                .toList();
    }

    boolean clears(int column) {
        return after != null && column != Relation.EXISTS && after.get(column) instanceof Value.Null;
    }

    /** The entries that the transaction logs for this row, given what its author could see there. */
    List<Entry> entries(Stamp stamp, Inspection visible, Policy policy) {
        if (after != null && !isInserted && visible.awaitsOwnDelete()) {
            // Or else the earlier delete would take the edited row with it when its hold lifts.
            isInserted = true;
            written.set(0, after.size());
        }
        Set<Entry> entries = new LinkedHashSet<>();
        List<Value> row = after;
        boolean isOwnRow = isInserted;
        for (Candidate candidate : before == null && row == null ? List.<Candidate>of() : visible.seen()) {
            Entry entry = candidate.entry();
            boolean isExistence = entry.column() == Relation.EXISTS;
            boolean isOwn = candidate.isEnteredHere();
            // A deleted row keeps its derived cells, which a travelling delete needs to find its way.
            boolean ends =
                    row == null ? isExistence || isOwn : isInserted || (!isExistence && written.get(entry.column()));
            boolean erases = isExistence
                    ? row == null
                    : row != null && !isInserted && row.get(entry.column()) instanceof Value.Null;
            if (ends) {
                entries.add(entry.endedBy(stamp, erases && policy.mayErase() && !policy.isOwn(entry.source())));
            }
            isOwnRow |= isExistence && isOwn;
        }
        if (row != null && isInserted) {
            entries.add(Entry.own(Relation.EXISTS, Entry.Kind.VALUE, Entry.TRUE, stamp, false));
        }
        for (int column = 0; row != null && column < row.size(); column++) {
            boolean isGiven = written.get(column);
            if ((isGiven || isInserted)
                    && relation.keyPosition(column) < 0
                    && !(row.get(column) instanceof Value.Null)) {
                entries.add(Entry.own(
                        column, isGiven ? Entry.Kind.VALUE : Entry.Kind.DEFAULT, row.get(column), stamp, !isOwnRow));
            }
        }
        return new ArrayList<>(entries);
    }
}
