package org.crosswalk.host.sql.syntax;

import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.CommonTokenStream;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.PredictionMode;
import org.antlr.v4.runtime.misc.Interval;
import org.antlr.v4.runtime.misc.ParseCancellationException;
import org.antlr.v4.runtime.tree.ParseTree;
import org.antlr.v4.runtime.tree.TerminalNode;
import org.antlr.v4.runtime.tree.Trees;
import org.jspecify.annotations.Nullable;

/** Turns text into trees, and parts of trees back into text. */
public final class Syntax {
    /** A tree takes some hundred bytes for each token, in a peer whose heap is small. */
    private static final int MAX_QUERY_TOKENS = 100_000;

    private static final int MAX_QUERY_CHARS = 2_000_000;
    private static final int MAX_DEPTH = 100;
    private static final Set<String> NOT_QUERIES = Set.of(
            "insert update delete replace create drop alter truncate attach detach pragma vacuum begin commit rollback"
                    .split(" "));

    private Syntax() {}

    /** Throws a {@link StatementException} unless the text is one query. */
    public static SqlParser.QueryContext query(String text) {
        if (text.length() > MAX_QUERY_CHARS) {
            throw new StatementException("a query may have " + MAX_QUERY_CHARS + " characters");
        }
        return parse(text, MAX_QUERY_TOKENS, SqlParser::onlyQuery, "a query is one SELECT, and cannot write")
                .query();
    }

    /** Throws a {@link StatementException} unless the text is one statement. */
    public static SqlParser.StatementContext statement(String text) {
        return parse(
                        text,
                        Integer.MAX_VALUE,
                        SqlParser::onlyStatement,
                        "only rows can be changed, and tables are defined in schema.sql")
                .statement();
    }

    /** This part of the statement, exactly as it was written. */
    public static String source(ParserRuleContext part) {
        return part.start.getInputStream().getText(Interval.of(part.start.getStartIndex(), part.stop.getStopIndex()));
    }

    /** The same text for parts that differ only in spaces, letter case, or the tables before their columns. */
    public static String canonical(ParseTree part) {
        return switch (part) {
            case SqlParser.ReferenceContext reference ->
                unquoted(reference.column).toLowerCase(Locale.ROOT);
            case TerminalNode word when word.getSymbol().getType() == SqlLexer.STRING -> word.getText();
            case TerminalNode word -> word.getText().toLowerCase(Locale.ROOT);
            default ->
                IntStream.range(0, part.getChildCount())
                        .mapToObj(i -> canonical(part.getChild(i)))
                        .collect(Collectors.joining(" "));
        };
    }

    /** What a name or a string says, without its quotes. */
    public static String unquoted(ParseTree token) {
        String text = token.getText();
        String quote = text.substring(0, 1);
        return "'\"`".contains(quote) ? text.substring(1, text.length() - 1).replace(quote + quote, quote) : text;
    }

    public static String name(SqlParser.AliasContext alias) {
        return unquoted(alias.getChild(alias.getChildCount() - 1));
    }

    /** The operand that is all of this expression, if there is one. */
    public static SqlParser.@Nullable OperandContext bare(SqlParser.ExprContext expr) {
        return expr instanceof SqlParser.PredicateContext only && only.test() == null ? only.operand() : null;
    }

    /** The same, without any parentheses around it. */
    public static SqlParser.@Nullable OperandContext unwrapped(SqlParser.ExprContext expr) {
        SqlParser.OperandContext operand = bare(expr);
        return operand instanceof SqlParser.TupleContext tuple
                        && tuple.exprs().expr().size() == 1
                ? unwrapped(tuple.exprs().expr(0))
                : operand;
    }

    /** How often this part reads or writes the table. */
    public static long mentions(ParseTree part, String table) {
        return Trees.findAllRuleNodes(part, SqlParser.RULE_table).stream()
                .filter(node -> unquoted(node.getChild(0)).equalsIgnoreCase(table))
                .count();
    }

    private static <T> T parse(String text, int maxTokens, Function<SqlParser, T> rule, String allowed) {
        CommonTokenStream tokens = new CommonTokenStream(new SqlLexer(CharStreams.fromString(text)));
        checkSize(tokens, maxTokens);
        tokens.seek(0);
        SqlParser parser = new SqlParser(tokens);
        parser.removeErrorListeners();
        parser.setErrorHandler(new BailErrorStrategy());
        // No rule needs the context of its caller, and without it prediction is several times as fast.
        parser.getInterpreter().setPredictionMode(PredictionMode.SLL);
        try {
            return rule.apply(parser);
        } catch (ParseCancellationException e) {
            Token token = e.getCause() instanceof RecognitionException cause ? cause.getOffendingToken() : tokens.LT(1);
            throw new StatementException("line " + token.getLine() + ", column " + (token.getCharPositionInLine() + 1)
                    + ": " + why(token, allowed));
        }
    }

    private static void checkSize(CommonTokenStream tokens, int maxTokens) {
        int depth = 0;
        for (int count = 0; tokens.LA(1) != Token.EOF; count++, tokens.consume()) {
            String text = tokens.LT(1).getText();
            depth += text.equals("(") ? 1 : text.equals(")") ? -1 : 0;
            if (depth > MAX_DEPTH) {
                throw new StatementException("parentheses may be nested " + MAX_DEPTH + " deep");
            }
            if (count == maxTokens) {
                throw new StatementException("a query may have " + maxTokens + " words, values and signs");
            }
        }
    }

    private static String why(Token token, String allowed) {
        String text = token.getText();
        if (token.getType() == Token.EOF) {
            return "the statement ends too early";
        }
        if (token.getType() == SqlLexer.UNCLOSED) {
            return "this quote is never closed";
        }
        if (token.getType() == SqlLexer.COMMENT) {
            return "this comment is never closed";
        }
        if (NOT_QUERIES.contains(text.toLowerCase(Locale.ROOT))) {
            return text.toUpperCase(Locale.ROOT) + " is not allowed here; " + allowed;
        }
        String shown = text.length() > 40 ? text.substring(0, 40) + "..." : text;
        boolean keyword = token.getType() != SqlLexer.WORD && Character.isLetter(text.charAt(0));
        return "unexpected " + shown + (keyword ? " (as a name, it needs double quotes)" : "");
    }
}
