package org.crosswalk.exchange;

import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Which columns a peer's rules test, and which they only carry. */
final class Tested {
    private final Map<Integer, BitSet> tested = new HashMap<>();
    private final Map<Integer, BitSet> carried = new HashMap<>();

    Tested(List<Program> programs) {
        for (Program program : programs) {
            Arrays.stream(program.heads)
                    .flatMap(head -> Arrays.stream(head.cells))
                    .flatMap(cell -> Arrays.stream(cell.reads))
                    .filter(each -> each.slot() >= 0)
                    .forEach(each -> (each.tests() ? tested : carried)
                            .computeIfAbsent(
                                    program.body
                                            .atoms()
                                            .get(each.atom())
                                            .relation()
                                            .id(),
                                    _ -> new BitSet())
                            .set(each.column()));
        }
    }

    boolean isTested(RowId row, int column) {
        return has(tested, row, column);
    }

    /** A stopgap is tested even where it is carried. */
    boolean testsStopgap(RowId row, Fact fact) {
        return fact.is(Fact.STOPGAP) && has(carried, row, fact.column());
    }

    private static boolean has(Map<Integer, BitSet> columns, RowId row, int column) {
        BitSet ofTable = columns.get(row.owner());
        return ofTable != null && ofTable.get(column);
    }
}
