package org.crosswalk.host.definition;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.antlr.v4.runtime.Token;
import org.crosswalk.host.definition.syntax.DefinitionLexer;

/** Some tokens of a statement, which are taken from left to right. Unlike the parser, it can pass over what it does not know. */
final class Clause {
    /** In lower case. The schema is empty if none was written. */
    record Name(String schema, String name) {
        boolean isQualified() {
            return !schema.isEmpty();
        }

        @Override
        public String toString() {
            return isQualified() ? schema + "." + name : name;
        }
    }

    private static final int MAX_SHOWN = 160;

    private final List<Token> tokens;
    private final int line;
    private int at;

    Clause(List<Token> statement) {
        this(statement, statement.getFirst().getLine());
    }

    private Clause(List<Token> tokens, int lineIfEmpty) {
        this.tokens = tokens;
        line = tokens.isEmpty() ? lineIfEmpty : tokens.getFirst().getLine();
    }

    /** What is left, to be taken independently of this. */
    Clause rest() {
        return part(at, tokens.size());
    }

    /** What has been taken since {@code earlier} was this one's {@link #rest}. */
    Clause since(Clause earlier) {
        return part(tokens.size() - earlier.tokens.size(), at);
    }

    boolean isEmpty() {
        return at == tokens.size();
    }

    int line() {
        return isEmpty() ? line : tokens.get(at).getLine();
    }

    /** The words are in upper case, with a space between tokens. */
    boolean starts(String words) {
        int next = at;
        for (String word : words.split(" ", -1)) {
            if (next == tokens.size() || !word(tokens.get(next++)).equals(word)) {
                return false;
            }
        }
        return true;
    }

    boolean startsAny(String... choices) {
        return Arrays.stream(choices).anyMatch(this::starts);
    }

    boolean take(String words) {
        boolean isThere = starts(words);
        at += isThere ? words.split(" ", -1).length : 0;
        return isThere;
    }

    boolean takeAny(String... choices) {
        return Arrays.stream(choices).anyMatch(this::take);
    }

    void expect(String words) {
        if (!take(words)) {
            throw unexpected();
        }
    }

    void expectEnd() {
        if (!isEmpty()) {
            throw unexpected();
        }
    }

    Token next() {
        if (isEmpty()) {
            throw unexpected();
        }
        return tokens.get(at++);
    }

    String name() {
        if (isEmpty() || !isName(tokens.get(at))) {
            throw unexpected();
        }
        return Lexemes.unquoted(next()).toLowerCase(Locale.ROOT);
    }

    static boolean isName(Token token) {
        int first = token.getText().codePointAt(0);
        return token.getType() == DefinitionLexer.QUOTED
                ? first == '"'
                : token.getType() != DefinitionLexer.ARRAY_START && (first == '_' || Character.isLetter(first));
    }

    Name qualifiedName() {
        String first = name();
        return take(".") ? new Name(first, name()) : new Name("", first);
    }

    /** Takes a list of names in parentheses. */
    List<String> names() {
        List<String> names = new ArrayList<>();
        for (Clause item : group().items()) {
            names.add(item.name());
            item.expectEnd();
        }
        return names;
    }

    /** Takes a pair of parentheses, and gives what is between them. */
    Clause group() {
        expect("(");
        Clause inside = until(")");
        expect(")");
        return inside;
    }

    /** Takes all before the first of these that stands outside brackets and outside a CASE. */
    Clause until(String... stops) {
        int start = at;
        for (int depth = 0; !isEmpty() && (depth > 0 || !startsAny(stops)); at++) {
            depth += depthChange(tokens.get(at));
        }
        return part(start, at);
    }

    static int depthChange(Token token) {
        return switch (word(token)) {
            case "(", "[", "ARRAY[", "CASE" -> 1;
            case ")", "]", "END" -> -1;
            default -> 0;
        };
    }

    /** Takes the rest as a list with commas. */
    List<Clause> items() {
        List<Clause> items = new ArrayList<>();
        while (!isEmpty()) {
            items.add(until(","));
            take(",");
        }
        return items;
    }

    boolean contains(String words) {
        Clause search = rest();
        search.until(words);
        return !search.isEmpty();
    }

    Mistake unexpected() {
        return new Mistake(line(), "syntax error: unexpected " + (isEmpty() ? "end of the clause" : "'" + this + "'"));
    }

    /** The start of what is left, for a message. */
    @Override
    public String toString() {
        return isEmpty() ? "" : Lexemes.excerpt(tokens.get(at), tokens.getLast(), MAX_SHOWN);
    }

    /** A token's text in upper case, in which TIME ZONE is TIME_ZONE. */
    static String word(Token token) {
        return token.getType() == DefinitionLexer.TIME_ZONE
                ? "TIME_ZONE"
                : token.getText().toUpperCase(Locale.ROOT);
    }

    private Clause part(int from, int to) {
        return new Clause(tokens.subList(from, to), line());
    }
}
