package org.crosswalk.tools.sheet;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.Reader;
import java.nio.charset.Charset;
import java.nio.charset.CodingErrorAction;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import org.apache.commons.io.input.ProxyReader;
import org.crosswalk.host.csv.SheetException;

/** The characters of a file. It lets no row grow without end, as one with an unclosed quote would. */
final class SheetText extends ProxyReader {
    /** Half a surrogate pair, which no text has by itself. Bytes that cannot be decoded become it, so that their line can be named. */
    private static final char UNDECODABLE = '\uDFFF';

    private static final int MAX_ROW_CHARS = 50_000_000;
    private static final int MAX_HEAD_CHARS = 1_000_000;
    private static final int SNIFFED_BYTES = 16;

    /** Zero until the header is found. */
    private long line;

    private long rowChars;

    SheetText(Path file, Charset encoding) throws IOException {
        super(open(file, encoding));
    }

    void startRow(long firstLine) {
        line = firstLine;
        rowChars = 0;
    }

    @Override
    protected void afterRead(int chars) {
        rowChars += chars;
        if (line == 0 && rowChars > MAX_HEAD_CHARS) {
            throw new SheetException("there is no header in its first " + MAX_HEAD_CHARS + " characters");
        }
        if (rowChars > MAX_ROW_CHARS) {
            throw new SheetException(line, "a row may have " + MAX_ROW_CHARS + " characters; is a quote never closed?");
        }
    }

    static void checkEncoding(String text, long line, SheetOptions options) {
        boolean isUndecodable =
                text.indexOf(UNDECODABLE) >= 0 && text.codePoints().anyMatch(c -> c == UNDECODABLE);
        if (line > 1 && text.contains("\0") && !isUndecodable) {
            throw new SheetException(line, "it has a NUL character, as a damaged file does; take that out");
        }
        if (isUndecodable || text.contains("\0")) {
            throw new SheetException(
                    line,
                    "this is not " + options.encoding() + " text; save the file as CSV in UTF-8,"
                            + " or name its encoding, as in --encoding "
                            + (text.contains("\0") ? "UTF-16LE" : "windows-1252"));
        }
    }

    private static Reader open(Path file, Charset given) throws IOException {
        String start;
        try (InputStream in = Files.newInputStream(file)) {
            start = new String(in.readNBytes(SNIFFED_BYTES), ISO_8859_1);
        }
        if (start.startsWith("PK\3\4") || start.startsWith("\u00D0\u00CF\21\u00E0")) {
            throw new SheetException("this is a workbook; save its sheet as CSV");
        }
        BOMInputStream bytes = BOMInputStream.builder()
                .setPath(file)
                .setByteOrderMarks(
                        ByteOrderMark.UTF_8,
                        ByteOrderMark.UTF_16LE,
                        ByteOrderMark.UTF_16BE,
                        ByteOrderMark.UTF_32LE,
                        ByteOrderMark.UTF_32BE)
                .get();
        Charset encoding = bytes.hasBOM() ? Charset.forName(bytes.getBOMCharsetName()) : given;
        return new InputStreamReader(
                bytes,
                encoding.newDecoder()
                        .onMalformedInput(CodingErrorAction.REPLACE)
                        .onUnmappableCharacter(CodingErrorAction.REPLACE)
                        .replaceWith(String.valueOf(UNDECODABLE)));
    }
}
