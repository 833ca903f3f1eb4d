package org.crosswalk.completion;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.End;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Tokens;

/** Where a transaction's edits have come by live routes. */
final class Excuses {
    /** In place of a column: any derivation. */
    private static final int ANY = -3;

    private record Arrival(int table, int column, long edit) {}

    private final Set<Arrival> arrivals = new HashSet<>();

    Excuses(Stamp transaction, Stream<Row> rows) {
        rows.forEach(row -> {
            for (Derivation next : row.derivations()) {
                int table = Objects.requireNonNullElse(next.parent(), row.id()).owner();
                // A repair brings whole histories, and so also values that have ended since.
                Stamp at = transaction.isRepair() ? next.bornIn() : transaction;
                for (long token : row.outlives(next, at) ? next.witness() : new long[0]) {
                    if (token == next.root() || Tokens.isEditOf(transaction, token) || Tokens.isOfExistence(token)) {
                        arrivals.add(new Arrival(table, next.fact().column(), Part.editOf(transaction, token)));
                        arrivals.add(new Arrival(table, ANY, Part.editOf(transaction, token)));
                    }
                }
                for (End end : next.parent() == null ? List.<End>of() : row.ends()) {
                    if (row.isEndedBy(next, end)) {
                        arrivals.add(new Arrival(table, Part.END, Part.editOf(transaction, end.edit())));
                    }
                }
            }
            if (row.id().kind() != RowId.Kind.HOLDER) {
                row.ends()
                        .forEach(end -> arrivals.add(
                                new Arrival(row.id().owner(), Part.END, Part.editOf(transaction, end.edit()))));
            }
        });
    }

    /** Whether a derivation that rests on the edit lives in this column. */
    boolean has(int table, int column, long edit) {
        return arrivals.contains(new Arrival(table, column, edit));
    }

    /** Whether one lives anywhere in the table or, for an end, whether the edit has ended something there. */
    boolean hasAny(int table, Part.Effect effect) {
        return has(table, ANY, effect.edit()) || (effect.column() == Part.END && has(table, Part.END, effect.edit()));
    }
}
