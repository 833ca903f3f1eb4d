package org.crosswalk.host.sql.layout;

import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Type.Kind;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * The type of an expression, which says how to read what SQLite gives for it.
 *
 * @param kind null for a bare NULL or placeholder, which goes with every type
 * @param scale the digits after the point that a decimal shows at least
 */
public record SqlType(@Nullable Kind kind, int scale) {
    public static final SqlType ANY = new SqlType(null, 0);
    public static final SqlType INTEGER = new SqlType(Kind.INTEGER, 0);
    public static final SqlType REAL = new SqlType(Kind.REAL, 0);
    public static final SqlType TEXT = new SqlType(Kind.TEXT, 0);
    public static final SqlType BOOLEAN = new SqlType(Kind.BOOLEAN, 0);
    public static final SqlType DATE = new SqlType(Kind.DATE, 0);
    public static final SqlType TIMESTAMP = new SqlType(Kind.TIMESTAMP, 0);

    public static SqlType decimal(int scale) {
        return new SqlType(Kind.DECIMAL, Math.clamp(scale, 0, Type.MAX_DIGITS));
    }

    public static SqlType of(Type type) {
        return new SqlType(type.kind(), type.scale());
    }

    public static SqlType of(Value value) {
        return switch (value) {
            case Value.Null _, Value.Placeholder _ -> ANY;
            case Value.Int _ -> INTEGER;
            case Value.Real _ -> REAL;
            case Value.Decimal decimal -> decimal(decimal.value().scale());
            case Value.Text _ -> TEXT;
            case Value.Bool _ -> BOOLEAN;
            case Value.Date _ -> DATE;
            case Value.Timestamp _ -> TIMESTAMP;
        };
    }

    /** The type that can keep the values of both. A boolean counts as 0 or 1 beside a number. */
    public SqlType with(SqlType other) {
        if (kind == null || other.kind == null) {
            return kind == null ? other : this;
        }
        if (kind == other.kind) {
            return scale >= other.scale ? this : other;
        }
        if (isNumber() && other.isNumber()) {
            boolean decimal = kind == Kind.DECIMAL || other.kind == Kind.DECIMAL;
            return equals(REAL) || other.equals(REAL) ? REAL : decimal ? decimal(scale + other.scale) : INTEGER;
        }
        if (isTime() && other.isTime()) {
            return TIMESTAMP;
        }
        throw new StatementException(kind + " and " + other.kind + " do not go together; CAST one of them");
    }

    public boolean isNumber() {
        return kind == null || kind.isNumeric() || kind == Kind.BOOLEAN;
    }

    public boolean isTime() {
        return kind == Kind.DATE || kind == Kind.TIMESTAMP;
    }
}
