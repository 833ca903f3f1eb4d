package org.crosswalk.host.definition;

import org.antlr.v4.runtime.ParserRuleContext;
import org.crosswalk.model.value.Cast;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Type.Kind;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.jspecify.annotations.Nullable;

/**
 * An expression with the kind of its values, and the rules of which kinds may meet.
 *
 * @param kind null for one that suits every use: NULL, or a variable whose atom has been reported as wrong
 */
record Typed(Expression expression, @Nullable Kind kind, ParserRuleContext source) {
    static Typed literal(Value value, ParserRuleContext source) {
        Kind kind = switch (value) {
            case Value.Null _, Value.Placeholder _ -> null;
            case Value.Int _ -> Kind.INTEGER;
            case Value.Real _ -> Kind.REAL;
            case Value.Decimal _ -> Kind.DECIMAL;
            case Value.Text _ -> Kind.TEXT;
            case Value.Bool _ -> Kind.BOOLEAN;
            case Value.Date _ -> Kind.DATE;
            case Value.Timestamp _ -> Kind.TIMESTAMP;
        };
        return new Typed(new Expression.Literal(value), kind, source);
    }

    /** Whether columns of these kinds may be joined, or share an invented value. */
    static boolean joinable(Kind a, Kind b) {
        return a == b || (a.isNumeric() && b.isNumeric());
    }

    private static boolean isTime(@Nullable Kind kind) {
        return kind == Kind.DATE || kind == Kind.TIMESTAMP;
    }

    /** The kind that can stand for both this one and the other. A quoted constant may stand for a time. */
    @Nullable
    Kind commonKind(@Nullable Kind other) {
        if (kind == null || other == null || kind == other) {
            return kind == null ? other : kind;
        }
        if (kind.isNumeric() && other.isNumeric()) {
            return kind == Kind.REAL || other == Kind.REAL ? Kind.REAL : Kind.DECIMAL;
        }
        if (isTime(other) && isQuotedConstant()) {
            return other;
        }
        if (isTime(kind) && isTime(other)) {
            return Kind.TIMESTAMP;
        }
        throw mismatch("it meets " + other);
    }

    boolean isQuotedConstant() {
        return kind == Kind.TEXT && expression instanceof Expression.Literal;
    }

    /** Converted to a kind that {@link #commonKind} gave. */
    Expression as(@Nullable Kind wanted) {
        if (kind == null || wanted == null || kind == wanted) {
            return expression;
        }
        return expression instanceof Expression.Literal
                ? new Expression.Literal(constant(Type.of(wanted)))
                : new Cast(expression, Type.of(wanted));
    }

    Expression expect(Kind wanted) {
        if (kind != null && kind != wanted) {
            throw mismatch(wanted == Kind.BOOLEAN ? "a condition is needed" : wanted + " is needed");
        }
        return expression;
    }

    Expression expectNumber() {
        if (kind != null && !kind.isNumeric()) {
            throw mismatch("a number is needed");
        }
        return expression;
    }

    /** Checks that a column of this type can take its values, or at least some of them. */
    void expectToFit(Type type, String column) {
        boolean fits = kind == null
                || joinable(kind, type.kind())
                || (kind == Kind.DATE && type.kind() == Kind.TIMESTAMP)
                || (isTime(type.kind()) && isQuotedConstant());
        if (!fits) {
            throw mismatch("column " + column + " is " + type + "; convert it with CAST if that is meant");
        }
    }

    boolean canCastTo(Kind wanted) {
        if (kind == null || kind == Kind.TEXT || wanted == Kind.TEXT || joinable(kind, wanted)) {
            return true;
        }
        return (isTime(kind) && isTime(wanted))
                || (kind == Kind.INTEGER && wanted == Kind.BOOLEAN)
                || (kind == Kind.BOOLEAN && wanted == Kind.INTEGER);
    }

    boolean isConstant() {
        return expression.slots().isEmpty();
    }

    /** The value of an expression that reads no slot, fitted to a type. */
    Value constant(Type type) {
        try {
            return type.fit(expression.evaluate(new Value[0]));
        } catch (ValueException e) {
            throw new Mistake(source, "type mismatch: " + e.getMessage());
        }
    }

    private Mistake mismatch(String need) {
        return new Mistake(source, "type mismatch: " + Lexemes.excerpt(source) + " is " + kind + ", but " + need);
    }
}
