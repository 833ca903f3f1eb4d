package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;

/**
 * A set of times, as spells that neither touch nor overlap.
 *
 * @param bounds the start of each spell and then the first time after it, in order
 */
public record Lifetime(List<Time> bounds) {
    static final Lifetime NONE = new Lifetime(List.of());

    private interface Combination {
        boolean holds(boolean inThis, boolean inOther);
    }

    static Lifetime of(Time start, Time end) {
        return start.isBefore(end) ? new Lifetime(List.of(start, end)) : NONE;
    }

    public boolean isEmpty() {
        return bounds.isEmpty();
    }

    public int spells() {
        return bounds.size() / 2;
    }

    public Time start(int spell) {
        return bounds.get(2 * spell);
    }

    public Time end(int spell) {
        return bounds.get(2 * spell + 1);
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
        List<Time> later = new ArrayList<>(bounds.size());
        bounds.forEach(time -> later.add(time.next()));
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
        List<Time> later = new ArrayList<>(bounds.size());
        for (int i = 0; i < spells(); i++) {
            Time start = start(i).next();
            if (later.isEmpty() || later.getLast().isBefore(start)) {
                later.add(start);
            } else {
                later.removeLast();
            }
            later.add(end(i).nextRound());
        }
        return new Lifetime(later);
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
                || !bounds.getFirst().isBefore(other.bounds.getLast())
                || !other.bounds.getFirst().isBefore(bounds.getLast());
    }

    private Lifetime combine(Lifetime other, Combination combination) {
        List<Time> result = new ArrayList<>(4);
        int i = 0;
        int j = 0;
        while (i < bounds.size() || j < other.bounds.size()) {
            int order = i == bounds.size()
                    ? 1
                    : j == other.bounds.size() ? -1 : bounds.get(i).compareTo(other.bounds.get(j));
            Time time = order <= 0 ? bounds.get(i) : other.bounds.get(j);
            i += order <= 0 ? 1 : 0;
            j += order >= 0 ? 1 : 0;
            if (combination.holds(i % 2 == 1, j % 2 == 1) != (result.size() % 2 == 1)) {
                result.add(time);
            }
        }
        return new Lifetime(result);
    }
}
