package org.crosswalk.log;

import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Inspection;
import org.crosswalk.admission.Spell;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Marker;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Relation;
import org.jspecify.annotations.Nullable;

/**
 * Finds the own edits that stand in the way of an undo. An edit has markers only for what its author saw, so the values that
 * undoing an earlier one brings back would get past it.
 */
record LaterEdits(Exchange.Parts parts, Admission admission, Stamp now) {
    private record CellEdit(int column, Stamp transaction) {}

    /** The latest edit, not undone, of the cells that a write of this transaction has edited. An insert or a delete edits them all. */
    @Nullable
    Stamp latest(Transaction.Write write, Stamp transaction) {
        Row logged = parts.rows().get(write.row());
        parts.rows().thaw(logged);
        Set<Integer> columns = write.entries().stream().map(Entry::column).collect(Collectors.toSet());
        List<Row> records = List.of(logged);
        if (write.row().isOfTable()) {
            Inspection row = admission.inspect(admission.resolve(write.row()));
            if (isOrphaned(row, transaction) && !hidesAnything(logged, transaction, now)) {
                return null;
            }
            records = row.records();
        } else if (hasLapsed(logged, transaction) && !hidesAnything(logged, transaction, now)) {
            return null;
        }
        return records.stream()
                .flatMap(LaterEdits::standing)
                .filter(edit -> edit.column() == Relation.EXISTS
                        || columns.contains(Relation.EXISTS)
                        || columns.contains(edit.column()))
                .map(CellEdit::transaction)
                .filter(transaction::isBefore)
                .max(Comparator.naturalOrder())
                .orElse(null);
    }

    /** Whether its values belong to another row than the one that has the key, and whose edits are no concern of theirs. */
    private static boolean isOrphaned(Inspection row, Stamp transaction) {
        List<Spell> values = row.seen().stream()
                .filter(spell -> spell.isEnteredHere() && spell.fact().source().equals(transaction))
                .toList();
        return !values.isEmpty() && values.stream().allMatch(row::isStale);
    }

    /** Whether its fill has ended because another row has taken the placeholder. */
    private static boolean hasLapsed(Row alias, Stamp transaction) {
        return alias.derivations().stream()
                .anyMatch(fill -> fill.isLogged()
                        && fill.fact().source().equals(transaction)
                        && !alias.isLiving(fill)
                        && alias.markers().stream()
                                .noneMatch(marker -> marker.target().equals(transaction)
                                        && !marker.at().equals(transaction)));
    }

    private static boolean hidesAnything(Row row, Stamp transaction, Stamp now) {
        return row.derivations().stream()
                .anyMatch(next -> row.cutters(next.fact(), false).contains(transaction) && row.outlives(next, now));
    }

    private static Stream<CellEdit> standing(Row row) {
        Set<CellEdit> undone = row.markers().stream()
                .filter(Marker::isUndo)
                .map(undo -> new CellEdit(undo.column(), undo.target()))
                .collect(Collectors.toSet());
        return Stream.concat(
                        row.markers().stream()
                                .filter(marker -> !marker.isUndo())
                                .map(marker -> new CellEdit(marker.column(), marker.at())),
                        row.derivations().stream()
                                .filter(next -> next.isLogged()
                                        && next.isAtHome()
                                        && !next.fact().is(Fact.RECALLED))
                                .map(Derivation::fact)
                                .map(fact -> new CellEdit(fact.column(), fact.source())))
                .filter(edit -> !undone.contains(edit));
    }
}
