package org.crosswalk.model.plain;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.List;
import java.util.stream.Stream;

/** What stands in for the methods of {@code List} and {@code Stream} with these names, which make unmodifiable lists. The receiver of a call is its first parameter here. */
public final class ListCalls {
    private ListCalls() {}

    public static List<?> of() {
        return PlainList.EMPTY;
    }

    public static List<?> of(Object only) {
        return PlainList.fixedWith(requireNonNull(only));
    }

    public static List<?> of(Object first, Object second) {
        return PlainList.keeping(new Object[] {requireNonNull(first), requireNonNull(second)});
    }

    public static List<?> of(Object first, Object second, Object third) {
        return PlainList.keeping(new Object[] {requireNonNull(first), requireNonNull(second), requireNonNull(third)});
    }

    public static List<?> of(Object[] all) {
        return all.length == 1 ? of(all[0]) : withoutNull(copy(all, new Object[all.length]));
    }

    public static List<?> copyOf(Collection<?> all) {
        if (all instanceof PlainList<?> plain && (plain.isFixed() || plain.size <= 1)) {
            return plain.isFixed() ? plain : plain.size == 0 ? of() : of(plain.at(0));
        }
        return withoutNull(all.toArray());
    }

    private static List<?> withoutNull(Object[] items) {
        for (Object item : items) {
            requireNonNull(item);
        }
        return PlainList.keeping(items);
    }

    public static List<?> toList(Stream<?> all) {
        return all instanceof ShortStream<?> plain ? plain.toList() : PlainList.keeping(all.toArray());
    }

    /** For an array's {@code clone} and {@code Arrays.copyOf}. Returns the second. */
    public static Object[] copy(Object[] from, Object[] to) {
        System.arraycopy(from, 0, to, 0, Math.min(from.length, to.length));
        return to;
    }
}
