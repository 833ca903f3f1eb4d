package org.crosswalk.host.csv;

import com.google.common.base.CharMatcher;
import java.util.regex.Pattern;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a text a text. An apostrophe goes before one that a spreadsheet would run as a formula, and before one that an
 * import would read as something else: as NULL, as a placeholder, as a shortened number, or without the spaces round it.
 * People put one before figures such as {@code '007}, so an import takes that off too.
 *
 * <p>A spreadsheet that splits at semicolons or tabs does not heed our quotes, and starts a cell after each of those and
 * after a line break. So an apostrophe also goes there, if a formula follows.
 */
public final class Guard {
    private static final String PLACEHOLDER = "?placeholder:";

    /** What starts a formula, after anything that a spreadsheet may strip or skip, and after apostrophes. */
    private static final String FORMULA =
            "[['\"\\p{Z}\\p{Cc}\\p{Cf}]&&[^;\\t\\r\\n]]*+[=+\\-@\uFF1D\uFF0B\uFF0D\uFF20]";

    private static final Pattern FIRST_FORMULA = Pattern.compile(FORMULA);
    private static final Pattern INNER_FORMULA = Pattern.compile("([;\\t\\r\\n])(?=" + FORMULA + ")");
    private static final Pattern INNER_GUARD = Pattern.compile("([;\\t\\r\\n])'(?=" + FORMULA + ")");

    /** The end-of-file mark of DOS, a space without width, two marks of direction, and the byte order mark. */
    private static final String UNSEEN = "\u001A\u200B\u200E\u200F\uFEFF";

    /** Spreadsheets keep leading zeros if a cell is written like this. */
    private static final Pattern TEXT_FORMULA = Pattern.compile("=\"[^\"]*\"");

    /** How a spreadsheet saves a long number whose last digits it no longer shows, also in a column of texts. */
    private static final Pattern SHORTENED = Pattern.compile("\\d(?:[.,]\\d{1,15})?E\\+\\d{2,3}");

    /** What a spreadsheet would take for a number, a date or a time, unless an apostrophe stands before it. */
    private static final Pattern FIGURES = Pattern.compile("[(.,]?\\d[\\d\\h.,:/()%+\\-Ee]*+");

    /** Also as a word processor corrects them. */
    private static final CharMatcher APOSTROPHES = CharMatcher.anyOf("'\u2018\u2019");

    private Guard() {}

    /** An export of an earlier release, or a database, writes a text such as {@code '24} just so too. */
    public static boolean isApostropheAndFigures(String cell) {
        return cell.startsWith("'")
                && FIGURES.matcher(CharMatcher.is('\'').trimLeadingFrom(cell)).matches();
    }

    /** For a cell in which an apostrophe at the start is, or may be, no part of the value. */
    public static String withoutApostrophe(String text) {
        return APOSTROPHES.trimLeadingFrom(text);
    }

    /** Whether a cell that is not guarded has lost its digits. */
    public static boolean isShortened(String cell) {
        return SHORTENED.matcher(trim(cell)).matches();
    }

    public static String write(Value value) {
        return switch (value) {
            case Value.Null _ -> "";
            case Value.Placeholder unknown -> PLACEHOLDER + Values.hex(unknown);
            case Value.Text(String text) ->
                (needsApostrophe(text) ? "'" : "") + INNER_FORMULA.matcher(text).replaceAll("$1'");
            default -> Values.plain(value);
        };
    }

    /** NULL, a placeholder, or the text that the cell stands for. */
    public static Value read(String written, @Nullable String nullText) {
        String cell = INNER_GUARD.matcher(written).replaceAll("$1");
        String text = trim(cell);
        String guarded = cell.startsWith("'") ? cell : text;
        if (guarded.startsWith("'") && needsApostrophe(guarded)) {
            return new Value.Text(guarded.substring(1));
        }
        if (text.isEmpty() || text.equals(nullText)) {
            return Value.NULL;
        }
        if (text.startsWith(PLACEHOLDER)) {
            return Values.placeholder(text.substring(PLACEHOLDER.length()));
        }
        boolean formula = text.startsWith("=") && TEXT_FORMULA.matcher(text).matches();
        return new Value.Text(formula ? text.substring(2, text.length() - 1) : text);
    }

    /** Unlike {@link String#strip}, this takes off no-break spaces too, and the unseen marks that copying leaves. */
    public static String trim(String text) {
        int start = 0;
        int end = text.length();
        while (start < end && isSpace(text.charAt(start))) {
            start++;
        }
        while (end > start && isSpace(text.charAt(end - 1))) {
            end--;
        }
        return text.substring(start, end);
    }

    /** Apostrophes at the start are looked past, so that a text which only looks guarded is guarded itself. */
    private static boolean needsApostrophe(String text) {
        int start = 0;
        while (text.startsWith("'", start)) {
            start++;
        }
        return start == text.length()
                || FIRST_FORMULA.matcher(text).lookingAt()
                || text.startsWith(PLACEHOLDER, start)
                || isShortened(text.substring(start))
                || (start > 0 && FIGURES.matcher(text.substring(start)).matches())
                || isSpace(text.charAt(start))
                || isSpace(text.charAt(text.length() - 1));
    }

    public static boolean isSpace(char c) {
        return Character.isWhitespace(c) || Character.isSpaceChar(c) || UNSEEN.indexOf(c) >= 0;
    }
}
