package org.crosswalk.tools.postgres;

import com.google.common.base.CharMatcher;
import java.math.BigDecimal;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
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
record SharedTable(Table table, long oid, String name, List<Column> columns) {
    /** The types in which PostgreSQL spells a value just as it came. */
    private static final Pattern EXACT_TYPES =
            Pattern.compile("smallint|integer|bigint|boolean|date|text|(numeric|character varying|timestamp with).*");

    private static final int CHARS_OF_A_SHORT_TEXT = 200;

    /**
     * @param castType without a size, since a cast would cut what an assignment refuses
     * @param generator its default, if that is not a constant
     * @param isExact PostgreSQL neither spells its values otherwise than the peer, nor makes any up
     */
    record Column(
            String name,
            String type,
            String castType,
            @Nullable String generator,
            boolean isExact) {
        Column(String name, String type, String castType, @Nullable String generator) {
            this(
                    name,
                    type,
                    castType,
                    generator,
                    generator == null && EXACT_TYPES.matcher(type).matches());
        }
    }

    /** The table of the rows as they were when last exchanged. */
    String base() {
        return "crosswalk.\"_" + table.stored().name().replace("\"", "\"\"") + "\"";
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

    static Map<Integer, Value> cells(List<Value> row, IntPredicate isWanted) {
        Map<Integer, Value> cells = new LinkedHashMap<>();
        IntStream.range(0, row.size()).filter(isWanted).forEach(column -> cells.put(column, row.get(column)));
        return cells;
    }

    /** Whether the peer can recognise a row by this value. An empty text may stand in for a placeholder. */
    boolean tellsRowsApart(int column, Value value) {
        return columns.get(column).isExact()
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
        return "(SELECT %s FROM unnest(%s) u (%s)) v"
                .formatted(
                        positions.stream()
                                .map(columns::get)
                                .map(column -> column.name() + "::" + column.castType())
                                .collect(Collectors.joining(", ")),
                        each(positions, "?::text[]", ", "),
                        names(positions));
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
        Type type = table.columns().get(column).type();
        try {
            return type.fitOrKeep(
                    switch (type.kind()) {
                        case INTEGER -> new Value.Int(Long.parseLong(text));
                        case REAL, DECIMAL -> new Value.Decimal(new BigDecimal(text));
                        case BOOLEAN -> new Value.Bool(text.startsWith("t") || text.startsWith("T"));
                        case DATE -> new Value.Date(LocalDate.parse(text));
                        case TIMESTAMP ->
                            new Value.Timestamp(
                                    LocalDateTime.parse(text.replace("+00", "").replace(' ', 'T')));
                        case TEXT ->
                            new Value.Text(
                                    columns.get(column).castType().equals("bpchar")
                                            ? CharMatcher.is(' ').trimTrailingFrom(text)
                                            : text);
                    });
        } catch (NumberFormatException | DateTimeParseException _) {
            // Such as NaN or infinity. The peer refuses it, which holds its commit.
            return new Value.Text(text);
        }
    }

    static @Nullable String text(Value value) {
        return value.isReal() ? Values.plain(value) : null;
    }
}
