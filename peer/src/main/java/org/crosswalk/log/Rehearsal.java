package org.crosswalk.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Table;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Inspection;
import org.crosswalk.admission.Spell;
import org.crosswalk.admission.Tables;
import org.crosswalk.admission.Violation;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.TooEarlyException;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Homes;
import org.crosswalk.plan.Relation;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Sees to it that an acknowledged edit shows. Drafts cannot foresee what bindings, mappings and holds will make of a
 * transaction, so it is really run and admitted, and taken back if the tables are not then as it was written.
 */
record Rehearsal(Exchange.Parts parts, Tables tables, Admission admission, Author.Stage stage) {
    /** Returns the transaction as it has been applied, which may override more than the given one. */
    Transaction apply(Transaction drafted, Editor editor) {
        return apply(drafted, (transaction, run) -> {
            Transaction amended = amend(transaction, editor, run.lifted());
            if (amended == null) {
                requireEarlierEditsToStay(run);
            }
            return amended;
        });
    }

    /** The review refuses a run, or gives the transaction to try instead, or null to keep it. */
    Transaction apply(Transaction drafted, BiFunction<Transaction, Admission.Result, @Nullable Transaction> review) {
        parts.rows().save();
        for (Transaction transaction = drafted; ; ) {
            parts.batch().mark();
            parts.batch().onUndo(parts.rows()::forget);
            Transaction amended;
            try {
                Admission.Result run = stage.run(transaction);
                amended = review.apply(transaction, run);

            } catch (RefusedException | TooEarlyException e) {
                parts.batch().undo();
                throw e;
            }
            if (amended == null) {
                parts.batch().keep();
                return transaction;
            }
            parts.batch().undo();
            transaction = amended;
        }
    }

    /**
     * An edit can break a constraint by what this peer's own mappings make of it, and the blame can then fall on an earlier one that
     * was acknowledged. That is refused. It is not the edit's doing if it has lifted a hold, and so let in a more trusted value.
     */
    private void requireEarlierEditsToStay(Admission.Result run) {
        for (Stamp other : run.lifted().isEmpty() ? run.newlyHeld() : List.<Stamp>of()) {
            Outcome.Refused hold = admission.holdOnEdits(other);
            if (hold != null) {
                throw new RefusedException(hold.code(), hold.message());
            }
        }
    }

    /** Null if its edits show. Else the same with markers for what has come up in their place, as when two rows merge. */
    private @Nullable Transaction amend(Transaction transaction, Editor editor, Set<Stamp> lifted) {
        Outcome.Refused hold = admission.holdOnEdits(transaction.stamp());
        if (hold != null) {
            throw new RefusedException(hold.code(), hold.message());
        }
        requireOneValueInEachCell(editor);
        Map<RowId, List<Entry>> markers = new LinkedHashMap<>();
        editor.drafts.forEach((named, draft) -> {
            RowId row = whereItShows(named, draft, editor.fills);
            List<Integer> spoilt = draft.spoilt(tables.get(row), editor.fills);
            if (!spoilt.isEmpty()) {
                Inspection shown = admission.inspect(row);
                // What was held could not be seen, so it is not overridden.
                if (lifted.stream().noneMatch(shown::isChangedBy)) {
                    overridden(row, draft, spoilt, shown, transaction.stamp())
                            .forEach(spell -> Draft.add(markers, spell.spelt(), Entry.ending(spell.fact(), false)));
                }
            }
        });
        editor.filled().forEach(row -> {
            if (tables.get(row) == null && lifted.stream().noneMatch(admission.inspect(row)::isChangedBy)) {
                throw gone(row, "would be gone, since the same transaction changes what its id stands for");
            }
        });
        if (markers.isEmpty()) {
            return null;
        }
        Transaction amended = transaction.with(markers);
        return amended.equals(transaction) ? null : amended;
    }

    /** Entries of one transaction have no order among them. So where it merges two rows that it edits, either value could win. */
    private void requireOneValueInEachCell(Editor editor) {
        if (editor.drafts.keySet().stream().allMatch(row -> row.key().stream().allMatch(Value::isReal))) {
            return;
        }
        Table<RowId, Integer, Value> entered = HashBasedTable.create();
        editor.drafts.forEach((named, draft) -> {
            List<Value> values = draft.after;
            RowId row = admission.resolve(Objects.requireNonNullElse(draft.updatedIn, named));
            for (int column :
                    values == null ? new int[0] : draft.written.stream().toArray()) {
                Value value = requireNonNull(values).get(column);
                Value other = value.isReal() && draft.relation.keyPosition(column) < 0
                        ? entered.put(row, column, value)
                        : null;
                if (other != null && !other.equals(value)) {
                    throw new RefusedException(
                            "duplicate_key",
                            "%s would get two values of %s, since the same transaction also edits it under a placeholder"
                                    .formatted(
                                            describe(row),
                                            draft.relation
                                                    .table()
                                                    .columns()
                                                    .get(column)
                                                    .name()));
                }
            }
        });
    }

    /**
     * A row moves if the transaction replaces a placeholder in its key. And a child that had its parent's id by a binding goes back to
     * the placeholder if the transaction takes that away. Its update goes along.
     */
    private RowId whereItShows(RowId named, Draft draft, Fills fills) {
        RowId spelt = draft.updatedIn;
        if (draft.after == null || tables.get(named) != null) {
            return named;
        }
        if (named.key().stream().anyMatch(fills::mayReplace)) {
            return admission.resolve(spelt == null ? named : spelt);
        }
        if (spelt == null) {
            return named;
        }
        RowId now = admission.resolve(spelt);
        List<Integer> key = draft.relation.table().key();
        boolean keepsOwnId = IntStream.range(0, key.size())
                .allMatch(i -> named.key().get(i).equals(now.key().get(i)) || Homes.refers(draft.relation, key.get(i)));
        return keepsOwnId && tables.get(now) != null ? now : named;
    }

    private List<Spell> overridden(RowId row, Draft draft, List<Integer> columns, Inspection shown, Stamp stamp) {
        if (tables.get(row) == null) {
            throw gone(row, "would be gone, since the same transaction takes away what it is derived from");
        }
        for (int column : columns) {
            if (column != Relation.EXISTS
                    && !draft.clears(column)
                    && shown.seen().stream()
                            .noneMatch(spell -> spell.column() == column
                                    && spell.isEnteredHere()
                                    && spell.fact().source().equals(stamp))) {
                throw gone(row, "would come apart, since the same transaction takes away what makes it one row");
            }
        }
        return shown.seen().stream()
                .filter(spell -> columns.contains(spell.column()))
                .filter(spell -> !spell.fact().source().equals(stamp) || draft.clears(spell.column()))
                .toList();
    }

    private RefusedException gone(RowId row, String why) {
        return new RefusedException("missing_row", describe(row) + " " + why);
    }

    private String describe(RowId row) {
        Relation relation = tables.relation(row);
        return Violation.describe(relation, relation.table().key(), row.key());
    }
}
