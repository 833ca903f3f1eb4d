package org.crosswalk.exchange;

import java.util.Arrays;

/** A set of times, as spells that neither touch nor overlap. */
public final class Lifetime {
    static final Lifetime NONE = new Lifetime();

    /** The start of each spell and then the first time after it, in order. */
    private final Time[] bounds;

    private Lifetime(Time... bounds) {
        this.bounds = bounds;
    }

    private static Lifetime of(Time[] bounds, int size) {
        return size == 0 ? NONE : new Lifetime(size == bounds.length ? bounds : Arrays.copyOf(bounds, size));
    }

    private interface Combination {
        boolean holds(boolean inThis, boolean inOther);
    }

    static Lifetime of(Time start, Time end) {
        return start.isBefore(end) ? new Lifetime(start, end) : NONE;
    }

    public boolean isEmpty() {
        return bounds.length == 0;
    }

    public int spells() {
        return bounds.length / 2;
    }

    public Time start(int spell) {
        return bounds[2 * spell];
    }

    public Time end(int spell) {
        return bounds[2 * spell + 1];
    }

    Lifetime or(Lifetime other) {
        return isEmpty() ? other : other.isEmpty() ? this : combine(other, (a, b) -> a || b);
    }

    Lifetime and(Lifetime other) {
        return equals(other) ? this : isApartFrom(other) ? NONE : combine(other, (a, b) -> a && b);
    }

    Lifetime minus(Lifetime other) {
        return isApartFrom(other) ? this : combine(other, (a, b) -> a && !b);
    }

    /** The times whose previous phase is in this set. */
    Lifetime after() {
        if (isEmpty()) {
            return this;
        }
        Time[] later = new Time[bounds.length];
        Arrays.setAll(later, i -> bounds[i].next());
        return new Lifetime(later);
    }

    /** Without the first phase of each spell. */
    Lifetime settled() {
        return and(after());
    }

    /** Each spell from its first time that is not in the other set. */
    Lifetime startingOutside(Lifetime other) {
        if (isApartFrom(other)) {
            return this;
        }
        Lifetime started = NONE;
        for (int i = 0; i < spells(); i++) {
            Lifetime outside = of(start(i), end(i)).minus(other);
            started = outside.isEmpty() ? started : started.or(of(outside.start(0), end(i)));
        }
        return started;
    }

    /** The times after a phase in this set, up to the end of the round in which its spell ends. */
    Lifetime remembered() {
        if (isEmpty()) {
            return this;
        }
        Time[] later = new Time[bounds.length];
        int size = 0;
        for (int i = 0; i < spells(); i++) {
            Time start = start(i).next();
            if (size == 0 || later[size - 1].isBefore(start)) {
                later[size++] = start;
            } else {
                size--;
            }
            later[size++] = end(i).nextRound();
        }
        return of(later, size);
    }

    /** The spells that begin before this round of their transaction. */
    Lifetime begunBefore(int round) {
        Lifetime kept = this;
        for (int i = 0; i < spells(); i++) {
            kept = start(i).round() < round ? kept : kept.minus(of(start(i), end(i)));
        }
        return kept;
    }

    /** As it is at the ends of transactions: every bound moves to phase 0. */
    public Lifetime byTransaction() {
        Lifetime whole = NONE;
        for (int i = 0; i < spells(); i++) {
            whole = whole.or(of(new Time(start(i).stamp(), 0), new Time(end(i).stamp(), 0)));
        }
        return whole;
    }

    /** Of each spell, the part from the first of these times in it on. */
    Lifetime fromFirstOf(Lifetime times) {
        if (times.isEmpty() || times.equals(this)) {
            return times;
        }
        Lifetime parts = NONE;
        for (int spell = 0; spell < spells(); spell++) {
            Lifetime within = times.and(of(start(spell), end(spell)));
            parts = within.isEmpty() ? parts : parts.or(of(within.start(0), end(spell)));
        }
        return parts;
    }

    private boolean isApartFrom(Lifetime other) {
        return isEmpty()
                || other.isEmpty()
                || !bounds[0].isBefore(other.bounds[other.bounds.length - 1])
                || !other.bounds[0].isBefore(bounds[bounds.length - 1]);
    }

    private Lifetime combine(Lifetime other, Combination combination) {
        Time[] result = new Time[bounds.length + other.bounds.length];
        int size = 0;
        int i = 0;
        int j = 0;
        while (i < bounds.length || j < other.bounds.length) {
            int order = i == bounds.length ? 1 : j == other.bounds.length ? -1 : bounds[i].compareTo(other.bounds[j]);
            Time time = order <= 0 ? bounds[i] : other.bounds[j];
            i += order <= 0 ? 1 : 0;
            j += order >= 0 ? 1 : 0;
            if (combination.holds(i % 2 == 1, j % 2 == 1) != (size % 2 == 1)) {
                result[size++] = time;
            }
        }
        return of(result, size);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Lifetime life && Arrays.equals(bounds, life.bounds);
    }

    @Override
    public int hashCode() {
        return Arrays.hashCode(bounds);
    }

    @Override
    public String toString() {
        return Arrays.toString(bounds);
    }
}
