package org.crosswalk.tools.sheet;

import static org.crosswalk.host.csv.HeaderLookalikes.plain;

import com.google.common.base.CharMatcher;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.apache.commons.io.IOUtils;
import org.crosswalk.host.csv.Guard;
import org.crosswalk.host.csv.SheetException;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;

/**
 * The line that names a sheet's columns. It is the first one that names the whole key, with whichever separator makes
 * it do so. If the key is left to be generated, it names all that a new row needs instead. Lines above it are taken for a title.
 *
 * @param columns for each heading, the position of its column in the table, {@link #IGNORED} or {@link #UNNAMED}
 * @param isQuoted its first and last headings have quotes, as in a file that has them round every cell or every text
 */
record HeaderLine(int line, CSVFormat format, List<String> headings, List<Integer> columns, boolean isQuoted) {
    static final int IGNORED = -2;
    static final int UNNAMED = -1;

    private static final int MAX_TITLE_LINES = 50;
    private static final int MAX_HEADER_LINES = 20;
    private static final int LOOK_AHEAD_CHARS = 1 << 16;
    private static final List<CSVFormat> FORMATS = List.of(format(','), format(';'), format('\t'), format('|'));
    private static final HeaderLine NONE = new HeaderLine(1, FORMATS.getFirst(), List.of(), List.of(), false);

    /** Leaves the reader at the line after it. */
    static HeaderLine find(BufferedReader in, Table table, SheetOptions options) throws IOException {
        HeaderLine best = NONE;
        List<String> lines = new ArrayList<>();
        while (lines.size() < MAX_TITLE_LINES && !(best.isEnough(table) && !mayBeTitle(best, in, table, options))) {
            String text = in.readLine();
            if (text == null) {
                break;
            }
            lines.add(text);
            SheetText.checkEncoding(text, lines.size(), options);
            best = better(best, lines, table, options);
        }
        best.check(table);
        return best;
    }

    /** Of the first lines, the one that names most columns, whatever it lacks. */
    static HeaderLine fullest(BufferedReader in, Table table, SheetOptions options) throws IOException {
        return fullest(NONE, in, table, options);
    }

    private static HeaderLine fullest(HeaderLine header, BufferedReader in, Table table, SheetOptions options)
            throws IOException {
        List<String> lines = new ArrayList<>();
        HeaderLine best = header;
        for (String text : ahead(in).lines().limit(MAX_TITLE_LINES).toList()) {
            lines.add(text);
            best = better(best, lines, table, options);
        }
        return best;
    }

    /** The header that ends with the last of these lines, if it names more columns. */
    private static HeaderLine better(HeaderLine other, List<String> lines, Table table, SheetOptions options)
            throws IOException {
        HeaderLine best = other;
        int line = lines.size();
        // A heading may be wrapped, and then the header starts some lines above.
        for (int first = Math.max(0, line - MAX_HEADER_LINES); first < line; first++) {
            String text = String.join("\n", lines.subList(first, line));
            for (CSVFormat format : FORMATS) {
                List<String> headings = cells(text, format);
                HeaderLine candidate = new HeaderLine(
                        line, format, headings, columns(headings, table, options), isQuoted(text, format));
                best = candidate.beats(best) ? candidate : best;
            }
        }
        return best;
    }

    /** Empty columns at either end do not count. */
    private static boolean isQuoted(String line, CSVFormat format) {
        String bare = CharMatcher.anyOf(format.getDelimiterString())
                .or(CharMatcher.forPredicate(Guard::isSpace))
                .trimFrom(line);
        return bare.startsWith("\"") && bare.endsWith("\"");
    }

    /** One name may be a title, and does not tell the separator. It is no header if one with more follows. */
    private static boolean mayBeTitle(HeaderLine header, BufferedReader in, Table table, SheetOptions options)
            throws IOException {
        if (header.known() > 1) {
            return false;
        }
        HeaderLine best = fullest(header, in, table, options);
        return best.beats(header) && best.isEnough(table);
    }

    /** The next characters, which are left to be read. */
    private static String ahead(BufferedReader in) throws IOException {
        char[] ahead = new char[LOOK_AHEAD_CHARS];
        in.mark(ahead.length + 1);
        int length = IOUtils.read(in, ahead);
        in.reset();
        return new String(ahead, 0, length);
    }

    /** Between lines that name as many columns, headings that are ignored or unknown decide. */
    private boolean beats(HeaderLine other) {
        return known() > other.known() || (known() == other.known() && known() > 0 && width() > other.width());
    }

    private long width() {
        return headings.stream().filter(heading -> !heading.isEmpty()).count();
    }

    /** Whether these cells of a later line are the header again, as where two files are joined. */
    boolean isRepeatedBy(List<String> cells) throws IOException {
        // After the second file's byte order mark, a quote does not count as one.
        List<String> bare = cells.getFirst().startsWith("\uFEFF\"")
                ? cells(String.join(format.getDelimiterString(), cells).substring(1), format)
                : cells.stream().map(Guard::trim).toList();
        return withoutEmptyEnd(bare).equals(withoutEmptyEnd(headings));
    }

    private static List<String> withoutEmptyEnd(List<String> cells) {
        int end = cells.size();
        while (end > 0 && cells.get(end - 1).isEmpty()) {
            end--;
        }
        return cells.subList(0, end);
    }

    private boolean isEnough(Table table) {
        return known() > 0 && missing(table).isEmpty();
    }

    private void check(Table table) {
        String all = SqlText.columns(table);
        if (known() == 0) {
            throw new SheetException("no line names the columns of " + table.name() + ", which are " + all
                    + "; add a header, or say which is which with --column HEADING=COLUMN");
        }
        for (int i = 0; i < headings.size(); i++) {
            String heading = Values.text(new Value.Text(headings.get(i)));
            if (columns.get(i) == UNNAMED && !headings.get(i).isEmpty()) {
                throw new SheetException(
                        line,
                        table.name() + " has no column " + heading + "; it has " + all
                                + ". Use --column HEADING=COLUMN, or --ignore HEADING");
            }
            if (columns.get(i) >= 0 && columns.indexOf(columns.get(i)) < i) {
                throw new SheetException(line, "the column " + heading + " is there twice");
            }
        }
        List<Integer> missing = missing(table);
        if (!missing.isEmpty()) {
            throw new SheetException(
                    line,
                    "the header lacks " + SqlText.columns(table, missing)
                            + (unnamedIds(table).isEmpty() ? " of the key" : ", which a new row needs"));
        }
    }

    private long known() {
        return columns.stream().filter(column -> column >= 0).count();
    }

    private List<Integer> missing(Table table) {
        return missing(table, !unnamedIds(table).isEmpty());
    }

    void checkForNewRows(Table table) {
        List<Integer> missing = missing(table, true);
        if (!missing.isEmpty()) {
            throw new SheetException(
                    line,
                    "the header lacks " + SqlText.columns(table, missing)
                            + ", which a new row needs (--upsert changes rows that are there)");
        }
    }

    private List<Integer> missing(Table table, boolean rowsAreNew) {
        return IntStream.range(0, table.columns().size())
                .filter(column -> rowsAreNew
                        ? table.columns().get(column).notNull()
                        : table.key().contains(column))
                .filter(column -> !columns.contains(column) && !table.isFilledIn(column))
                .boxed()
                .toList();
    }

    List<Integer> unnamedIds(Table table) {
        return table.key().stream()
                .filter(column ->
                        !columns.contains(column) && table.generators().containsKey(column))
                .toList();
    }

    private static List<Integer> columns(List<String> headings, Table table, SheetOptions options) {
        Map<String, Integer> loosely = new HashMap<>();
        table.columns().forEach(column -> loosely.put(plain(column.name()), table.position(column.name())));
        Map<String, Integer> guarded = new HashMap<>();
        table.columns()
                .forEach(column ->
                        guarded.put(Guard.write(new Value.Text(column.name())), table.position(column.name())));
        Map<String, Integer> given = new HashMap<>();
        options.columns().forEach((heading, name) -> {
            if (!name.isEmpty() && table.position(name) < 0) {
                throw new SheetException(
                        table.name() + " has no column " + name + "; it has " + SqlText.columns(table));
            }
            given.put(plain(heading), name.isEmpty() ? IGNORED : table.position(name));
        });
        List<Integer> columns = new ArrayList<>();
        for (String heading : headings) {
            int exact = guarded.getOrDefault(heading, table.position(heading));
            columns.add(given.getOrDefault(
                    plain(heading), exact >= 0 ? exact : loosely.getOrDefault(plain(heading), UNNAMED)));
        }
        return columns;
    }

    /** None, unless the text is exactly one row. */
    private static List<String> cells(String text, CSVFormat format) throws IOException {
        try (CSVParser parser = CSVParser.parse(text, format)) {
            List<CSVRecord> rows = parser.stream().limit(2).toList();
            return rows.size() == 1 ? rows.getFirst().stream().map(Guard::trim).toList() : List.of();
        } catch (UncheckedIOException _) {
            // A title may have quotes anywhere.
            return List.of();
        }
    }

    private static CSVFormat format(char separator) {
        return CSVFormat.RFC4180
                .builder()
                .setDelimiter(separator)
                .setIgnoreSurroundingSpaces(true)
                .get();
    }
}
