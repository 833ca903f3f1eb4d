package org.crosswalk.core.meaning;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A home's new number ends all copies under the old one, as a delete does, also a copy whose sender is away. The corrections that this copy has brought
 * stay as a patch, and so follow the row, until their sender next speaks of it.
 */
final class BuriedCorrections {
    private BuriedCorrections() {}

    /** Null if the copy has brought none. */
    static @Nullable Statement of(Rel rel, Statement copy) {
        Cell[] cells = new Cell[rel.width];
        for (int column = 0; column < cells.length && copy.members().size() == 0; column++) {
            if (copy.claim().cell(column) instanceof Cell cell
                    && cell.isCorrection()
                    && cell.kind() == Cell.Kind.ENTERED
                    && !cell.route().isCopy
                    && rel.keyPlace[column] < 0
                    && !rel.isName(column)
                    && !rel.isReference[column]) {
                cells[column] = cell.before(null);
            }
        }
        return Arrays.stream(cells).allMatch(Objects::isNull)
                ? null
                : Statement.of(copy.source(), Claim.patch(copy.claim().birth(), Claim.DISPLACED, cells));
    }

    /** A new id at its home leaves the row under the same key here. */
    static boolean areOfARowIn(Statement input, List<Statement> inputs) {
        return are(input)
                && inputs.stream()
                        .map(Statement::claim)
                        .anyMatch(support -> support.exists()
                                && support.is(Claim.MOVED)
                                && !support.is(Claim.DISPLACED)
                                && support.birth().equals(input.claim().birth()));
    }

    static boolean are(Statement input) {
        return !input.claim().exists() && input.claim().is(Claim.DISPLACED);
    }
}
