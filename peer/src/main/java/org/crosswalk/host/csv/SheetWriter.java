package org.crosswalk.host.csv;

import java.io.IOException;
import java.util.List;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.QuoteMode;
import org.crosswalk.model.value.Value;

/** Writes rows as CSV that is safe to open in a spreadsheet, and that an import reads back as the same rows. */
public final class SheetWriter {
    private static final CSVFormat QUOTED =
            CSVFormat.RFC4180.builder().setQuoteMode(QuoteMode.ALL).get();

    private final Appendable out;
    private HeaderLookalikes lookalikes = new HeaderLookalikes(List.of());

    public SheetWriter(Appendable out) {
        this.out = out;
    }

    public void write(List<String> columns, List<List<Value>> rows) throws IOException {
        header(columns);
        for (List<Value> row : rows) {
            row(row);
        }
    }

    public void header(List<String> columns) throws IOException {
        List<Value> names = columns.stream().<Value>map(Value.Text::new).toList();
        List<String> headings = names.stream().map(Guard::write).toList();
        lookalikes = new HeaderLookalikes(headings);
        print(names, headings);
    }

    public void row(List<Value> row) throws IOException {
        print(row, lookalikes.write(row.stream().map(Guard::write).toList()));
    }

    private void print(List<Value> row, List<String> cells) throws IOException {
        // To a spreadsheet that expects another separator the whole line is one cell, which a minus makes a formula.
        boolean startsFormula = cells.getFirst().startsWith("-");
        for (int i = 0; i < cells.size(); i++) {
            String cell = cells.get(i);
            // Quotes keep spaces, and keep a cell whole for a spreadsheet that takes several separators.
            boolean quoted = cell.startsWith("'")
                    || cell.contains(";")
                    || cell.contains("\t")
                    || (startsFormula && row.get(i) instanceof Value.Text);
            if (cell.isEmpty()) {
                out.append(i == 0 ? "" : ",");
            } else {
                (quoted ? QUOTED : CSVFormat.RFC4180).print(cell, out, i == 0);
            }
        }
        CSVFormat.RFC4180.println(out);
    }
}
