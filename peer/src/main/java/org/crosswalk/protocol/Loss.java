package org.crosswalk.protocol;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Explanation.Source;
import org.crosswalk.protocol.Explanation.State;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * A value that does not show, because another transaction's has won its cell, or has taken its row to another key.
 *
 * @param winner null for an orphan
 * @param isCollision whether two origins have inserted rows under this key, and the winner is still the one that was inserted.
 *     Nobody has then chosen between them, and they may well be about different things.
 */
public record Loss(
        Table table,
        List<Value> key,
        String column,
        Source loser,
        @Nullable Source winner,
        boolean isCollision) {
    /** The losses in a row, collisions first. */
    public static List<Loss> in(Explanation row) {
        List<Loss> losses = new ArrayList<>();
        List<Source> inserts = row.existence().stream().filter(Loss::shows).toList();
        for (Explanation.Cell cell : row.cells()) {
            List<Source> shown = cell.sources().stream().filter(Loss::shows).toList();
            for (Source loser : cell.sources()) {
                if (loser.fate().state() == State.ORPHANED) {
                    losses.add(new Loss(row.table(), row.key(), cell.column(), loser, null, false));
                }
                // What a transaction has given twice, as when its mark comes home rounded, has not lost.
                if (loser.fate().state() == State.LOST
                        && !shown.isEmpty()
                        && shown.stream().noneMatch(isOf(loser.transaction()))) {
                    Source winner = shown.stream()
                            .filter(source -> source.fate().state() == State.SHOWN)
                            .findFirst()
                            .orElse(shown.getFirst());
                    boolean isCollision = !winner.origin().equals(loser.origin())
                            && inserts.stream().anyMatch(isOf(winner.transaction()))
                            && inserts.stream()
                                    .anyMatch(insert -> insert.origin().equals(loser.origin()));
                    losses.add(new Loss(row.table(), row.key(), cell.column(), loser, winner, isCollision));
                }
            }
        }
        losses.sort(Comparator.comparing(loss -> !loss.isCollision()));
        return losses;
    }

    public boolean isLossOf(String transaction) {
        return loser.transaction().equals(transaction);
    }

    /** Whether this transaction has won by inserting a row under a key that was taken. */
    public boolean isDisplacedBy(String transaction) {
        return isCollision && winner != null && winner.transaction().equals(transaction);
    }

    public String message() {
        String row = table.describe(table.key(), key);
        if (winner == null) {
            return "in %s, %s = %s of %s is orphaned: %s"
                    .formatted(
                            row,
                            column,
                            Values.text(loser.value()),
                            loser.transaction(),
                            loser.fate().because());
        }
        String loss = "%s = %s of %s lost to %s of %s"
                .formatted(
                        column,
                        Values.text(loser.value()),
                        loser.transaction(),
                        Values.text(winner.value()),
                        winner.transaction());
        return isCollision
                ? "%s and %s both inserted %s: %s".formatted(loser.origin(), winner.origin(), row, loss)
                : "in %s, %s: %s".formatted(row, loss, loser.fate().because());
    }

    private static boolean shows(Source source) {
        return source.fate().state() == State.SHOWN || source.fate().state() == State.AGREES;
    }

    private static Predicate<Source> isOf(String transaction) {
        return source -> source.transaction().equals(transaction);
    }
}
