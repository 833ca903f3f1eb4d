package org.crosswalk.meaning;

import java.util.Arrays;
import java.util.function.LongPredicate;
import java.util.stream.LongStream;

/** A small immutable set of stamps or births. */
public final class Stamps {
    public static final Stamps NONE = new Stamps(new long[0]);

    private final long[] sorted;

    Stamps(long[] sorted) {
        this.sorted = sorted;
    }

    public static Stamps of(long stamp) {
        return new Stamps(new long[] {stamp});
    }

    public int size() {
        return sorted.length;
    }

    public long get(int place) {
        return sorted[place];
    }

    /** The greatest, or 0. */
    public long last() {
        return sorted.length == 0 ? 0 : sorted[sorted.length - 1];
    }

    public boolean has(long stamp) {
        return Arrays.binarySearch(sorted, stamp) >= 0;
    }

    public boolean hasAll(Stamps others) {
        for (long stamp : others.sorted) {
            if (!has(stamp)) {
                return false;
            }
        }
        return true;
    }

    public boolean any(LongPredicate test) {
        for (long stamp : sorted) {
            if (test.test(stamp)) {
                return true;
            }
        }
        return false;
    }

    public Stamps with(Stamps others) {
        if (this == others || hasAll(others)) {
            return this;
        } else if (others.hasAll(this)) {
            return others;
        }
        long[] both = Arrays.copyOf(sorted, size() + others.size());
        int size = size();
        for (long stamp : others.sorted) {
            if (!has(stamp)) {
                both[size++] = stamp;
            }
        }
        Arrays.sort(both, 0, size);
        return new Stamps(Arrays.copyOf(both, size));
    }

    Stamps only(LongPredicate test) {
        long[] kept = new long[sorted.length];
        int size = 0;
        for (long stamp : sorted) {
            if (test.test(stamp)) {
                kept[size++] = stamp;
            }
        }
        return size == sorted.length ? this : new Stamps(Arrays.copyOf(kept, size));
    }

    Stamps replacing(long old, long by) {
        return !has(old) ? this : size() == 1 ? of(by) : only(stamp -> stamp != old).with(of(by));
    }

    public LongStream stream() {
        return Arrays.stream(sorted);
    }

    @Override
    public boolean equals(Object other) {
        return this == other || other instanceof Stamps stamps && Arrays.equals(sorted, stamps.sorted);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(sorted);
    }

    @Override
    public String toString() {
        return Arrays.toString(sorted);
    }
}
