package org.crosswalk.core.meaning;

import static java.util.Objects.requireNonNull;

import java.util.List;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.value.Tau;

/** An own update of one cell of the row with this birth. */
public record Mark(Tau birth, int column, Cell cell) {
    public Tau stamp() {
        return cell.causes().last();
    }

    /** As the body of an {@link State#EDIT}. */
    public Claim asClaim(int width, Tau seenSince) {
        Cell[] cells = new Cell[Math.max(width, column + 1)];
        cells[column] = cell;
        return new Claim(birth, null, List.of(), seenSince, 0, 0, Tau.NONE, cells);
    }

    static Mark read(Decoder in, Tau txn) {
        Claim claim = Claim.read(in, txn);
        return new Mark(claim.birth(), claim.cells().length - 1, requireNonNull(claim.cell(claim.cells().length - 1)));
    }
}
