package org.crosswalk.tools.sheet;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.math.BigDecimal;
import java.math.MathContext;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosswalk.host.csv.Guard;
import org.crosswalk.host.csv.SheetException;
import org.crosswalk.host.sql.syntax.SqlText;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Cast;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.crosswalk.model.value.Values;
import org.crosswalk.tools.sheet.SheetOptions.DateOrder;
import org.crosswalk.tools.sheet.SheetOptions.DecimalMark;
import org.jspecify.annotations.Nullable;

/** Turns a sheet's rows into cells of a table. It is shown all rows first, to learn how the file spells its values. */
final class RowReader {
    /** A spreadsheet saves a long number so, with only the digits that it shows. */
    private static final Pattern SCIENTIFIC =
            Pattern.compile("(?:[.,](?<fraction>\\d*))?[eE](?<plus>\\+?)(?<exponent>\\d{1,3})$");

    /** A spreadsheet pads a number with zeros after so many digits. */
    private static final int KEPT_DIGITS = 15;

    private static final MathContext SHOWN_DIGITS = new MathContext(14);

    private final Table table;
    private final HeaderLine header;
    private final SheetOptions options;
    private final Convention<DecimalMark> numbers;
    private final Convention<DateOrder> dates;
    /** The columns of texts that have a cell such as {@code '24}. */
    final Set<Integer> guardedColumns = new TreeSet<>();

    /** By column, the table's texts that begin with an apostrophe. In a cell that says just that, it is no guard. */
    final SetMultimap<Integer, Value> withApostrophes = HashMultimap.create();

    /** The first text from which such an apostrophe was taken, if any has been read. */
    @Nullable
    String firstUnguarded;

    private boolean commaInNumber;
    private int fewestCells = Integer.MAX_VALUE;

    /** The first number that had more decimals than its column, if any has been read. */
    @Nullable
    String firstRounding;

    /** The first empty cell that was left out where it could have been NULL, if any has been read. */
    @Nullable
    String firstSkipped;

    RowReader(Table table, HeaderLine header, SheetOptions options) {
        this.table = table;
        this.header = header;
        this.options = options;
        numbers = new Convention<>("--decimal", DecimalMark.class, options.decimal(), NumberSpelling::read);
        dates = new Convention<>(
                "--dates", DateOrder.class, options.dates(), (text, order) -> TimeSpelling.read(text, order, options));
    }

    /** A row that is left out still shows how the file spells its values, as it did when an earlier run committed it. */
    void observe(Sheet.Row row, boolean isLeftOut) {
        fewestCells =
                isLeftOut ? fewestCells : Math.min(fewestCells, row.cells().size());
        for (int i = 0; i < Math.min(row.cells().size(), header.columns().size()); i++) {
            String text = Guard.withoutApostrophe(Guard.trim(row.cells().get(i)));
            int column = header.columns().get(i);
            if (column >= 0) {
                Type.Kind kind = table.columns().get(column).type().kind();
                if (kind.isNumeric() && (text.contains(".") || text.contains(","))) {
                    numbers.observe(text);
                    commaInNumber |= text.contains(",");
                } else if ((kind == Type.Kind.DATE || kind == Type.Kind.TIMESTAMP) && text.indexOf('-') != 4) {
                    dates.observe(text);
                } else if (kind == Type.Kind.TEXT
                        && Guard.isApostropheAndFigures(Guard.trim(row.cells().get(i)))) {
                    guardedColumns.add(column);
                }
            }
        }
    }

    /** A file whose commas only part its cells has decimal points. One column of whole numbers shows neither separator nor mark. */
    void observedAll() {
        boolean isBare = header.columns().size() == 1
                && table.columns().get(header.columns().getFirst()).type().kind() == Type.Kind.INTEGER;
        if (!commaInNumber && !isBare && header.format().getDelimiterString().equals(",")) {
            numbers.presume(DecimalMark.POINT);
        }
    }

    /** Whether every row has a comma past the header's last column. */
    boolean hasSpareCommas() {
        return fewestCells > header.columns().size()
                && header.format().getDelimiterString().equals(",");
    }

    /** Whether the cell could stand in this column. */
    boolean fits(String cell, int position) {
        Table.Column column = table.columns().get(position);
        try {
            Value value = Guard.read(cell, options.nullText());
            if (value instanceof Value.Text(String text)) {
                column.type().fit(parse(text, column.type()));
            }
            return !(value instanceof Value.Null) || !column.notNull() || table.isFilledIn(position);
        } catch (ValueException _) {
            return false;
        }
    }

    /** Whether the row leaves a column of the key empty, as a line of settings or totals does. */
    boolean lacksKey(Sheet.Row row) {
        return table.key().stream()
                .filter(column -> !table.isFilledIn(column))
                .map(header.columns()::indexOf)
                .anyMatch(i -> i >= row.cells().size()
                        || (i >= 0 && Guard.trim(row.cells().get(i)).isEmpty()));
    }

    /** By the position of their columns. An empty cell is NULL, or is left out where only a default can stand or the options say so. */
    Map<Integer, Value> read(Sheet.Row row) {
        Map<Integer, Value> cells = new HashMap<>();
        for (int i = 0; i < Math.max(row.cells().size(), header.columns().size()); i++) {
            int position = i < header.columns().size() ? header.columns().get(i) : HeaderLine.UNNAMED;
            if (position >= 0 && i >= row.cells().size()) {
                throw new SheetException(
                        row.line(),
                        "the row ends before the column " + header.headings().get(i));
            } else if (position >= 0) {
                readCell(row, i, position, cells);
            } else if (position == HeaderLine.UNNAMED
                    && i < row.cells().size()
                    && !Guard.trim(row.cells().get(i)).isEmpty()) {
                throw new SheetException(
                        row.line(),
                        "cell " + (i + 1) + ", " + quoted(row.cells().get(i))
                                + ", is under no heading; "
                                + (i < header.columns().size()
                                        ? "give it one, or leave it out with --ignore ''"
                                        : "a separator inside a cell needs quotes round the cell"));
            }
        }
        // A program that writes separators past the header does so on every line.
        if (row.cells().size() > Math.max(header.columns().size(), fewestCells)) {
            throw new SheetException(
                    row.line(),
                    "it has %d cells, and the header %d; a separator inside a cell needs quotes round the cell"
                            .formatted(row.cells().size(), header.columns().size()));
        }
        table.checks().forEach(check -> check(check, cells, row.line()));
        return cells;
    }

    /** The peer checks too, but stops at the first row, and perhaps after earlier batches are committed. */
    private void check(Table.Check check, Map<Integer, Value> cells, long line) {
        Value[] slots = new Value[table.columns().size()];
        // An upsert keeps what it leaves out, unless its row is new.
        if (options.mode() == SheetOptions.Mode.INSERT) {
            Arrays.setAll(
                    slots,
                    i -> table.generators().containsKey(i)
                            ? null
                            : table.columns().get(i).defaultValue());
        }
        cells.forEach((position, value) -> slots[position] = value);
        List<Integer> read = check.condition().slots();
        try {
            if (read.stream().allMatch(position -> slots[position] != null)
                    && check.condition().evaluate(slots).equals(new Value.Bool(false))) {
                String values = SqlText.row(
                        read.stream().map(position -> slots[position]).toList());
                throw new SheetException(line, values + " breaks CHECK (" + check.text() + ")");
            }
        } catch (ValueException e) {
            throw new SheetException(line, "CHECK (" + check.text() + "): " + e.getMessage());
        }
    }

    private void readCell(Sheet.Row row, int index, int position, Map<Integer, Value> cells) {
        Table.Column column = table.columns().get(position);
        try {
            Value value = Guard.read(row.cells().get(index), options.nullText());
            if (guardedColumns.contains(position)
                    && row.cells().get(index) instanceof String cell
                    && cell.equals(Guard.trim(cell))
                    && Guard.isApostropheAndFigures(cell)) {
                // A doubled one is that of an export.
                if (!cell.startsWith("''") && withApostrophes.containsEntry(position, new Value.Text(cell))) {
                    value = new Value.Text(cell);
                } else if (firstUnguarded == null) {
                    firstUnguarded = "line " + row.line() + ": " + column.name() + ": " + cell + " becomes "
                            + Values.plain(value);
                }
            }
            if (value instanceof Value.Null && column.notNull()) {
                if (!table.isFilledIn(position)) {
                    throw new ValueException("it is empty, but needs a value");
                }
                if (options.mode() == SheetOptions.Mode.UPSERT_ERASING
                        && !table.generators().containsKey(position)) {
                    cells.put(position, column.defaultValue());
                }
                return;
            }
            if (value instanceof Value.Null && options.mode() == SheetOptions.Mode.UPSERT) {
                firstSkipped = firstSkipped == null ? "line " + row.line() + ": " + column.name() : firstSkipped;
                return;
            }
            Type type = column.type();
            if (type.kind() == Type.Kind.TEXT && Guard.isShortened(row.cells().get(index))) {
                throw new ValueException(quoted(row.cells().get(index))
                        + " has lost digits; open the column as text, or put an apostrophe before it if it is meant");
            }
            Value written = value instanceof Value.Text(String text) ? parse(text, type) : value;
            Value fitted = type.fit(written);
            if (firstRounding == null && isRounded(written, fitted)) {
                firstRounding = "line " + row.line() + ": " + column.name() + ": " + Values.plain(written) + " becomes "
                        + Values.plain(fitted);
            }
            cells.put(position, fitted);
        } catch (ValueException e) {
            throw new SheetException(row.line(), column.name() + ": " + e.getMessage());
        }
    }

    /** Noise in the last digits, which a spreadsheet's arithmetic leaves, does not count. */
    private static boolean isRounded(Value written, Value fitted) {
        return written instanceof Value.Decimal(BigDecimal exact)
                && fitted instanceof Value.Decimal(BigDecimal kept)
                && exact.compareTo(kept) != 0
                && exact.round(SHOWN_DIGITS).compareTo(kept) != 0;
    }

    private Value parse(String cell, Type type) {
        String text = Guard.withoutApostrophe(cell);
        return switch (type.kind()) {
            case TEXT -> new Value.Text(cell);
            case BOOLEAN -> new Cast(new Expression.Literal(new Value.Text(text)), type).evaluate(new Value[0]);
            case DATE, TIMESTAMP -> date(text);
            case INTEGER, DECIMAL, REAL -> {
                if (type.kind() != Type.Kind.REAL && isShortened(text)) {
                    throw new ValueException(quoted(text) + " has lost digits; save the column with all of them shown");
                }
                Value number = numbers.read(text);
                if (number == null) {
                    throw new ValueException(quoted(text) + " is not a number"
                            + (text.matches("\\D{1,12}")
                                    ? "; if it stands for an empty cell, say so with --null"
                                    : ""));
                }
                yield number;
            }
        };
    }

    /** Digits are lost if the exponent goes past those that are written. A person's 1e3 has lost none. */
    private static boolean isShortened(String text) {
        Matcher parts = SCIENTIFIC.matcher(text);
        if (!parts.find()) {
            return false;
        }
        int exponent = Integer.parseInt(parts.group("exponent"));
        boolean isOfSpreadsheet =
                !parts.group("plus").isEmpty() && parts.group("exponent").length() > 1;
        int digits = Objects.requireNonNullElse(parts.group("fraction"), "").length();
        return isOfSpreadsheet ? exponent > digits || exponent >= KEPT_DIGITS : digits > 0 && exponent > digits;
    }

    private Value date(String text) {
        Value date = dates.read(text);
        if (date != null) {
            return date;
        }
        if (options.yearsFrom() == null && TimeSpelling.hasShortYear(text)) {
            throw new ValueException(
                    quoted(text) + " has a year of two digits; say where such years begin, as in --years-from 1950");
        }
        // Spreadsheets count from 1900 or from 1904, and the file does not say which.
        throw new ValueException(quoted(text)
                + (text.matches("\\d{5}([.,]\\d+)?")
                        ? " is a spreadsheet's number for a day; format the column as a date, and save it again"
                        : " is not a date, such as 2025-06-30"));
    }

    private static String quoted(String text) {
        return Values.text(new Value.Text(text));
    }
}
