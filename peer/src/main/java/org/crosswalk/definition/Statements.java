package org.crosswalk.definition;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.LexerATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.crosswalk.definition.syntax.DefinitionLexer;

/** Cuts a file into statements, so that each has its own syntax error and only one tree is in memory at a time. */
final class Statements {
    static final int MAX_TOKENS = 100_000;

    private final DefinitionLexer lexer = new DefinitionLexer(CharStreams.fromString(""));

    Statements() {
        lexer.setInterpreter(new LexerATNSimulator(
                lexer, lexer.getATN(), StatementParser.ownCache(lexer.getATN()), new PredictionContextCache()));
    }

    /** A statement ends at a semicolon, or where that is forgotten, before the next CREATE. */
    void ofSchema(String text, Problems problems, Consumer<List<Token>> reader) {
        Cutter cutter = new Cutter(text, problems, reader);
        for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
            if (token.getType() == DefinitionLexer.SEMICOLON || token.getType() == DefinitionLexer.CREATE) {
                cutter.cut(0);
            }
            if (token.getType() != DefinitionLexer.SEMICOLON && !cutter.add(token)) {
                return;
            }
        }
        cutter.cut(0);
    }

    /** A mapping starts with {@code mapping NAME :}, which can stand nowhere else. */
    void ofMappings(String text, Problems problems, Consumer<List<Token>> reader) {
        Cutter cutter = new Cutter(text, problems, reader);
        List<Token> pending = cutter.pending;
        for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
            if (token.getType() == DefinitionLexer.COLON
                    && pending.size() >= 2
                    && pending.get(pending.size() - 2).getType() == DefinitionLexer.MAPPING) {
                cutter.cut(2);
            }
            if (!cutter.add(token)) {
                return;
            }
        }
        cutter.cut(0);
    }

    private final class Cutter {
        private final List<Token> pending = new ArrayList<>();
        private final Problems problems;
        private final Consumer<List<Token>> reader;

        Cutter(String text, Problems problems, Consumer<List<Token>> reader) {
            this.problems = problems;
            this.reader = reader;
            lexer.setInputStream(CharStreams.fromString(text));
        }

        boolean add(Token token) {
            pending.add(token);
            if (pending.size() > MAX_TOKENS) {
                problems.add(new Mistake(
                        pending.getFirst().getLine(), "a statement may have " + MAX_TOKENS + " words and signs"));
                return false;
            }
            return true;
        }

        void cut(int kept) {
            List<Token> statement = pending.subList(0, pending.size() - kept);
            if (!statement.isEmpty()) {
                problems.attempt(() -> reader.accept(List.copyOf(statement)));
                statement.clear();
            }
        }
    }
}
