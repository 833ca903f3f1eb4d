package org.crosswalk.sheet;

import java.io.IOException;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.crosswalk.value.Value;

/** Writes rows as CSV that is safe to open in a spreadsheet, and that an import reads back as the same rows. */
public final class SheetWriter {
    private static final CSVFormat QUOTED =
            CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get();

    private final Appendable out;

    public SheetWriter(Appendable out, List<String> columns) throws IOException {
        this.out = out;
        write(List.of(columns.stream().<Value>map(Value.Text::new).toList()));
    }

    public void write(List<List<Value>> rows) throws IOException {
        for (List<Value> row : rows) {
            for (int i = 0; i < row.size(); i++) {
                String cell = Guard.write(row.get(i));
                // Quotes keep spaces, and keep a cell whole for a spreadsheet that expects another separator.
                boolean quoted = cell.startsWith("'") || cell.contains(";") || cell.contains("\t");
                if (cell.isEmpty()) {
                    out.append(i == 0 ? "" : ",");
                } else {
                    (quoted ? QUOTED : CSVFormat.RFC4180).print(cell, out, i == 0);
                }
            }
            CSVFormat.RFC4180.println(out);
        }
    }
}
