package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.antlr.v4.runtime.ParserRuleContext;
import org.crosswalk.model.value.Call;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Operator;
import org.crosswalk.model.value.Type.Kind;
import org.jspecify.annotations.Nullable;

/** The operators and functions by name, with the kinds that they take and give. */
final class Functions {
    private static final Map<String, Operator> FUNCTIONS = Map.of(
            "lower", Operator.LOWER,
            "upper", Operator.UPPER,
            "trim", Operator.TRIM,
            "substr", Operator.SUBSTR,
            "substring", Operator.SUBSTR,
            "length", Operator.LENGTH,
            "char_length", Operator.LENGTH,
            "round", Operator.ROUND,
            "abs", Operator.ABS,
            "coalesce", Operator.COALESCE);

    private Functions() {}

    static Operator function(ParserRuleContext call) {
        String name = call.getStart().getText().toLowerCase(Locale.ROOT);
        Operator function = FUNCTIONS.get(name);
        if (function == null) {
            throw Mistake.unknown(Lexemes.line(call), "function", name, "", FUNCTIONS.keySet());
        }
        return function;
    }

    static Operator sign(String sign) {
        return switch (sign) {
            case "+" -> Operator.ADD;
            case "-" -> Operator.SUBTRACT;
            case "*" -> Operator.MULTIPLY;
            case "/" -> Operator.DIVIDE;
            case "%" -> Operator.REMAINDER;
            case "||" -> Operator.CONCAT;
            case "=", "==" -> Operator.EQUAL;
            case "<>", "!=" -> Operator.NOT_EQUAL;
            case "<" -> Operator.LESS;
            case "<=" -> Operator.LESS_OR_EQUAL;
            case ">" -> Operator.GREATER;
            case ">=" -> Operator.GREATER_OR_EQUAL;
            default -> throw new IllegalArgumentException("the grammar has no operator " + sign);
        };
    }

    static Typed apply(Operator operator, List<Typed> arguments, ParserRuleContext source) {
        checkCount(operator, arguments.size(), source);
        List<Expression> operands = new ArrayList<>();
        arguments.forEach(argument -> operands.add(argument.expression()));
        Typed first = arguments.getFirst();
        List<Typed> rest = arguments.subList(1, arguments.size());
        Kind kind = switch (operator) {
            case ADD, SUBTRACT, MULTIPLY, DIVIDE, REMAINDER, ABS -> {
                arguments.forEach(Typed::expectNumber);
                yield commonKind(arguments);
            }
            case ROUND -> {
                first.expectNumber();
                rest.forEach(digits -> digits.expect(Kind.INTEGER));
                yield first.kind();
            }
            case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> {
                // Numbers are compared as they are, since a large integer would not survive as a real.
                Kind common = commonKind(arguments);
                for (int i = 0; i < arguments.size(); i++) {
                    if (arguments.get(i).isQuotedConstant()) {
                        operands.set(i, arguments.get(i).as(common));
                    }
                }
                yield Kind.BOOLEAN;
            }
            case COALESCE -> {
                Kind common = commonKind(arguments);
                operands.clear();
                arguments.forEach(argument -> operands.add(argument.as(common)));
                yield common;
            }
            case NOT -> {
                first.expect(Kind.BOOLEAN);
                yield Kind.BOOLEAN;
            }
            case LIKE -> {
                arguments.forEach(text -> text.expect(Kind.TEXT));
                yield Kind.BOOLEAN;
            }
            case LOWER, UPPER, TRIM, SUBSTR, LENGTH -> {
                first.expect(Kind.TEXT);
                rest.forEach(position -> position.expect(Kind.INTEGER));
                yield operator == Operator.LENGTH ? Kind.INTEGER : Kind.TEXT;
            }
            case IS_NULL -> Kind.BOOLEAN;
            case CONCAT -> Kind.TEXT;
        };
        return new Typed(new Call(operator, List.copyOf(operands)), kind, source);
    }

    /** Quoted constants are looked at last, since the others decide whether they are texts or times. */
    static @Nullable Kind commonKind(List<Typed> values) {
        Kind common = null;
        for (boolean quoted : new boolean[] {false, true}) {
            for (Typed value : values) {
                if (value.isQuotedConstant() == quoted) {
                    common = value.commonKind(common);
                }
            }
        }
        return common;
    }

    private static void checkCount(Operator operator, int count, ParserRuleContext source) {
        String wanted = switch (operator) {
            case LOWER, UPPER, TRIM, LENGTH, ABS -> count == 1 ? null : "1 argument";
            case ROUND -> count == 1 || count == 2 ? null : "1 or 2 arguments";
            case SUBSTR -> count == 2 || count == 3 ? null : "2 or 3 arguments";
            case COALESCE -> count > 0 ? null : "at least 1 argument";
            default -> null;
        };
        if (wanted != null) {
            throw new Mistake(source, source.getStart().getText() + " takes " + wanted + ", not " + count);
        }
    }
}
