package org.crosswalk.completion;

import com.google.common.collect.Sets;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;

/**
 * A transaction that may be shown, with the rows behind its gate.
 *
 * @param isLate it was cleared before, and these rows have come since
 * @param mayPark false once nothing is left that it could wait for
 */
public record Cleared(Stamp transaction, Set<RowId> rows, boolean hasWaited, boolean isLate, boolean mayPark) {
    /** While it was on the docket, it hid what others had brought of it, as a waiting transaction does. */
    public Cleared offTheDocket() {
        return new Cleared(transaction, rows, hasWaited || !isLate, isLate, mayPark);
    }

    /** The same without some rows. If there are none to leave out, it must be shown as it is. */
    Cleared without(List<RowId> some) {
        Set<RowId> rest = new LinkedHashSet<>(rows);
        some.forEach(rest::remove);
        return new Cleared(transaction, rest, hasWaited, isLate, !some.isEmpty());
    }

    /** The same with what has been cleared of it afterwards. */
    Cleared with(Cleared more) {
        return new Cleared(
                transaction,
                Sets.union(rows, more.rows),
                hasWaited || more.hasWaited,
                isLate && more.isLate,
                mayPark && more.mayPark);
    }
}
