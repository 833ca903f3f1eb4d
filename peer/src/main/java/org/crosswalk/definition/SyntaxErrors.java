package org.crosswalk.definition;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.BailErrorStrategy;
import org.antlr.v4.runtime.NoViableAltException;
import org.antlr.v4.runtime.Parser;
import org.antlr.v4.runtime.ParserRuleContext;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.IntervalSet;
import org.crosswalk.definition.syntax.DefinitionParser;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;
import org.jspecify.annotations.Nullable;

/** Stops the parser at its first failure, and puts that into words. */
final class SyntaxErrors extends BailErrorStrategy {
    private static final int MAX_LISTED = 6;

    /** Clauses of other databases that would change what a column means. */
    private static final List<String> UNSUPPORTED = List.of("COLLATE", "GENERATED", "IDENTITY", "UNSIGNED");

    private record Choice(Token before, int state, ParserRuleContext rule) {}

    private @Nullable Choice firstChoice;

    /** By the time it fails, the parser has passed over every optional clause that could have come next. */
    @Override
    public void sync(Parser parser) {
        if (firstChoice == null || !firstChoice.before().equals(parser.getCurrentToken())) {
            firstChoice = new Choice(parser.getCurrentToken(), parser.getState(), parser.getContext());
        }
    }

    Mistake explain(RecognitionException failure, List<Token> statement) {
        Token found = failure.getOffendingToken();
        boolean atEnd = found.getType() == Token.EOF;
        int line = (atEnd ? statement.getLast() : found).getLine();
        if (found.getType() == DefinitionParser.OPEN_COMMENT || found.getText().equals("'")) {
            return new Mistake(line, "syntax error: " + found.getText() + " is opened and never closed");
        }
        if (UNSUPPORTED.contains(found.getText().toUpperCase(Locale.ROOT))) {
            return new Mistake(line, found.getText() + " is not supported; leave that clause out");
        }
        String cause = "syntax error: unexpected " + (atEnd ? "end of the statement" : shown(found));
        int position = atEnd ? statement.size() : statement.indexOf(found);
        if (position > 0) {
            cause += " after " + shown(statement.get(position - 1));
        }
        IntervalSet tokens = expected(failure);
        List<String> expected = describe(tokens);
        boolean isWord =
                found.getType() == DefinitionParser.WORD && found.getText().length() > 2;
        String meant = isWord ? Mistake.nearest(found.getText(), expected) : null;
        if (!expected.isEmpty() && expected.size() <= MAX_LISTED) {
            cause += "; expected " + String.join(" or ", expected);
        } else if (meant == null && tokens.contains(DefinitionParser.COMMA)) {
            cause += "; a comma may be missing";
        }
        return new Mistake(line, cause, meant);
    }

    private IntervalSet expected(RecognitionException failure) {
        Token found = failure.getOffendingToken();
        if (firstChoice != null && firstChoice.before().equals(found)) {
            return DefinitionParser._ATN.getExpectedTokens(firstChoice.state(), firstChoice.rule());
        }
        // After looking ahead, the parser knows only what it expected at an earlier word.
        boolean lookedAhead = failure instanceof NoViableAltException choice && !found.equals(choice.getStartToken());
        return lookedAhead ? new IntervalSet() : failure.getExpectedTokens();
    }

    private static String shown(Token token) {
        String text = token.getText();
        if (token.getType() == DefinitionParser.STRAY && !text.matches("\\p{Graph}")) {
            return "character U+%04X".formatted(text.codePointAt(0));
        }
        return token.getType() == DefinitionParser.STRING ? "text" : Values.text(new Value.Text(text));
    }

    private static List<String> describe(IntervalSet tokens) {
        if (tokens.contains(DefinitionParser.WORD)) {
            if (tokens.contains(DefinitionParser.NUMBER)) {
                return List.of("a value");
            }
            return List.of(tokens.contains(DefinitionParser.QUOTED) ? "a name" : "a type");
        }
        List<String> words = new ArrayList<>();
        for (int type : tokens.toList()) {
            String word =
                    type == Token.EOF ? "the end of the statement" : DefinitionParser.VOCABULARY.getDisplayName(type);
            words.add(word.matches("'[A-Z]+'") ? word.replace("'", "") : word);
        }
        return words;
    }
}
