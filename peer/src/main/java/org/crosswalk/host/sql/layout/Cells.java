package org.crosswalk.host.sql.layout;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.HexFormat;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.jspecify.annotations.Nullable;

/**
 * How values lie in SQLite. Within one type, SQLite's own order and equality are the right ones, so indexes, joins,
 * sorts and groups need no code of ours. Only placeholders are blobs, which sort after everything else.
 */
public final class Cells {
    private static final LocalDateTime EPOCH = LocalDateTime.of(1970, 1, 1, 0, 0);

    private Cells() {}

    /** A Long, Double, String or byte array, or null. */
    public static @Nullable Object encode(Value value) {
        return switch (value) {
            case Value.Null _ -> null;
            case Value.Int(long number) -> number;
            case Value.Real(double number) -> number;
            case Value.Decimal(BigDecimal number) -> SortableDecimal.encode(number);
            case Value.Text(String text) -> text;
            case Value.Bool(boolean truth) -> truth ? 1L : 0L;
            case Value.Date(LocalDate date) -> date.toEpochDay();
            case Value.Timestamp(LocalDateTime time) -> ChronoUnit.MICROS.between(EPOCH, time);
            case Value.Placeholder(long high, long low) ->
                ByteBuffer.allocate(16).putLong(high).putLong(low).array();
        };
    }

    public static Value decode(@Nullable Object cell, SqlType type) {
        if (cell instanceof byte[] bytes) {
            ByteBuffer buffer = ByteBuffer.wrap(bytes);
            return new Value.Placeholder(buffer.getLong(), buffer.getLong());
        }
        if (cell == null || type.kind() == null) {
            return Value.NULL;
        }
        return switch (type.kind()) {
            case INTEGER -> new Value.Int(((Number) cell).longValue());
            case REAL -> real(((Number) cell).doubleValue());
            case DECIMAL -> new Value.Decimal(SortableDecimal.decode((String) cell, type.scale()));
            case TEXT -> new Value.Text((String) cell);
            case BOOLEAN -> new Value.Bool(((Number) cell).longValue() != 0);
            case DATE -> new Value.Date(LocalDate.ofEpochDay(((Number) cell).longValue()));
            case TIMESTAMP -> new Value.Timestamp(EPOCH.plus(((Number) cell).longValue(), ChronoUnit.MICROS));
        };
    }

    public static Value real(double number) {
        if (!Double.isFinite(number)) {
            throw new ValueException("a result is not a finite number");
        }
        // Adding zero turns a negative zero into zero.
        return new Value.Real(number + 0.0);
    }

    /** The encoded value as SQLite's syntax spells it. */
    public static String literal(Value value) {
        return switch (encode(value)) {
            case null -> "NULL";
            case byte[] bytes -> "x'" + HexFormat.of().formatHex(bytes) + "'";
            case String text -> "('" + text.replace("'", "''").replace("\0", "'||char(0)||'") + "')";
            case Object number -> "(" + number + ")";
        };
    }
}
