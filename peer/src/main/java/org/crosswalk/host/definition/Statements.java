package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.antlr.v4.runtime.CharStream;
import org.antlr.v4.runtime.CharStreams;
import org.antlr.v4.runtime.Token;
import org.antlr.v4.runtime.atn.LexerATNSimulator;
import org.antlr.v4.runtime.atn.PredictionContextCache;
import org.crosswalk.host.definition.syntax.DefinitionLexer;

/** Cuts a file into statements, so that each has its own syntax error and only one tree is in memory at a time. */
final class Statements {
    static final int MAX_TOKENS = 100_000;

    private final DefinitionLexer lexer = new DefinitionLexer(CharStreams.fromString(""));

    Statements() {
        lexer.setInterpreter(new LexerATNSimulator(
                lexer, lexer.getATN(), StatementParser.ownCache(lexer.getATN()), new PredictionContextCache()));
    }

    /** A statement ends at a semicolon, or where that is forgotten, before the next CREATE or ALTER TABLE. */
    void ofSchema(String text, Problems problems, Consumer<List<Token>> reader) {
        Cutter cutter = new Cutter(text, problems, reader);
        List<Token> pending = cutter.pending;
        // The body of a function or a rule may have semicolons of its own.
        int depth = 0;
        for (Token token = lexer.nextToken(); token.getType() != Token.EOF; token = lexer.nextToken()) {
            int type = token.getType();
            boolean isEnd = type == DefinitionLexer.SEMICOLON && depth <= 0;
            String last = pending.isEmpty() ? "" : Clause.word(pending.getLast());
            if (isEnd || (type == DefinitionLexer.CREATE && !isPrivilege(pending, last))) {
                cutter.cut(0);
                depth = 0;
            } else if (type == DefinitionLexer.TABLE && last.equals("ALTER")) {
                cutter.cut(1);
                depth = 0;
            } else if (hasBody(pending)) {
                depth += last.equals("BEGIN") && Clause.word(token).equals("ATOMIC") ? 1 : Clause.depthChange(token);
            }
            if (type == DefinitionLexer.DOLLAR_QUOTE) {
                passOverQuoted(token, problems);
            }
            if (!isEnd && type != DefinitionLexer.PSQL_LINE && !cutter.add(token)) {
                return;
            }
        }
        cutter.cut(0);
    }

    /** As in GRANT USAGE, CREATE. */
    private static boolean isPrivilege(List<Token> pending, String last) {
        return List.of("GRANT", "REVOKE", ",").contains(last)
                && new Clause(pending).startsAny("GRANT", "REVOKE", "ALTER DEFAULT");
    }

    private static boolean hasBody(List<Token> pending) {
        if (pending.isEmpty()) {
            return false;
        }
        Clause start = new Clause(pending);
        return start.takeAny("CREATE OR REPLACE", "CREATE") && start.startsAny("FUNCTION", "PROCEDURE", "RULE");
    }

    /** The text ends with the same tag as it began with, which a lexer's rule cannot say. */
    private void passOverQuoted(Token tag, Problems problems) {
        CharStream input = lexer.getInputStream();
        int[] end = tag.getText().codePoints().toArray();
        while (!IntStream.range(0, end.length).allMatch(i -> input.LA(i + 1) == end[i])) {
            if (input.LA(1) == CharStream.EOF) {
                problems.add(
                        new Mistake(tag.getLine(), "syntax error: " + tag.getText() + " is opened and never closed"));
                return;
            }
            lexer.getInterpreter().consume(input);
        }
        input.seek(input.index() + end.length);
    }

    /** The tokens of a text that stands for something on this line. No file may be under way. */
    List<Token> tokens(String text, int line) {
        lexer.setInputStream(CharStreams.fromString(text));
        lexer.setLine(line);
        return List.copyOf(lexer.getAllTokens());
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
