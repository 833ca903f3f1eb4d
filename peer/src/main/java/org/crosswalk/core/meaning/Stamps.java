package org.crosswalk.core.meaning;

import java.util.Arrays;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.model.value.Tau;

/** A small immutable set of stamps or births. */
public final class Stamps {
    public static final Stamps NONE = new Stamps(new Tau[0]);

    private final Tau[] sorted;

    Stamps(Tau[] sorted) {
        this.sorted = sorted;
    }

    public static Stamps of(Tau stamp) {
        return new Stamps(new Tau[] {stamp});
    }

    static Stamps of(Stream<Tau> stamps) {
        return new Stamps(stamps.distinct().sorted().toArray(Tau[]::new));
    }

    public int size() {
        return sorted.length;
    }

    public Tau get(int place) {
        return sorted[place];
    }

    /** The greatest, or 0. */
    public Tau last() {
        return sorted.length == 0 ? Tau.NONE : sorted[sorted.length - 1];
    }

    public boolean has(Tau stamp) {
        return sorted.length == 1
                ? sorted[0].equals(stamp)
                : sorted.length > 0 && Arrays.binarySearch(sorted, stamp) >= 0;
    }

    public boolean hasAll(Stamps others) {
        for (Tau stamp : others.sorted) {
            if (!has(stamp)) {
                return false;
            }
        }
        return true;
    }

    public boolean any(Predicate<Tau> test) {
        for (Tau stamp : sorted) {
            if (test.test(stamp)) {
                return true;
            }
        }
        return false;
    }

    @SuppressWarnings("ReferenceEquality")
    public Stamps with(Stamps others) {
        if (this == others || hasAll(others)) {
            return this;
        } else if (others.hasAll(this)) {
            return others;
        }
        Tau[] both = new Tau[size() + others.size()];
        int size = 0;
        for (int mine = 0, theirs = 0; mine < size() || theirs < others.size(); ) {
            int order = mine == size()
                    ? 1
                    : theirs == others.size() ? -1 : get(mine).compareTo(others.get(theirs));
            both[size++] = order <= 0 ? get(mine) : others.get(theirs);
            mine += order <= 0 ? 1 : 0;
            theirs += order >= 0 ? 1 : 0;
        }
        return new Stamps(size == both.length ? both : Arrays.copyOf(both, size));
    }

    Stamps only(Predicate<Tau> test) {
        Tau[] kept = new Tau[sorted.length];
        int size = 0;
        for (Tau stamp : sorted) {
            if (test.test(stamp)) {
                kept[size++] = stamp;
            }
        }
        return size == sorted.length ? this : new Stamps(Arrays.copyOf(kept, size));
    }

    Stamps replacing(Tau old, Tau by) {
        return !has(old)
                ? this
                : size() == 1 ? of(by) : only(stamp -> !stamp.equals(old)).with(of(by));
    }

    public Stream<Tau> stream() {
        return Arrays.stream(sorted);
    }

    @Override
    public boolean equals(Object other) {
        return this == other || (other instanceof Stamps stamps && Arrays.equals(sorted, stamps.sorted));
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
