package org.crosswalk.model.value;

import java.util.Arrays;
import java.util.Comparator;

/**
 * SQL's LIKE, by code point.
 *
 * @param escape the character that makes the next one of a pattern stand for itself
 */
public record Like(int escape, boolean ignoresCase) {
    public static final int NO_ESCAPE = -1;
    static final Like PLAIN = new Like(NO_ESCAPE, false);

    private static final int ANY_ONE = -1;
    private static final int ANY_RUN = -2;
    private static final int END = -3;

    /** Going back to the latest {@code %} alone is enough, and unlike a regular expression it cannot blow up. */
    public boolean matches(String text, String pattern) {
        int t = 0;
        int p = 0;
        int afterRun = -1;
        int retryAt = 0;
        while (t < text.length()) {
            int wanted = symbol(pattern, p);
            if (wanted == ANY_RUN) {
                afterRun = ++p;
                retryAt = t;
            } else if (wanted == ANY_ONE || wanted == folded(text.codePointAt(t))) {
                p = after(pattern, isEscape(pattern, p) ? after(pattern, p) : p);
                t = after(text, t);
            } else if (afterRun >= 0) {
                p = afterRun;
                retryAt = after(text, retryAt);
                t = retryAt;
            } else {
                return false;
            }
        }
        while (symbol(pattern, p) == ANY_RUN) {
            p++;
        }
        return p == pattern.length();
    }

    /** A part of the pattern that every matching text contains, case aside. */
    public String longestWord(String pattern) {
        String plain = escape == NO_ESCAPE ? pattern : pattern.replace(Character.toString(escape), "%");
        return Arrays.stream(plain.split("[%_]", -1))
                .max(Comparator.comparingInt(String::length))
                .orElseThrow();
    }

    private int symbol(String pattern, int at) {
        if (at == pattern.length()) {
            return END;
        }
        if (isEscape(pattern, at)) {
            return folded(pattern.codePointAt(after(pattern, at)));
        }
        int letter = pattern.codePointAt(at);
        return letter == '%' ? ANY_RUN : letter == '_' ? ANY_ONE : folded(letter);
    }

    private boolean isEscape(String pattern, int at) {
        return pattern.codePointAt(at) == escape && after(pattern, at) < pattern.length();
    }

    /** Lowering a whole text would not do: it makes two letters of İ, and a sigma depends on its place in the word. */
    private int folded(int letter) {
        return ignoresCase ? Character.toLowerCase(Character.toUpperCase(letter)) : letter;
    }

    private static int after(String text, int at) {
        return at + Character.charCount(text.codePointAt(at));
    }
}
