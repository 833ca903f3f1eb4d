package org.crosswalk.exchange;

import java.util.AbstractList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.RandomAccess;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Some ends, as a rule all that one thing rests on, and what they say of it together. It never changes, so it works out only once which
 * are revised. Being one final class, it also spares the innermost loops from telling apart the platform's kinds of list.
 */
public final class Ends extends AbstractList<End> implements RandomAccess {
    static final Ends NONE = new Ends(new End[0]);

    private final End[] all;

    // Worked out when they are first needed.
    private End @Nullable [] inForce;
    private @Nullable End killer;

    private Ends(End[] all) {
        this.all = all;
    }

    static Ends of(List<End> ends) {
        return ends.isEmpty() ? NONE : new Ends(ends.toArray(new End[0]));
    }

    Ends plus(End end) {
        End[] more = Arrays.copyOf(all, all.length + 1);
        more[all.length] = end;
        return new Ends(more);
    }

    Ends plus(Ends others) {
        if (all.length == 0 || others.all.length == 0) {
            return all.length == 0 ? others : this;
        }
        End[] more = Arrays.copyOf(all, all.length + others.all.length);
        System.arraycopy(others.all, 0, more, all.length, others.all.length);
        return new Ends(more);
    }

    /** The same object if it leaves out none. */
    Ends only(Predicate<End> isKept) {
        int count = 0;
        while (count < all.length && isKept.test(all[count])) {
            count++;
        }
        if (count == all.length) {
            return this;
        }
        End[] kept = all.clone();
        for (int i = count + 1; i < all.length; i++) {
            if (isKept.test(all[i])) {
                kept[count++] = all[i];
            }
        }
        return count == 0 ? NONE : new Ends(Arrays.copyOf(kept, count));
    }

    @Override
    public End get(int index) {
        return all[index];
    }

    @Override
    public int size() {
        return all.length;
    }

    @Override
    public boolean isEmpty() {
        return all.length == 0;
    }

    @Override
    public boolean contains(@Nullable Object other) {
        for (End end : all) {
            if (end.equals(other)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public Iterator<End> iterator() {
        return new Iterator<>() {
            private int next;

            @Override
            public boolean hasNext() {
                return next < all.length;
            }

            @Override
            public End next() {
                if (next == all.length) {
                    throw new NoSuchElementException();
                }
                return all[next++];
            }
        };
    }

    /** The earliest that is not revised, or null. */
    @Nullable
    End killer() {
        if (killer == null) {
            for (End end : inForce()) {
                killer = End.earlier(killer, end);
            }
        }
        return killer;
    }

    /** The same among those that had come by then. */
    @Nullable
    End killer(long addedBy) {
        End first = null;
        for (End end : all) {
            if (end.addedAt <= addedBy && end.precedes(first) && !(hasRevisions() && isRevised(end, addedBy))) {
                first = end;
            }
        }
        return first;
    }

    Time death() {
        End first = killer();
        return first == null ? Time.NEVER : first.time;
    }

    /** Whether any that is not revised meets a condition. */
    boolean hasInForce(Predicate<End> condition) {
        for (End end : inForce()) {
            if (condition.test(end)) {
                return true;
            }
        }
        return false;
    }

    /** Whether every reader sees one that is no later than this birth. */
    boolean killAtBirth(Time born, Marks marks) {
        return hasInForce(end -> !born.isBefore(end.time) && marks.areStable(end.needs));
    }

    /** From when on those that had come by then, and are not revised now, hold for every reader who shows the carrier. */
    Time gone(long addedBy, Work work) {
        Time gone = Time.NEVER;
        for (End end : inForce()) {
            if (end.addedAt <= addedBy && end.time.isBefore(gone) && work.marks.areAmong(end.needs, work.needs)) {
                gone = end.time;
            }
        }
        return gone;
    }

    /** The earliest time that a reader who shows the carrier may see, with or without those that came after a count. */
    Time soonest(long addedBy, Work work) {
        Time soonest = Time.NEVER;
        for (End end : all) {
            boolean counts = end.time.isBefore(soonest);
            for (int k = 0; counts && hasRevisions() && k < all.length; k++) {
                End other = all[k];
                counts =
                        !other.revises(end) || other.addedAt > addedBy || !work.marks.areAmong(other.needs, work.needs);
            }
            soonest = counts ? end.time : soonest;
        }
        return soonest;
    }

    /**
     * Those that have come since then and must follow even what is dead at birth. One that puts another off may bring that back to
     * life. A withdrawal closes the route by which its receivers would hear of it, should that happen by another.
     */
    Ends reprieves(long since) {
        Ends found = NONE;
        for (End end : all) {
            boolean mayPutOff = end.addedAt > since && end.version != 0 && (end.isWithdrawal || hasRevisions());
            boolean putsOff = false;
            for (int i = 0; mayPutOff && !putsOff && i < all.length; i++) {
                End old = all[i];
                putsOff = old.addedAt <= since
                        && (end.revises(old) ? old.time.isBefore(end.time) : end.isWithdrawal && mayLift(old));
            }
            found = putsOff ? found.plus(end) : found;
        }
        return found;
    }

    /** Whether one of them is in force, and its issuer could take it back. */
    boolean mayLift(End end) {
        return end.version != 0 && !end.time.equals(Time.NEVER) && !(hasRevisions() && isRevised(end, Long.MAX_VALUE));
    }

    /** Whether nobody to whom this work sent one of them would see it without a revision that reaches as far back. */
    boolean supersede(End end, Work work) {
        for (int i = 0; hasRevisions() && end.version != 0 && i < all.length; i++) {
            End other = all[i];
            if (other.revises(end)
                    && !end.from.isBefore(other.from)
                    && work.marks.areAmong(other.needs, work.with(end.needs))) {
                return true;
            }
        }
        return false;
    }

    boolean hasRevisions() {
        return inForce().length < all.length;
    }

    /** Those that none of the others revises. */
    private End[] inForce() {
        if (inForce == null) {
            inForce = only(end -> !isRevised(end, Long.MAX_VALUE)).all;
        }
        return inForce;
    }

    private boolean isRevised(End end, long addedBy) {
        for (int i = 0; end.version != 0 && i < all.length; i++) {
            if (all[i].revises(end) && all[i].addedAt <= addedBy) {
                return true;
            }
        }
        return false;
    }
}
