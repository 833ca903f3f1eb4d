package org.crosswalk.host.sql.syntax;

import java.util.ArrayList;
import java.util.List;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.misc.Interval;

/**
 * A text, cut at its semicolons.
 *
 * @param complete whether a semicolon ends its last statement too
 */
public record Script(List<Statement> statements, boolean complete) {
    /** {@code line} is where it starts in the text. */
    public record Statement(int line, String text) {}

    public static Script of(String text) {
        CharStream chars = CharStreams.fromString(text);
        SqlLexer lexer = new SqlLexer(chars);
        List<Statement> statements = new ArrayList<>();
        Token first = null;
        while (true) {
            Token token = lexer.nextToken();
            boolean atEnd = token.getType() == Token.EOF;
            if (!atEnd && token.getType() != SqlLexer.SEMICOLON) {
                first = first == null ? token : first;
                continue;
            }
            if (first != null) {
                Interval span = Interval.of(first.getStartIndex(), token.getStartIndex() - 1);
                statements.add(new Statement(first.getLine(), chars.getText(span)));
            }
            if (atEnd) {
                return new Script(statements, first == null);
            }
            first = null;
        }
    }
}
