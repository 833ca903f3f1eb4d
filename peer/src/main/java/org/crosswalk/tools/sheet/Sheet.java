package org.crosswalk.tools.sheet;

import com.google.common.base.Strings;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.csv.QuoteMode;
import org.crosswalk.host.csv.Guard;
import org.crosswalk.host.csv.HeaderLookalikes;
import org.crosswalk.host.csv.SheetException;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** One reading of a CSV file: its header, and then its rows as texts. Empty rows and repeated headers are left out. */
final class Sheet implements AutoCloseable {
    /** {@code line} is where it starts in the file. */
    record Row(long line, List<String> cells) {}

    final HeaderLine header;

    private final Table table;
    private final SheetOptions options;
    private final HeaderLookalikes lookalikes;
    private final SheetText text;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;

    Sheet(Path file, Table table, SheetOptions options) throws IOException {
        this.table = table;
        this.options = options;
        text = new SheetText(file, options.encoding());
        BufferedReader in = new BufferedReader(text);
        try {
            header = HeaderLine.find(in, table, options);
            // In this mode a cell with nothing in it is null, and one with only quotes is empty.
            parser = header.format()
                    .builder()
                    .setQuoteMode(QuoteMode.ALL_NON_NULL)
                    .get()
                    .parse(in);
        } catch (IOException | RuntimeException e) {
            in.close();
            throw e;
        }
        lookalikes = new HeaderLookalikes(header.headings());
        records = parser.iterator();
    }

    /** Null at the end. */
    @Nullable
    Row next() throws IOException {
        while (true) {
            long line = header.line() + parser.getCurrentLineNumber() + 1;
            text.startRow(line);
            try {
                if (!records.hasNext()) {
                    return null;
                }
            } catch (UncheckedIOException e) {
                throw e.getCause() instanceof CSVException
                        ? new SheetException(line, "a quote is never closed, or text follows its end")
                        : e;
            }
            String[] written = records.next().values();
            List<String> cells = Stream.of(written).map(Strings::nullToEmpty).toList();
            cells.forEach(cell -> SheetText.checkEncoding(cell, line, options));
            if (!isFiller(cells)) {
                return new Row(line, withEmptyTexts(lookalikes.read(cells, line), written));
            }
        }
    }

    /** A database writes an empty text as two quotes, and a NULL as nothing. A program that quotes its headings too writes both alike. */
    private List<String> withEmptyTexts(List<String> cells, String[] written) {
        List<String> all = new ArrayList<>(cells);
        for (int i = 0; i < Math.min(written.length, header.columns().size()); i++) {
            int column = header.columns().get(i);
            if ("".equals(written[i])
                    && !header.isQuoted()
                    && column >= 0
                    && table.columns().get(column).type().kind() == Type.Kind.TEXT
                    && !table.generators().containsKey(column)) {
                all.set(i, Guard.write(new Value.Text("")));
            }
        }
        return all;
    }

    private boolean isFiller(List<String> cells) throws IOException {
        return header.isRepeatedBy(cells) || cells.stream().map(Guard::trim).allMatch(String::isEmpty);
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
