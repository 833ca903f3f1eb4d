package org.crosswalk.core.program;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.jspecify.annotations.Nullable;

/** A set of origins that some peer distrusts: those whose entries a value was made from, or those that a table refuses. */
public final class Taint {
    public static final Taint NONE = new Taint(new int[0]);

    private final int[] sorted;

    private Taint(int[] sorted) {
        this.sorted = sorted;
    }

    public static Taint of(IntStream origins) {
        int[] sorted = origins.distinct().sorted().toArray();
        return sorted.length == 0 ? NONE : new Taint(sorted);
    }

    public int size() {
        return sorted.length;
    }

    public boolean isEmpty() {
        return sorted.length == 0;
    }

    public boolean has(int origin) {
        return Arrays.binarySearch(sorted, origin) >= 0;
    }

    /** Whether the two have an origin in common. */
    public boolean meets(Taint other) {
        for (int origin : sorted) {
            if (other.has(origin)) {
                return true;
            }
        }
        return false;
    }

    public Taint with(Taint other) {
        return other.isEmpty() || equals(other)
                ? this
                : isEmpty() ? other : of(IntStream.concat(origins(), other.origins()));
    }

    public IntStream origins() {
        return Arrays.stream(sorted);
    }

    public Encoder write(Encoder out) {
        out.number(sorted.length);
        for (int origin : sorted) {
            out.number(origin);
        }
        return out;
    }

    public static Taint read(Decoder in) {
        int size = in.count();
        return size == 0 ? NONE : of(IntStream.range(0, size).map(_ -> in.integer()));
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return this == other || (other instanceof Taint taint && Arrays.equals(sorted, taint.sorted));
    }

    /** 0 for the empty set. */
    @Override
    public int hashCode() {
        return Arrays.hashCode(sorted) - 1;
    }

    @Override
    public String toString() {
        return Arrays.toString(sorted);
    }
}
