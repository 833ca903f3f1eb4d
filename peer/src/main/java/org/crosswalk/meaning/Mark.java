package org.crosswalk.meaning;

import java.util.List;
import org.crosswalk.store.Decoder;

/** An own update of one cell of the row with this birth. */
public record Mark(long birth, int column, Cell cell) {
    public long stamp() {
        return cell.causes().last();
    }

    /** As the body of an {@link State#EDIT}. */
    public Claim asClaim(int width, long seenSince) {
        Cell[] cells = new Cell[width];
        cells[column] = cell;
        return new Claim(birth, null, List.of(), seenSince, 0, 0, 0, cells);
    }

    static Mark read(Decoder in, long txn) {
        Claim claim = Claim.read(in, txn);
        return new Mark(claim.birth(), claim.cells().length - 1, claim.cells()[claim.cells().length - 1]);
    }
}
