package org.crosswalk.tools.postgres;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import com.google.common.hash.Hashing;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.nio.CharBuffer;
import java.nio.charset.StandardCharsets;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * A table that both sides have, and how its values are spelt in PostgreSQL.
 *
 * @param name quoted, with its schema
 * @param columns in the peer's order
 */
record SharedTable(Table table, long oid, String name, List<Column> columns, Naming naming, boolean isPartitioned) {
    /** The types in which PostgreSQL spells a value just as it came. */
    private static final Pattern EXACT_TYPES = Pattern.compile(
            "smallint|integer|bigint|double precision|boolean|date|text|timestamp with.*|(numeric|character varying).*");

    /** PostgreSQL would pass over another locale's decimal mark, as if it parted thousands. */
    private static final String MONEY = """
            (SELECT (amount || CASE WHEN substring(amount FROM mark) <> concat(substring(0::money::text FROM mark))
              THEN ' (its decimal mark is not that of lc_monetary)' ELSE '' END)::money
            FROM (VALUES (%s, '([.,])[0-9]{1,2}[^0-9]*$')) m (amount, mark))""";

    private static final int BYTES_OF_A_NAME = 63;
    private static final int CHARS_OF_A_SHORT_TEXT = 200;
    private static final int CHARS_OF_THE_LONGEST_NUMBER = 2 * Type.MAX_DIGITS + 2;

    /**
     * @param name quoted
     * @param castType without a size, since a cast would cut what an assignment refuses
     * @param generator its default, if that is not a constant
     * @param isTextInBase the base has its values as texts, which no change of the applications' types can reach
     */
    record Column(
            String bareName,
            String name,
            String type,
            String castType,
            @Nullable String generator,
            boolean isTextInBase,
            boolean isPartitionKey) {
        /** Whether PostgreSQL may spell a value otherwise than it came. */
        boolean respells() {
            return !EXACT_TYPES.matcher(type).matches();
        }

        Column asTextInBase() {
            return new Column(bareName, name, type, castType, generator, true, isPartitionKey);
        }

        /** Of a text. The peer's times are in UTC, whatever the session's zone. */
        String cast(String text) {
            return switch (castType) {
                case "timestamp with time zone" -> "(" + text + "::timestamp AT TIME ZONE 'UTC')";
                case "money" -> MONEY.formatted(text);
                default -> text + "::" + castType;
            };
        }
    }

    /** Its base, as a table to read and write. */
    SharedTable asBase() {
        return likeBase(base());
    }

    /** Another table with the columns of its base. */
    SharedTable likeBase(String relation) {
        return with(
                relation,
                columns.stream()
                        .map(column -> column.isTextInBase
                                ? new Column(
                                        column.bareName, column.name, "text", "text", column.generator, true, false)
                                : column)
                        .toList());
    }

    SharedTable with(String relation, List<Column> others) {
        return new SharedTable(table, oid, relation, others, naming, isPartitioned);
    }

    /** The table of the rows as they were when last exchanged. */
    String base() {
        return baseOf(table);
    }

    /** PostgreSQL cuts a long name, so that one ends in a hash. */
    static String baseOf(Table table) {
        String name = table.stored().name();
        if (Utf8.encodedLength(name) < BYTES_OF_A_NAME) {
            return inOurSchema(name);
        }
        String hash = "~"
                + Hashing.sha256()
                        .hashString(name, StandardCharsets.UTF_8)
                        .toString()
                        .substring(0, 12);
        CharBuffer letters = CharBuffer.wrap(name);
        var _ = StandardCharsets.UTF_8
                .newEncoder()
                .encode(letters, ByteBuffer.allocate(BYTES_OF_A_NAME - 1 - hash.length()), true);
        return inOurSchema(name.substring(0, letters.position()) + hash);
    }

    /** The name that releases up to format 17 asked for, however long. */
    String earlierBase() {
        return inOurSchema(table.stored().name());
    }

    private static String inOurSchema(String name) {
        return "crosswalk.\"_" + name.replace("\"", "\"\"") + "\"";
    }

    List<Integer> all() {
        return IntStream.range(0, columns.size()).boxed().toList();
    }

    List<Integer> key() {
        return table.key();
    }

    RowKey keyOf(List<Value> row) {
        return new RowKey(table.name(), pick(row, key()));
    }

    static List<Value> pick(List<Value> row, List<Integer> positions) {
        return positions.stream().map(row::get).toList();
    }

    static boolean agree(List<Value> row, List<Value> other, List<Integer> positions) {
        return positions.stream().allMatch(i -> row.get(i).equals(other.get(i)));
    }

    static List<Value> withCells(List<Value> row, List<Integer> positions, List<Value> source) {
        List<Value> changed = new ArrayList<>(row);
        positions.forEach(i -> changed.set(i, source.get(i)));
        return changed;
    }

    List<Value> withKey(List<Value> row, List<Value> key) {
        List<Value> moved = new ArrayList<>(row);
        for (int i = 0; i < key.size(); i++) {
            moved.set(key().get(i), key.get(i));
        }
        return moved;
    }

    static Map<Integer, Value> cells(List<Value> row, IntPredicate isWanted) {
        Map<Integer, Value> cells = new LinkedHashMap<>();
        IntStream.range(0, row.size()).filter(isWanted).forEach(column -> cells.put(column, row.get(column)));
        return cells;
    }

    /** Whether the peer can recognise a row by this value. An empty text may stand in for a placeholder. */
    boolean tellsRowsApart(int column, Value value) {
        return !columns.get(column).respells()
                && columns.get(column).generator() == null
                && !key().contains(column)
                && !(value instanceof Value.Text(String text)
                        && (text.isEmpty() || text.length() > CHARS_OF_A_SHORT_TEXT));
    }

    String describe(RowKey row) {
        return table.describe(key(), row.values());
    }

    /** The pattern for each of these columns, with its name in place of each {@code #}. */
    String each(List<Integer> positions, String pattern, String separator) {
        return positions.stream()
                .map(i -> pattern.replace("#", columns.get(i).name()))
                .collect(Collectors.joining(separator));
    }

    String names(List<Integer> positions) {
        return each(positions, "#", ", ");
    }

    /** The condition that {@code t} and {@code v} have one key. */
    String sameKey() {
        return each(key(), "t.# = v.#", " AND ");
    }

    /** A relation {@code v} of these columns, which takes an array of texts for each. */
    String given(List<Integer> positions) {
        return given(positions, List.of());
    }

    /** The same with further columns, each of which is called "new" and its position. */
    String given(List<Integer> positions, List<Integer> further) {
        List<String> fields = new ArrayList<>();
        positions.forEach(i -> fields.add(columns.get(i).cast("c" + fields.size()) + " AS "
                + columns.get(i).name()));
        further.forEach(i -> fields.add(columns.get(i).cast("c" + fields.size()) + " AS " + newName(i)));
        return "(SELECT %s FROM unnest(%s) u (%s)) v"
                .formatted(
                        String.join(", ", fields),
                        String.join(", ", Collections.nCopies(fields.size(), "?::text[]")),
                        IntStream.range(0, fields.size()).mapToObj(i -> "c" + i).collect(Collectors.joining(", ")));
    }

    static String newName(int position) {
        return "\"new " + position + "\"";
    }

    /** The row that starts after so many columns of a result, or null if an outer join found none. */
    @Nullable
    List<Value> row(ResultSet result, int offset) throws SQLException {
        if (result.getString(offset + key().getFirst() + 1) == null) {
            return null;
        }
        List<Value> row = new ArrayList<>(columns.size());
        for (int i = 0; i < columns.size(); i++) {
            row.add(value(i, result.getString(offset + i + 1)));
        }
        return row;
    }

    Value value(int column, @Nullable String text) {
        if (text == null) {
            return Value.NULL;
        }
        boolean isPadded = columns.get(column).castType().equals("bpchar");
        return parse(
                table.columns().get(column).type(),
                isPadded ? CharMatcher.is(' ').trimTrailingFrom(text) : text);
    }

    /** What the type cannot hold as it is, such as NaN or infinity, stays a text. That holds its commit. */
    static Value parse(Type type, String text) {
        if (text.length() > CHARS_OF_THE_LONGEST_NUMBER) {
            return new Value.Text(text);
        }
        try {
            return type.fitOrKeep(
                    switch (type.kind()) {
                        case INTEGER -> new Value.Int(new BigDecimal(text).longValueExact());
                        case REAL -> new Value.Decimal(new BigDecimal(text));
                        case DECIMAL ->
                            new Value.Decimal(
                                    type.size() == 0
                                            ? new BigDecimal(text)
                                            : new BigDecimal(text).setScale(type.scale(), RoundingMode.UNNECESSARY));
                        case BOOLEAN ->
                            switch (text.toLowerCase(Locale.ROOT)) {
                                case "t", "true" -> new Value.Bool(true);
                                case "f", "false" -> new Value.Bool(false);
                                default -> throw new IllegalArgumentException();
                            };
                        case DATE -> new Value.Date(LocalDate.parse(text));
                        case TIMESTAMP ->
                            new Value.Timestamp(
                                    LocalDateTime.parse(text.replace("+00", "").replace(' ', 'T')));
                        case TEXT -> new Value.Text(text);
                    });
        } catch (IllegalArgumentException | ArithmeticException | DateTimeParseException _) {
            return new Value.Text(text);
        }
    }

    static @Nullable String text(Value value) {
        return value.isReal() ? Values.plain(value) : null;
    }
}
