package org.crosswalk.tools.sheet;

import java.io.IOException;
import java.util.BitSet;
import java.util.List;
import org.crosswalk.host.csv.Guard;
import org.crosswalk.host.csv.SheetException;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.tools.sheet.SheetOptions.DecimalMark;

/**
 * Decides what it means that every line has more cells than the header. Some programs end each line with a separator. But a comma
 * in a cell without quotes, as in 8,5 or in "Oak, Ula", looks the same if the last column is empty.
 */
record StrayCommas(Table table, HeaderLine header, RowReader reader) {
    /** Refuses the sheet unless some line can be read in one way only. */
    void check(Sheet sheet, long fromLine) throws IOException {
        long firstLine = 0;
        for (Sheet.Row row = sheet.next(); row != null; row = sheet.next()) {
            if (row.line() >= fromLine) {
                if (!fitsIfJoined(row)) {
                    return;
                }
                firstLine = firstLine == 0 ? row.line() : firstLine;
            }
        }
        if (firstLine > 0) {
            throw new SheetException(
                    firstLine,
                    "it has more cells than the header, as have all others, and a comma may lie inside a cell, as in 8,5;"
                            + " put quotes round such cells or, if there are none, end the header with as many commas as the lines");
        }
    }

    /** Whether the row fits the table with some of its neighbouring cells taken for one. */
    private boolean fitsIfJoined(Sheet.Row row) {
        List<String> cells = row.cells().stream().map(Guard::trim).toList();
        int spare = cells.size() - header.columns().size();
        // How many commas may have been inside the columns so far.
        BitSet shifts = BitSet.valueOf(new long[] {1});
        for (int i = 0; i < header.columns().size(); i++) {
            int position = header.columns().get(i);
            BitSet next = new BitSet();
            for (int shift : shifts.stream().toArray()) {
                String cell = cells.get(i + shift);
                if (position == HeaderLine.IGNORED || (position >= 0 ? reader.fits(cell, position) : cell.isEmpty())) {
                    next.set(shift);
                }
                for (int more = shift + 1; more <= spare && !cells.get(i + more).isEmpty(); more++) {
                    cell += "," + cells.get(i + more);
                    if (mayBeOneCell(cell, position)) {
                        next.set(more);
                    }
                }
            }
            shifts = next;
        }
        return shifts.length() > 1;
    }

    private boolean mayBeOneCell(String text, int position) {
        if (position == HeaderLine.UNNAMED || text.startsWith(",")) {
            return false;
        }
        Type.Kind kind = position < 0
                ? Type.Kind.TEXT
                : table.columns().get(position).type().kind();
        boolean hasThousands = NumberSpelling.read(text, DecimalMark.POINT) != null;
        boolean isNumber = hasThousands || NumberSpelling.read(text, DecimalMark.COMMA) != null;
        return switch (kind) {
            case INTEGER -> hasThousands || text.matches("-?\\d+,0+");
            case DECIMAL, REAL -> isNumber;
            case TEXT -> true;
            case DATE, TIMESTAMP -> reader.fits(text.replace(",", ", "), position);
            case BOOLEAN -> false;
        };
    }
}
