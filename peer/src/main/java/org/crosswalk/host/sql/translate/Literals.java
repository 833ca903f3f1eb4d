package org.crosswalk.host.sql.translate;

import java.math.BigDecimal;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Locale;
import org.crosswalk.host.sql.layout.SqlType;
import org.crosswalk.host.sql.syntax.SqlLexer;
import org.crosswalk.host.sql.syntax.SqlParser;
import org.crosswalk.host.sql.syntax.StatementException;
import org.crosswalk.host.sql.syntax.Syntax;
import org.crosswalk.model.value.Cast;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Type.Kind;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/** The constants and type names in a statement. */
public final class Literals {
    private Literals() {}

    /** The value of a literal, which may be a number with a sign, or null for any other operand. */
    public static @Nullable Value constant(SqlParser.@Nullable OperandContext operand) {
        return constant(operand, LocalDateTime.now(ZoneOffset.UTC));
    }

    static @Nullable Value constant(SqlParser.@Nullable OperandContext operand, LocalDateTime now) {
        return switch (operand) {
            case SqlParser.ConstantContext constant -> value(constant.literal(), new Value.Timestamp(now));
            case SqlParser.SignedContext signed
            when signed.operand() instanceof SqlParser.ConstantContext digits
                    && digits.literal().NUMBER() != null -> number(signed.getText());
            case null, default -> null;
        };
    }

    private static Value value(SqlParser.LiteralContext literal, Value now) {
        return switch (literal.start.getType()) {
            case SqlLexer.NUMBER -> number(literal.getText());
            case SqlLexer.NULL -> Value.NULL;
            case SqlLexer.TRUE -> new Value.Bool(true);
            case SqlLexer.FALSE -> new Value.Bool(false);
            case SqlLexer.CURRENT_DATE -> cast(now, Kind.DATE);
            case SqlLexer.CURRENT_TIMESTAMP -> cast(now, Kind.TIMESTAMP);
            case SqlLexer.PLACEHOLDER -> Values.placeholder(Syntax.unquoted(literal.STRING()));
            case SqlLexer.DATE -> Type.of(Kind.DATE).fit(text(literal));
            case SqlLexer.TIMESTAMP -> cast(text(literal), Kind.TIMESTAMP);
            default -> text(literal);
        };
    }

    /** The type in which a quoted constant is read when it meets values of the other type. */
    static SqlType typeBeside(String text, SqlType other) {
        Value value = new Value.Text(text);
        return switch (other.kind()) {
            case null -> SqlType.TEXT;
            case INTEGER, DECIMAL -> SqlType.of(number(Values.plain(cast(value, Kind.DECIMAL))));
            case REAL, TEXT, BOOLEAN, DATE, TIMESTAMP -> other;
        };
    }

    static Type type(SqlParser.TypeContext type) {
        Kind kind = switch (type.name().getText().toLowerCase(Locale.ROOT)) {
            case "integer", "int", "bigint", "smallint" -> Kind.INTEGER;
            case "real", "float", "double" -> Kind.REAL;
            case "decimal", "numeric" -> Kind.DECIMAL;
            case "text", "varchar", "char", "character" -> Kind.TEXT;
            case "boolean", "bool" -> Kind.BOOLEAN;
            case "date" -> Kind.DATE;
            case "timestamp", "datetime" -> Kind.TIMESTAMP;
            default -> throw new StatementException("there is no type " + Syntax.source(type));
        };
        List<Integer> sizes = type.NUMBER().stream()
                .map(size -> (int) Math.min(whole(number(size.getText()), "a size"), Integer.MAX_VALUE))
                .toList();
        if (sizes.isEmpty() && type.name().getText().matches("(?i)char(acter)?") && type.VARYING() == null) {
            throw new StatementException("CHAR needs a length, as in CHAR(1); write TEXT for no limit");
        }
        if (kind == Kind.TIMESTAMP && !sizes.isEmpty() && sizes.getFirst() < 6) {
            throw new StatementException("a TIMESTAMP keeps microseconds, and cannot be cast to fewer digits");
        }
        if (sizes.isEmpty() || (kind != Kind.DECIMAL && kind != Kind.TEXT)) {
            return Type.of(kind);
        }
        int scale = sizes.size() > 1 ? sizes.getLast() : 0;
        if (scale > Math.min(sizes.getFirst(), Type.MAX_DIGITS)) {
            throw new StatementException(Syntax.source(type) + " has too many digits after the point");
        }
        return new Type(kind, sizes.getFirst(), scale);
    }

    static long whole(@Nullable Value value, String what) {
        if (value instanceof Value.Int(long number)) {
            return number;
        }
        throw new StatementException(what + " must be a constant whole number");
    }

    /** With an exponent it is a real, with a point or past 64 bits a decimal, and else an integer. */
    private static Value number(String text) {
        Value.Text digits = new Value.Text(text);
        if (text.contains("e") || text.contains("E")) {
            return cast(digits, Kind.REAL);
        }
        // The cast refuses too many digits, but drops the trailing zeros that give a literal its scale.
        cast(digits, Kind.DECIMAL);
        BigDecimal number = new BigDecimal(text);
        boolean whole = !text.contains(".") && number.unscaledValue().bitLength() < Long.SIZE;
        return whole ? new Value.Int(number.longValue()) : new Value.Decimal(number);
    }

    private static Value text(SqlParser.LiteralContext literal) {
        return Type.of(Kind.TEXT).fit(new Value.Text(Syntax.unquoted(literal.STRING())));
    }

    private static Value cast(Value value, Kind kind) {
        return new Cast(new Expression.Literal(value), Type.of(kind)).evaluate(new Value[0]);
    }
}
