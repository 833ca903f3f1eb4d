package org.crosswalk.model.value;

import java.util.List;

/** Measures rows for the bounds on what is in the heap at once. An ordinary row weighs 1, and only long texts add to that. */
public final class Weights {
    /** What is made of a row has each of its texts several times. */
    private static final int CHARS_PER_ROW = 512;

    private Weights() {}

    public static int ofRow(long chars) {
        return 1 + (int) (chars / CHARS_PER_ROW);
    }

    public static int ofRow(List<Value> values) {
        return ofRow(chars(values));
    }

    public static long chars(List<Value> values) {
        long chars = 0;
        for (int i = 0; i < values.size(); i++) {
            chars += chars(values.get(i));
        }
        return chars;
    }

    public static int chars(Value value) {
        return value instanceof Value.Text(String text) ? text.length() : 0;
    }
}
