package org.crosswalk.core.tracing;

import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.model.value.Tau;

/** Which transactions have entered what a claim says. */
final class Authorship {
    /** In the place of a column: the row's existence. */
    static final int ROW = -1;

    private Authorship() {}

    /** All that a claim says of a column, or of {@link #ROW}. */
    static Stream<Cell> cells(Claim claim, int column) {
        if (column == ROW) {
            return claim.exists() ? Stream.of(claim.support()) : Stream.empty();
        }
        return Stream.iterate(claim.cell(column), Objects::nonNull, Cell::next);
    }

    /** A counted claim leaves it to its member to say when a value was inserted. */
    static Tau of(Cell cell, Claim claim) {
        return claim.member().isSome() && cell.author().equals(claim.member().ageless())
                ? claim.member().txn()
                : cell.author();
    }

    /** Whether an event of this kind gives what its body has. An end and a delete only name it. */
    static boolean gives(int kind) {
        return kind != State.END && kind != State.ERASE;
    }

    /** Whether a claim has a value of this transaction's, or gives a row that it has entered. */
    static boolean includes(Claim claim, Tau txn) {
        return IntStream.range(ROW, claim.cells().length)
                .anyMatch(column ->
                        cells(claim, column).anyMatch(cell -> of(cell, claim).equals(txn)));
    }

    static boolean includes(Change change, Tau txn) {
        return change.count > 0 && gives(change.kind) && includes(change.body, txn);
    }
}
