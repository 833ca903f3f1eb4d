package org.crosswalk.host.definition;

import java.math.BigDecimal;
import java.util.Locale;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;
import org.crosswalk.host.definition.syntax.DefinitionParser;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.crosswalk.model.value.Values;

/** What single words stand for: names and literals. */
final class Lexemes {
    static final int MAX_NAME_LENGTH = 128;

    private Lexemes() {}

    /** Without its quotes, in lower case. */
    static String name(ParserRuleContext name) {
        return spelling(name).toLowerCase(Locale.ROOT);
    }

    /** Without its quotes, as it was written. */
    static String spelling(ParserRuleContext name) {
        String text = unquoted(name.getStart());
        boolean quoted = name.getStart().getType() == DefinitionParser.QUOTED;
        if (text.length() > MAX_NAME_LENGTH || (quoted && text.chars().anyMatch(Character::isISOControl))) {
            throw new Mistake(name, "a name may have " + MAX_NAME_LENGTH + " characters, and no control characters");
        }
        return text;
    }

    static String unquoted(Token token) {
        String text = token.getText();
        if (token.getType() != DefinitionParser.QUOTED && token.getType() != DefinitionParser.STRING) {
            return text;
        }
        String quote = text.substring(text.length() - 1);
        return text.substring(1, text.length() - 1).replace(quote + quote, quote);
    }

    static String quoted(String name) {
        return '"' + name.replace("\"", "\"\"") + '"';
    }

    static int line(ParserRuleContext where) {
        return where.getStart().getLine();
    }

    /** The text of a clause, on one line. */
    static String source(ParserRuleContext clause) {
        return source(clause.getStart(), clause.getStop());
    }

    private static String source(Token first, Token last) {
        Interval span = Interval.of(first.getStartIndex(), last.getStopIndex());
        return first.getInputStream().getText(span).replaceAll("\\s+", " ");
    }

    /** The start of a clause, for a message. */
    static String excerpt(ParserRuleContext clause) {
        return excerpt(clause.getStart(), clause.getStop(), 80);
    }

    static String excerpt(Token first, Token last, int length) {
        String text = source(first, last);
        return text.length() > length ? text.substring(0, length) + "..." : text;
    }

    static Value literal(Token token) {
        return switch (token.getType()) {
            case DefinitionParser.NUMBER -> number(token.getText());
            case DefinitionParser.STRING -> Type.of(Type.Kind.TEXT).fit(new Value.Text(unquoted(token)));
            case DefinitionParser.NULL -> Value.NULL;
            default -> new Value.Bool(token.getType() == DefinitionParser.TRUE);
        };
    }

    /**
     * As in SQL, digits alone are an integer if they fit one, and any other number is an exact decimal.
     *
     * @throws ValueException if it has too many digits
     */
    private static Value number(String text) {
        BigDecimal number = Values.number(text).value();
        boolean whole = text.chars().allMatch(Character::isDigit)
                && number.unscaledValue().bitLength() < Long.SIZE;
        return whole ? new Value.Int(number.longValueExact()) : new Value.Decimal(number);
    }
}
