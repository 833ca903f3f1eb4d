package org.crosswalk.core.meaning;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * A row that one column stands for can end while the others last, as a resit on a card does. That column is then like a ghost: its corrections no
 * longer show, and still go to the row that they were made for. See {@link RowColumns}.
 */
final class EndedRows {
    private EndedRows() {}

    /** The last end of each column's row, those of this transaction included. {@code former} is the life before it, if that was live. */
    static List<Erasure> of(Rel rel, State state, Life life, @Nullable Life former) {
        List<Erasure> ends = List.of();
        for (int c = rel.standsForARow.nextSetBit(0); c >= 0; c = rel.standsForARow.nextSetBit(c + 1)) {
            int code = Erasure.ROW_OF_A_COLUMN - c;
            if (former != null
                    && isGiven(lessEchoes(rel, former, c), c, Life.NOW)
                    && !isGiven(life.statements.stream(), c, Life.NOW)) {
                ends = State.plus(ends, new Erasure(life.birth, code, state.txn, Tau.NONE, false));
                continue;
            }
            for (Erasure end : state.erasures) {
                ends = end.column() == code && life.births.has(end.birth()) ? State.plus(ends, end) : ends;
            }
        }
        return ends;
    }

    /** An item's erasures, with the ends that its last transaction has brought in the place of earlier ones. */
    static List<Erasure> noted(List<Erasure> erasures, List<Life> settled) {
        List<Erasure> all = erasures;
        for (Erasure end : settled.isEmpty() ? List.<Erasure>of() : settled.getFirst().endedRows) {
            if (!all.contains(end)) {
                all = State.plus(
                        State.minus(
                                all,
                                earlier -> earlier.column() == end.column()
                                        && settled.getFirst().births.has(earlier.birth())),
                        end);
            }
        }
        return all;
    }

    /** Whether a correction was made for a row that has ended and has not come back. */
    static boolean hasLost(Rel rel, Cell cell, int column, Life life, List<Image.Witness> witnesses) {
        // A NULL that went would uncover what it has cleared under an earlier key.
        if (!rel.standsForARow.get(column) || !cell.isCorrection() || cell.kind() == Cell.Kind.NULL) {
            return false;
        } else if (!life.isLive()
                && isGiven(
                        lessEchoes(rel, life, column)
                                .filter(support -> !isOnlyCorrectedIn(rel, support.claim(), column)),
                        column,
                        Life.NOW)
                && !isGiven(witnesses.stream().map(Image.Witness::statement), column, Life.NOW)) {
            // The others have gone on to a new key without it.
            return true;
        }
        for (Erasure end : life.endedRows) {
            if (end.column() == Erasure.ROW_OF_A_COLUMN - column
                    && (cell.age().isAtMost(end.until())
                            || (replacesARowsValue(cell) && cell.saw().isBefore(end.until())))
                    && !isGiven(witnesses.stream().map(Image.Witness::statement), column, end.until())) {
                return true;
            }
        }
        return false;
    }

    /** Whether an own correction was made for a row that had ended already, unknown to its author. */
    static boolean isTooLate(Mark mark, Life life) {
        return life.endedRows.stream()
                .anyMatch(end -> end.column() == Erasure.ROW_OF_A_COLUMN - mark.column()
                        && end.until().isBefore(mark.stamp())
                        && replacesARowsValue(mark.cell())
                        && mark.cell().saw().isBefore(end.until())
                        && !isGiven(life.statements.stream(), mark.column(), end.until()));
    }

    static boolean replacesARowsValue(Cell correction) {
        return correction.saw().round() == RowColumns.REPLACES_A_ROWS_VALUE;
    }

    /** The row as the matches that have ended see it. */
    static Image withTheirCorrections(Image row) {
        if (row.rel().standsForARow.isEmpty()) {
            return row;
        }
        List<List<Cell>> cells = new ArrayList<>(row.cells());
        Value[] values = row.values().clone();
        row.rel().standsForARow.stream().forEach(column -> {
            List<Cell> all = Merge.cell(row.rel(), row.parts(), row.witnesses(), column, true);
            if (all.size() > 0 && !all.equals(cells.get(column))) {
                cells.set(column, all);
                values[column] = all.getFirst().value();
            }
        });
        return new Image(row.rel(), row.parts(), row.witnesses(), cells, values);
    }

    private static Stream<Statement> lessEchoes(Rel rel, Life life, int column) {
        return life.statements.stream().filter(support -> !isAnEcho(rel, life, support, column));
    }

    /** A first value that was typed here and has come round is no row of another peer's. */
    static boolean isAnEcho(Rel rel, Life life, Statement support, int column) {
        return support.claim().cell(column) instanceof Cell said
                && said.isCorrection()
                && said.author().origin() == rel.peer
                && life.marks.stream().anyMatch(mark -> mark.column() == column && !replacesARowsValue(mark.cell()));
    }

    /** A correction that has come with the whole card tells of no row. Under a new key it may be an echo, which is left out. */
    private static boolean isOnlyCorrectedIn(Rel rel, Claim support, int column) {
        return support.cell(column) instanceof Cell said && said.isCorrection() && !RowParts.isOnlyAPart(rel, support);
    }

    /** Whether a support that was entered up to some time gives the column a value. */
    private static boolean isGiven(Stream<Statement> supports, int column, Tau upTo) {
        return supports.map(Statement::claim)
                .anyMatch(support -> support.cell(column) instanceof Cell given
                        && given.kind() != Cell.Kind.NULL
                        && support.root().isAtMost(upTo));
    }
}
