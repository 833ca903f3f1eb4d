package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.List;

/**
 * What readers may see of some premises. A <em>world</em> lacks some of a few unstable transactions, and shows all others. A
 * <em>point</em> is a stretch of time in one world, in which none of the premises comes or goes. The first points are those of the
 * world that lacks nothing.
 */
final class Worlds {
    private final Stamp[] doubts;
    private final Time[] times;
    private final Time until;
    private final long since;

    /** It covers the time between these two. What has a later count than {@code since} is fresh. */
    Worlds(List<Premise> premises, Stamp[] doubts, Time from, Time until, long since) {
        this.doubts = doubts;
        this.until = until;
        this.since = since;
        List<Time> all = new ArrayList<>();
        all.add(from);
        for (Premise premise : premises) {
            add(premise.born, all);
            for (End end : premise.tellingEnds()) {
                add(end.time, all);
            }
        }
        times = all.toArray(new Time[0]);
    }

    /** Keeps them in order. There are few, however many premises have them. */
    private void add(Time time, List<Time> all) {
        if (all.getFirst().isBefore(time) && time.isBefore(until)) {
            int found = Collections.binarySearch(all, time);
            if (found < 0) {
                all.add(-found - 1, time);
            }
        }
    }

    /** The unstable transactions, besides the certain ones, that decide whether these are there before a time. */
    static Stamp[] doubts(List<Premise> premises, Stamp[] certain, Time until, Marks marks) {
        Stamp[] all = certain;
        for (Premise premise : premises) {
            all = Marks.joined(all, premise.needs(marks));
            Time gone = until.min(premise.lastsUntil());
            for (End end : premise.tellingEnds()) {
                if (end.time.isBefore(gone)
                        || (premise.tellingEnds().hasRevisions() && putsOff(end, premise.tellingEnds(), gone))) {
                    all = marks.union(all, end.needs);
                }
            }
        }
        return Arrays.copyOfRange(all, certain.length, all.length);
    }

    private static boolean putsOff(End end, Ends others, Time before) {
        for (End other : others) {
            if (end.revises(other) && other.time.isBefore(before)) {
                return true;
            }
        }
        return false;
    }

    /** The point of the same time in the world that lacks nothing. */
    int inWhole(int point) {
        return point % times.length;
    }

    BitSet all() {
        BitSet all = new BitSet();
        all.set(0, times.length << doubts.length);
        return all;
    }

    /** The points of the worlds that lack any of these. */
    BitSet lacking(Stamp[] needs) {
        BitSet points = new BitSet();
        for (int world = 0; world < 1 << doubts.length; world++) {
            points.set(world * times.length, (world + 1) * times.length, (bits(needs) & world) != 0);
        }
        return points;
    }

    BitSet life(Premise premise) {
        return life(premise, Long.MAX_VALUE, Time.NEVER);
    }

    /** Where it was before the fresh items came, up to a time. */
    BitSet lifeBefore(Premise premise, Time last) {
        return premise.isFresh ? new BitSet() : life(premise, since, last);
    }

    private BitSet life(Premise premise, long addedBy, Time last) {
        BitSet points = new BitSet();
        int needed = bits(premise.derivation.needs) | (premise.pass == null ? 0 : bits(premise.pass.needs));
        int first = index(premise.born);
        for (int world = 0; world < 1 << doubts.length; world++) {
            if ((needed & world) == 0) {
                Time died = world > 0
                        ? death(premise.tellingEnds(), addedBy, world)
                        : addedBy == Long.MAX_VALUE ? premise.died() : premise.diedBefore();
                int start = world * times.length;
                points.set(start + first, start + Math.max(first, index(died.min(last))));
            }
        }
        return points;
    }

    /** The time of the earliest end that had come by then, is seen in a world, and has no revision that is. */
    private Time death(Ends ends, long addedBy, int world) {
        Time death = Time.NEVER;
        for (End end : ends) {
            boolean counts = end.time.isBefore(death) && isSeen(end, addedBy, world);
            for (int i = 0; counts && ends.hasRevisions() && i < ends.size(); i++) {
                counts = !(ends.get(i).revises(end) && isSeen(ends.get(i), addedBy, world));
            }
            death = counts ? end.time : death;
        }
        return death;
    }

    private boolean isSeen(End end, long addedBy, int world) {
        return end.addedAt <= addedBy && (bits(end.needs) & world) == 0;
    }

    private int bits(Stamp[] needs) {
        int bits = 0;
        for (int i = 0; i < doubts.length; i++) {
            bits |= Marks.contains(needs, doubts[i]) ? 1 << i : 0;
        }
        return bits;
    }

    /** Of the first stretch that does not start before this. */
    private int index(Time time) {
        int found = time.isBefore(until) ? Arrays.binarySearch(times, time) : times.length;
        return found < 0 ? -found - 1 : found;
    }
}
