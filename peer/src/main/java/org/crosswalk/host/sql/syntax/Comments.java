package org.crosswalk.host.sql.syntax;

import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.IntStream;
import org.antlr.v4.runtime.Lexer;

/** Reads block comments for the lexer. They nest, as in standard SQL, and a rule for that would take stack for each level. */
final class Comments {
    private Comments() {}

    /** Moves past the end of the comment that has just been opened. Returns false if it has none. */
    static boolean skipRest(Lexer lexer) {
        CharStream in = lexer.getInputStream();
        int depth = 1;
        while (depth > 0 && in.LA(1) != IntStream.EOF) {
            int change = in.LA(1) == '/' && in.LA(2) == '*' ? 1 : in.LA(1) == '*' && in.LA(2) == '/' ? -1 : 0;
            depth += change;
            lexer.getInterpreter().consume(in);
            if (change != 0) {
                lexer.getInterpreter().consume(in);
            }
        }
        return depth == 0;
    }
}
