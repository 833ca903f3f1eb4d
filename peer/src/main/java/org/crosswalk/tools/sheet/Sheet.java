package org.crosswalk.tools.sheet;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.crosswalk.host.csv.Guard;
import org.crosswalk.host.csv.HeaderLookalikes;
import org.crosswalk.host.csv.SheetException;
import org.crosswalk.model.network.Table;
import org.jspecify.annotations.Nullable;

/** One reading of a CSV file: its header, and then its rows as texts. Empty rows and repeated headers are left out. */
final class Sheet implements AutoCloseable {
    /** {@code line} is where it starts in the file. */
    record Row(long line, List<String> cells) {}

    final HeaderLine header;

    private final SheetOptions options;
    private final HeaderLookalikes lookalikes;
    private final SheetText text;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;

    Sheet(Path file, Table table, SheetOptions options) throws IOException {
        this.options = options;
        text = new SheetText(file, options.encoding());
        BufferedReader in = new BufferedReader(text);
        try {
            header = HeaderLine.find(in, table, options);
            parser = header.format().parse(in);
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
            List<String> cells = List.of(records.next().values());
            cells.forEach(cell -> SheetText.checkEncoding(cell, line, options));
            if (!isFiller(cells)) {
                return new Row(line, lookalikes.read(cells, line));
            }
        }
    }

    private boolean isFiller(List<String> cells) throws IOException {
        return header.isRepeatedBy(cells) || cells.stream().map(Guard::trim).allMatch(String::isEmpty);
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }
}
