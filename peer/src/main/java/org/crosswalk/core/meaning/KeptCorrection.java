package org.crosswalk.core.meaning;

import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * One correction that has come home, as a claim of the home's own. It takes the place of the return when an edition drops the copy that was
 * corrected, and gives way to that return if the copy comes back.
 */
public final class KeptCorrection {
    private KeptCorrection() {}

    /** One for each correction that a statement returns. Its cell is the last. */
    public static Stream<Claim> allOf(Statement statement) {
        Claim claim = statement.claim();
        return IntStream.range(0, claim.exists() || claim.is(Claim.LATE | Claim.NAME) ? 0 : claim.cells().length)
                .boxed()
                .flatMap(column -> Stream.iterate(claim.cell(column), Objects::nonNull, Cell::next)
                        .filter(Cell::isCorrection)
                        .flatMap(cell -> statement.births().stream().limit(1).map(birth -> {
                            Cell[] cells = new Cell[column + 1];
                            cells[column] = cell.before(null);
                            return Claim.patch(birth, Claim.KEPT, cells);
                        })));
    }

    /** Whether the mappings that brought it are still there. */
    public static boolean hasAWay(Claim kept, Rel home) {
        Cell cell = cell(kept);
        return home.atlas.ways.stillLead(
                cell.author().origin(), cell.route().tables().boxed().toList(), cell.route()::wasIn, home.id);
    }

    private static Cell cell(Claim kept) {
        return kept.cells()[kept.cells().length - 1];
    }

    /** Whether a claim has the same edit in the same column, by whatever route or scale. */
    public static boolean isGivenBy(Claim kept, Claim other) {
        return Stream.iterate(other.cell(kept.cells().length - 1), Objects::nonNull, Cell::next)
                .anyMatch(cell -> cell.author().equals(cell(kept).author()));
    }

    public static boolean isReturned(Claim kept, List<Statement> inputs) {
        return inputs.stream().flatMap(KeptCorrection::allOf).anyMatch(other -> isGivenBy(kept, other));
    }

    static boolean isIn(List<Statement> inputs) {
        for (int i = 0; i < inputs.size(); i++) {
            if (inputs.get(i).claim().is(Claim.KEPT)) {
                return true;
            }
        }
        return false;
    }

    /** Without the kept ones that their author gives again, and so can undo again. */
    static List<Statement> lessRepeated(List<Statement> inputs) {
        if (!isIn(inputs)) {
            return inputs;
        }
        List<Statement> others =
                inputs.stream().filter(input -> !input.claim().is(Claim.KEPT)).toList();
        return inputs.stream()
                .filter(input -> !input.claim().is(Claim.KEPT) || !isReturned(input.claim(), others))
                .toList();
    }
}
