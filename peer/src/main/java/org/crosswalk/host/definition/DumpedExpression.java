package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.antlr.v4.runtime.Token;
import org.crosswalk.host.definition.DumpedTypes.Dumped;
import org.crosswalk.host.definition.syntax.DefinitionLexer;
import org.crosswalk.model.value.Cast;
import org.crosswalk.model.value.Expression;
import org.crosswalk.model.value.Type.Kind;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.ValueException;
import org.jspecify.annotations.Nullable;

/**
 * Spells an expression as PostgreSQL prints it, with each operation in parentheses, in the words of a schema. It fails for what would
 * be read here, but with another meaning. What cannot be read here at all is left to the parser.
 *
 * @param columns those that a check may name; a default has none
 * @param value the column that a domain's {@code VALUE} stands for
 */
record DumpedExpression(
        DumpedTypes types,
        Map<String, Dumped> columns,
        @Nullable String value) {
    private static final Map<String, String> FUNCTIONS = Map.of("btrim", "trim", "character_length", "length");
    private static final Set<String> GIVE_TEXT = Set.of("lower", "upper", "trim", "substr", "substring");
    private static final Set<String> ORDERS = Set.of("<", "<=", ">", ">=");
    private static final Set<String> UTC = Set.of("'utc'", "'etc/utc'", "'gmt'");

    /** Takes the expression that follows DEFAULT. */
    static Clause afterDefault(Clause clause) {
        Clause start = clause.rest();
        clause.take("NULL");
        clause.until("CONSTRAINT", "NOT", "NULL", "COLLATE", "PRIMARY", "UNIQUE", "CHECK", "REFERENCES", "GENERATED");
        return clause.since(start);
    }

    String spell(Clause expression) {
        return spell(expression.rest(), 0);
    }

    private String spell(Clause clause, int depth) {
        List<String> words = new ArrayList<>();
        boolean hasText = false;
        while (!clause.isEmpty()) {
            if (depth > StatementParser.MAX_DEPTH) {
                throw StatementParser.tooDeep(clause.next());
            }
            if (clause.take("::")) {
                hasText |= cast(words, clause).type().kind() == Kind.TEXT;
            } else if (!construct(words, clause, depth + 1)) {
                hasText |= word(words, clause);
            }
        }
        if (hasText && words.stream().anyMatch(ORDERS::contains)) {
            throw new Mistake(clause.line(), "texts and enums have another order here");
        }
        return words.stream()
                .map(word -> word.equals(",") || word.startsWith("::") ? word : " " + word)
                .collect(Collectors.joining())
                .strip();
    }

    /** Takes one of the forms of several tokens, if one comes next. */
    private boolean construct(List<String> words, Clause clause, int depth) {
        if (clause.take("NEXTVAL")) {
            clause.group();
            words.add("nextval()");
        } else if (clause.starts("(")) {
            Clause inside = clause.group();
            inside.take("BOTH FROM");
            words.add("(" + spell(inside, depth) + ")");
        } else if (clause.startsAny("= ANY (", "<> ALL (")) {
            words.add(clause.next().getText().equals("=") ? "IN" : "NOT IN");
            clause.next();
            words.add(array(clause.group(), depth));
        } else if (clause.startsAny("~ ~", "! ~ ~")) {
            words.add(clause.take("!") ? "NOT LIKE" : "LIKE");
            clause.expect("~ ~");
            Token pattern = clause.rest().next();
            if (pattern.getType() != DefinitionLexer.STRING || pattern.getText().contains("\\")) {
                throw new Mistake(clause.line(), "LIKE heeds case and has no escape character here");
            }
        } else if (clause.take("AT TIME_ZONE")) {
            takeUtc(clause);
        } else if (clause.take("TIMEZONE")) {
            Clause arguments = clause.group();
            takeUtc(arguments);
            arguments.expect(",");
            words.add("(" + spell(arguments, depth) + ")");
        } else {
            return clause.take("PG_CATALOG .") || takeSchemaOfGenerator(clause);
        }
        return true;
    }

    /** An extension's functions are in the schema that it was put in. */
    private static boolean takeSchemaOfGenerator(Clause clause) {
        Clause ahead = clause.rest();
        String schema = Clause.word(ahead.next());
        return ahead.startsAny(". UUID_GENERATE_V4", ". GEN_RANDOM_UUID") && clause.take(schema + " .");
    }

    /** Every time is in UTC here, so naming that zone changes nothing. */
    private static void takeUtc(Clause clause) {
        if (!UTC.contains(clause.next().getText().toLowerCase(Locale.ROOT))) {
            throw new Mistake(clause.line(), "times are in UTC here");
        }
        clause.take(":: TEXT");
    }

    /** {@code ARRAY[1, 2]}, perhaps in parentheses and under a cast, as {@code (1, 2)}. */
    private String array(Clause clause, int depth) {
        Clause array = clause.starts("(") ? clause.group() : clause;
        array.expect("ARRAY[");
        String list = array.until("]").items().stream()
                .map(item -> spell(item, depth))
                .collect(Collectors.joining(", ", "(", ")"));
        array.expect("]");
        array.expectEnd();
        clause.takeAny(":: TEXT [ ]", ":: BPCHAR [ ]");
        clause.expectEnd();
        return list;
    }

    /** A constant that cannot be cast, such as the date 'infinity', would otherwise fail for every row. */
    private Dumped cast(List<String> words, Clause clause) {
        if (clause.starts("BPCHAR") && !words.isEmpty() && words.getLast().startsWith("'")) {
            // PostgreSQL ignores the padding, and a peer has none.
            words.add(words.removeLast().replaceFirst("(?<! ) ++'$", "'"));
        }
        Dumped target = types.read(clause);
        String operand = words.isEmpty() ? "" : words.getLast();
        boolean isConstant = operand.startsWith("'");
        boolean isWholeDefault = columns.isEmpty() && words.size() == 1 && clause.isEmpty();
        if (target.isOpaque() && !(isConstant && isWholeDefault)) {
            throw new Mistake(clause.line(), "it needs a type that is only text here");
        }
        if (isConstant) {
            Value text = new Value.Text(operand.substring(1, operand.length() - 1));
            try {
                var _ = new Cast(new Expression.Literal(text), target.type()).evaluate(new Value[0]);
            } catch (ValueException e) {
                throw new Mistake(clause.line(), String.valueOf(e.getMessage()));
            }
        }
        if (!isConstant || target.type().kind() != Kind.TEXT || target.type().size() > 0) {
            words.add("::" + target.type());
        }
        return target;
    }

    /** Takes one token, and tells whether it gives a text. */
    private boolean word(List<String> words, Clause clause) {
        Token token = clause.next();
        if (!Clause.isName(token)) {
            if (token.getType() == DefinitionLexer.QUOTED) {
                throw new Mistake(token.getLine(), "there are no arrays here");
            }
            words.add(token.getText());
            return false;
        }
        String name = Lexemes.unquoted(token).toLowerCase(Locale.ROOT);
        if (clause.starts("(")) {
            words.add(FUNCTIONS.getOrDefault(name, Lexemes.unquoted(token)));
            return GIVE_TEXT.contains(FUNCTIONS.getOrDefault(name, name));
        }
        String column = value != null && name.equals("value") ? value : name;
        words.add(column.equals(name) ? token.getText() : Lexemes.quoted(column));
        Dumped type = columns.get(column);
        if (type != null && type.isOpaque() && !clause.startsAny("IS NULL", "IS NOT NULL")) {
            throw new Mistake(token.getLine(), column + " is only text here");
        }
        return type != null && type.type().kind() == Kind.TEXT;
    }
}
