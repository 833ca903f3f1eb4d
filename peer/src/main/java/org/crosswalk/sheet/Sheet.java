package org.crosswalk.sheet;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.Charset;
import java.nio.charset.CharsetDecoder;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import org.apache.commons.csv.CSVException;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.crosswalk.network.Table;
import org.jspecify.annotations.Nullable;

/** One reading of a CSV file: its header, and then its rows as texts. Empty rows and repeated headers are left out. */
final class Sheet implements AutoCloseable {
    /** Unicode keeps this out of all texts. Bytes that cannot be decoded become it, so that their line can be named. */
    private static final String UNDECODABLE = "\uFFFF";

    /** {@code line} is where it starts in the file. */
    record Row(long line, List<String> cells) {}

    final Header header;
    private final SheetOptions options;
    private final CSVParser parser;
    private final Iterator<CSVRecord> records;

    Sheet(Path file, Table table, SheetOptions options) throws IOException {
        this.options = options;
        BufferedReader in = open(file, options.encoding());
        try {
            header = Header.find(in, table, options);
            parser = header.format().parse(in);
        } catch (IOException | RuntimeException e) {
            in.close();
            throw e;
        }
        records = parser.iterator();
    }

    /** Null at the end. */
    @Nullable
    Row next() {
        while (true) {
            long line = header.line() + parser.getCurrentLineNumber() + 1;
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
            cells.forEach(cell -> checkEncoding(cell, line, options));
            if (!cells.equals(header.headings())
                    && !cells.stream().map(Guard::trim).allMatch(String::isEmpty)) {
                return new Row(line, cells);
            }
        }
    }

    static void checkEncoding(String text, long line, SheetOptions options) {
        if (text.contains(UNDECODABLE) || text.contains("\0")) {
            throw new SheetException(
                    line,
                    "this is not " + options.encoding() + " text; save the file as CSV in UTF-8,"
                            + " or name its encoding, as in --encoding windows-1252");
        }
    }

    @Override
    public void close() throws IOException {
        parser.close();
    }

    private static BufferedReader open(Path file, Charset encoding) throws IOException {
        BOMInputStream bytes = BOMInputStream.builder()
                .setPath(file)
                .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
                .get();
        CharsetDecoder decoder = (bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : encoding)
                .newDecoder()
                .onMalformedInput(CodingErrorAction.REPLACE)
                .onUnmappableCharacter(CodingErrorAction.REPLACE)
                .replaceWith(UNDECODABLE);
        return new BufferedReader(new InputStreamReader(bytes, decoder));
    }
}
