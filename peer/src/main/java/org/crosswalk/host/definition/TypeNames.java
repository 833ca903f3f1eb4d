package org.crosswalk.host.definition;

import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.antlr.v4.runtime.Token;
import org.crosswalk.host.definition.syntax.DefinitionParser.TypeNameContext;
import org.crosswalk.model.value.Type;
import org.crosswalk.model.value.Type.Kind;
import org.jspecify.annotations.Nullable;

/** The names by which SQL's dialects know the seven types. */
final class TypeNames {
    private static final Map<String, Kind> KINDS = new HashMap<>();
    private static final List<String> SERIALS =
            List.of("SERIAL", "BIGSERIAL", "SMALLSERIAL", "SERIAL2", "SERIAL4", "SERIAL8");
    private static final List<String> FIXED_TEXTS = List.of("CHAR", "CHARACTER", "NCHAR");

    static {
        SERIALS.forEach(name -> aliases(Kind.INTEGER, name));
        aliases(Kind.INTEGER, "INTEGER", "INT", "BIGINT", "SMALLINT", "TINYINT", "MEDIUMINT", "INT2", "INT4", "INT8");
        aliases(Kind.REAL, "REAL", "FLOAT", "DOUBLE", "FLOAT4", "FLOAT8");
        aliases(Kind.DECIMAL, "DECIMAL", "NUMERIC", "DEC", "NUMBER");
        aliases(Kind.TEXT, "TEXT", "VARCHAR", "CHAR", "CHARACTER", "NVARCHAR", "NCHAR", "VARCHAR2", "CLOB", "UUID");
        aliases(Kind.BOOLEAN, "BOOLEAN", "BOOL");
        aliases(Kind.DATE, "DATE");
        aliases(Kind.TIMESTAMP, "TIMESTAMP", "TIMESTAMPTZ", "DATETIME");
    }

    private TypeNames() {}

    private static void aliases(Kind kind, String... names) {
        for (String name : names) {
            KINDS.put(name, kind);
        }
    }

    static Kind kind(Token word) {
        return kind(word.getText(), word.getLine());
    }

    static Kind kind(String name, int line) {
        Kind kind = KINDS.get(name.toUpperCase(Locale.ROOT));
        if (kind == null) {
            throw Mistake.unknown(line, "type", name, "", KINDS.keySet());
        }
        return kind;
    }

    static boolean isSerial(String name) {
        return SERIALS.contains(name.toUpperCase(Locale.ROOT));
    }

    static boolean isFixedText(String name) {
        return FIXED_TEXTS.contains(name.toUpperCase(Locale.ROOT));
    }

    /** Fails for a name by which SQL would cut or round values that its {@link #type} keeps whole. */
    static void requireKeptSize(TypeNameContext name) {
        String word = name.getStart().getText().toUpperCase(Locale.ROOT);
        if (name.size == null && name.VARYING() == null && isFixedText(word)) {
            throw new Mistake(name, Lexemes.source(name) + " needs a length, as in CHAR(1); write TEXT for no limit");
        }
        if (KINDS.get(word) == Kind.TIMESTAMP
                && name.size != null
                && !name.size.getText().equals("6")) {
            throw new Mistake(
                    name, "a TIMESTAMP always keeps microseconds; leave the size out of " + Lexemes.source(name));
        }
    }

    /** A size on any other kind, as in INT(11), limits nothing. */
    static Type type(TypeNameContext name) {
        Kind kind = kind(name.getStart());
        if (name.scale != null && kind != Kind.DECIMAL) {
            throw new Mistake(name, "only DECIMAL takes a scale, not " + Lexemes.source(name));
        }
        if (name.size == null || (kind != Kind.DECIMAL && kind != Kind.TEXT)) {
            return Type.of(kind);
        }
        int size = within(name.size, 1, kind == Kind.DECIMAL ? Type.MAX_DIGITS : 999_999_999, "size", name);
        return new Type(kind, size, within(name.scale, 0, size, "scale", name));
    }

    private static int within(@Nullable Token number, int least, int most, String what, TypeNameContext name) {
        if (number == null) {
            return least;
        }
        int value = number.getText().matches("[0-9]{1,9}") ? Integer.parseInt(number.getText()) : -1;
        if (value < least || value > most) {
            throw new Mistake(
                    name, "the " + what + " of " + Lexemes.source(name) + " must be " + least + " to " + most);
        }
        return value;
    }
}
