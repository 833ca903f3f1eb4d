package org.crosswalk.model.api;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import org.crosswalk.model.api.Explanation.Source;
import org.crosswalk.model.api.Explanation.State;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * A value that does not show, because another transaction's has won its cell, has taken its row to another key, has deleted it here, or has taken a correction back.
 *
 * @param winner null unless another value shows in its place
 * @param isCollision whether two origins, or two copies of this peer, have inserted rows under this key, and the winner is still the one that was inserted.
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
        Explanation.Fate deleted = row.existence().stream()
                .map(Source::fate)
                .filter(fate -> fate.state() == State.OVERRIDDEN)
                .findFirst()
                .orElse(null);
        for (Explanation.Cell cell : row.cells()) {
            List<Source> shown = cell.sources().stream().filter(Loss::shows).toList();
            for (Source loser : cell.sources()) {
                if (loser.fate().state() == State.ORPHANED) {
                    losses.add(new Loss(row.table(), row.key(), cell.column(), loser, null, false));
                }
                if (loser.fate().state() == State.HIDDEN && deleted != null) {
                    Explanation.Fate hidden = new Explanation.Fate(State.HIDDEN, deleted.by(), deleted.because());
                    losses.add(new Loss(row.table(), row.key(), cell.column(), loser.with(hidden), null, false));
                }
                // What a transaction has given twice, as when its mark comes home rounded, has not lost.
                if (loser.fate().state() == State.LOST
                        && !shown.isEmpty()
                        && shown.stream().noneMatch(isOf(loser.transaction()))) {
                    Source winner = shown.stream()
                            .filter(source -> source.fate().state() == State.SHOWN)
                            .findFirst()
                            .orElse(shown.getFirst());
                    boolean isCollision = !winner.isUpdate()
                            && inserts.stream()
                                    .filter(isOf(winner.transaction()))
                                    .anyMatch(won -> inserts.stream()
                                            .anyMatch(lost ->
                                                    lost.origin().equals(loser.origin()) && areRivals(won, lost)));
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
            return "in %s, %s = %s of %s is %s: %s"
                    .formatted(
                            row,
                            column,
                            Values.text(loser.value()),
                            loser.transaction(),
                            loser.fate().state().name().toLowerCase(Locale.ROOT),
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
                ? "%s both inserted %s: %s".formatted(inserters(winner), row, loss)
                : "in %s, %s: %s".formatted(row, loss, loser.fate().because());
    }

    private String inserters(Source won) {
        return loser.origin() + " and "
                + (won.origin().equals(loser.origin()) ? "a restored copy of it" : won.origin());
    }

    /** Several rows of one origin may give one row through a mapping, but a peer that knows of its own insert refuses another. */
    private static boolean areRivals(Source insert, Source other) {
        return !insert.origin().equals(other.origin())
                || (insert.route().isEmpty()
                        && other.route().isEmpty()
                        && !insert.transaction().equals(other.transaction()));
    }

    private static boolean shows(Source source) {
        return source.fate().state() == State.SHOWN || source.fate().state() == State.AGREES;
    }

    private static Predicate<Source> isOf(String transaction) {
        return source -> source.transaction().equals(transaction);
    }
}
