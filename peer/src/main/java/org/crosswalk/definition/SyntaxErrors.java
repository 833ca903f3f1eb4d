package org.crosswalk.definition;

import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.NoViableAltException;
import org.antlr.v4.runtime.RecognitionException;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.IntervalSet;
import org.crosswalk.definition.syntax.DefinitionParser;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;

/** Puts the parser's failures into words. */
final class SyntaxErrors {
    private static final int MAX_LISTED = 6;

    private SyntaxErrors() {}

    static Mistake explain(RecognitionException failure, List<Token> statement) {
        Token found = failure.getOffendingToken();
        boolean atEnd = found.getType() == Token.EOF;
        int line = (atEnd ? statement.getLast() : found).getLine();
        if (found.getType() == DefinitionParser.OPEN_COMMENT || found.getText().equals("'")) {
            return new Mistake(line, "syntax error: " + found.getText() + " is opened and never closed");
        }
        String cause = "syntax error: unexpected " + (atEnd ? "end of the statement" : shown(found));
        int position = atEnd ? statement.size() : statement.indexOf(found);
        if (position > 0) {
            cause += " after " + shown(statement.get(position - 1));
        }
        // After looking ahead, the parser knows only what it expected at an earlier word.
        if (failure instanceof NoViableAltException choice && !found.equals(choice.getStartToken())) {
            return new Mistake(line, cause);
        }
        List<String> expected = describe(failure.getExpectedTokens());
        if (expected.size() <= MAX_LISTED) {
            cause += "; expected " + String.join(" or ", expected);
        }
        boolean misspelt =
                found.getType() == DefinitionParser.WORD && found.getText().length() > 2;
        return new Mistake(line, cause, misspelt ? Mistake.nearest(found.getText(), expected) : null);
    }

    private static String shown(Token token) {
        String text = token.getText();
        if (token.getType() == DefinitionParser.STRAY && !text.matches("\\p{Graph}")) {
            return "character U+%04X".formatted(text.codePointAt(0));
        }
        return token.getType() == DefinitionParser.STRING ? "text" : Values.text(new Value.Text(text));
    }

    private static List<String> describe(IntervalSet tokens) {
        if (tokens.contains(DefinitionParser.STRING)) {
            return List.of("a value");
        }
        if (tokens.contains(DefinitionParser.WORD)) {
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
