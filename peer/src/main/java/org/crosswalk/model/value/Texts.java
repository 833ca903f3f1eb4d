package org.crosswalk.model.value;

/** SQL's text functions. They count Unicode code points, from 1. */
final class Texts {
    /** Bounds what a cycle that doubles a text can build. */
    private static final int MAX_CONCAT_CHARS = 1 << 24;

    private Texts() {}

    static String of(Value value) {
        if (value instanceof Value.Text(String text)) {
            return text;
        }
        throw new ValueException(Values.text(value) + " is not text");
    }

    static int length(String text) {
        return text.codePointCount(0, text.length());
    }

    static Value concat(String left, String right) {
        if ((long) left.length() + right.length() > MAX_CONCAT_CHARS) {
            throw new ValueException("|| may build a text of at most " + MAX_CONCAT_CHARS + " characters");
        }
        return new Value.Text(left + right);
    }

    /** Positions before the first count towards the length, as in standard SQL. */
    static String substring(String text, long from, long count) {
        if (count < 0) {
            throw new ValueException("substr cannot take a negative length, " + count);
        }
        long past = length(text) + 1L;
        long start = Math.clamp(from, 1, past);
        long end = Math.clamp(from > 0 ? start + Math.min(count, past) : from + count, start, past);
        int startIndex = text.offsetByCodePoints(0, (int) start - 1);
        return text.substring(startIndex, text.offsetByCodePoints(startIndex, (int) (end - start)));
    }

    /** SQL trims spaces only, unlike {@link String#trim}. */
    static String trim(String text) {
        int start = 0;
        int end = text.length();
        while (start < end && text.charAt(start) == ' ') {
            start++;
        }
        while (end > start && text.charAt(end - 1) == ' ') {
            end--;
        }
        return text.substring(start, end);
    }

    /** By code point, which is also the order of the UTF-8 bytes. */
    static int compare(String a, String b) {
        for (int i = 0; i < Math.min(a.length(), b.length()); i++) {
            if (a.charAt(i) != b.charAt(i)) {
                return Integer.compare(a.codePointAt(i), b.codePointAt(i));
            }
        }
        return Integer.compare(a.length(), b.length());
    }

    /** Half a surrogate pair has no UTF-8 form, so it would not come back from disk as it went in. */
    static boolean isWellFormed(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i)) && !Character.isSupplementaryCodePoint(text.codePointAt(i++))) {
                return false;
            }
        }
        return true;
    }
}
