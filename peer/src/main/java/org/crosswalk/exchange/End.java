package org.crosswalk.exchange;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.store.Batch;
import org.jspecify.annotations.Nullable;

/**
 * Says when a token stops. It ends all that rests on the token in the row that it is sent to, whoever sent that, so a cycle
 * cannot support itself and an absent neighbour's copy dies too.
 */
public final class End {
    static final int VISIBLE = 1;

    /** It is of an own transaction that shows, and whose effects have yet to come back from the neighbours. */
    static final int EARLY = 2;

    /** As {@link Derivation#RETURNED}. */
    static final int RETURNED = 4;

    /** In a delivery: of what the sender has sent to the row, only derivations of its parents rest on the token. */
    static final int OF_PARENTS = 8;

    final long token;
    final Time time;

    /** 0 for a cut, which is final. Of a verdict's ends only the highest version counts. */
    final long version;

    /** The first transaction whose outcome it changes, which for a revision may be before its time. */
    final Stamp from;

    /** The token of the edit that made a cut; else that of the end itself. */
    final long edit;

    /** The peer that has given this version; 0 for a cut, and until it has left that peer. */
    int issuer;

    /** Whether it takes back a derivation that the rules no longer give. */
    boolean isWithdrawal;

    /**
     * The last transaction in which its sender, not yet knowing of it, may have made something that rests on it. That may come
     * before or after the end, and has to meet it although it is born later.
     */
    Stamp lastBirth;

    Stamp[] needs;
    int state;

    /** When it came, by this process's count. */
    long addedAt;

    End(long token, Time time, long version, Stamp from, long edit, Stamp[] needs) {
        this.token = token;
        this.time = time;
        this.version = version;
        this.from = from;
        this.edit = edit;
        this.needs = needs;
        lastBirth = time.stamp();
    }

    /** Says anew when a token of this peer's stops. */
    static End issue(long token, Time time, Stamp from, Stamp[] needs, Batch batch) {
        return new End(token, time, batch.count(Verdicts.VERSION, 1), from, token, needs);
    }

    End needing(Stamp[] otherNeeds) {
        End copy = new End(token, time, version, from, edit, otherNeeds);
        copy.issuer = issuer;
        copy.lastBirth = lastBirth;
        copy.isWithdrawal = isWithdrawal;
        return copy;
    }

    public long token() {
        return token;
    }

    public long edit() {
        return edit;
    }

    public boolean isOfParentsOnly() {
        return state == OF_PARENTS;
    }

    public List<Stamp> needs() {
        return Arrays.asList(needs);
    }

    boolean saysSame(End other) {
        return token == other.token && version == other.version && time.equals(other.time);
    }

    boolean revises(End other) {
        return token == other.token && other.version != 0 && version > other.version;
    }

    boolean revisesAny(List<End> others) {
        for (int i = 0; version != 0 && i < others.size(); i++) {
            if (revises(others.get(i))) {
                return true;
            }
        }
        return false;
    }

    /** Whether nobody to whom this work sent it would see it without a revision that reaches as far back. */
    boolean isSuperseded(List<End> others, Work work) {
        for (int i = 0; version != 0 && i < others.size(); i++) {
            End other = others.get(i);
            if (other.revises(this)
                    && !from.isBefore(other.from)
                    && work.marks.areAmong(other.needs, work.with(needs))) {
                return true;
            }
        }
        return false;
    }

    /** Whether every reader who sees this cut sees one of those that is no later, as when one marker cuts two derivations. */
    boolean isMatchedAmong(List<End> others, Marks marks) {
        for (int i = 0; version == 0 && i < others.size(); i++) {
            End other = others.get(i);
            if (other.version == 0 && !time.isBefore(other.time) && marks.areAmong(other.needs, needs)) {
                return true;
            }
        }
        return false;
    }

    /** The earliest of these ends that had come by then and was not revised, or null. */
    static @Nullable End deciding(List<End> ends, long addedBy) {
        End first = null;
        for (int i = 0; i < ends.size(); i++) {
            End end = ends.get(i);
            if (end.addedAt <= addedBy && end.precedes(first) && !end.isRevisedAmong(ends, addedBy)) {
                first = end;
            }
        }
        return first;
    }

    /** Whether every reader sees an end that is no later than this birth. */
    static boolean isStillborn(Time born, List<End> ends, Marks marks) {
        return ends.stream()
                .anyMatch(end -> !born.isBefore(end.time)
                        && marks.areStable(end.needs)
                        && !end.isRevisedAmong(ends, Long.MAX_VALUE));
    }

    /**
     * Those that have come since then and must follow even what is dead at birth. One that puts another off may bring that back to
     * life. A withdrawal closes the route by which its receivers would hear of it, should that happen by another.
     */
    static List<End> reprieves(List<End> ends, long since) {
        List<End> found = List.of();
        for (End end : ends) {
            boolean putsOff = false;
            for (int i = 0; end.addedAt > since && end.version != 0 && !putsOff && i < ends.size(); i++) {
                End old = ends.get(i);
                putsOff = old.addedAt <= since
                        && (end.revises(old)
                                ? old.time.isBefore(end.time)
                                : end.isWithdrawal && old.mayBeLiftedAmong(ends));
            }
            found = putsOff ? Row.plus(found, end) : found;
        }
        return found;
    }

    /** Only what is born before this is concerned by it as one of the {@link #reprieves}. */
    Time reach() {
        return isWithdrawal ? Time.NEVER : time;
    }

    /** Whether it is in force, and its issuer could take it back. */
    boolean mayBeLiftedAmong(List<End> ends) {
        return version != 0 && !time.equals(Time.NEVER) && !isRevisedAmong(ends, Long.MAX_VALUE);
    }

    static Time death(List<End> ends) {
        End first = ends.isEmpty() ? null : deciding(ends, Long.MAX_VALUE);
        return first == null ? Time.NEVER : first.time;
    }

    /** From when on the ends that had come by then, and are not revised now, hold for every reader who shows the carrier. */
    static Time gone(List<End> ends, long addedBy, Work work) {
        Time gone = Time.NEVER;
        for (int i = 0; i < ends.size(); i++) {
            End end = ends.get(i);
            if (end.addedAt <= addedBy
                    && end.time.isBefore(gone)
                    && work.marks.areAmong(end.needs, work.needs)
                    && !end.isRevisedAmong(ends, Long.MAX_VALUE)) {
                gone = end.time;
            }
        }
        return gone;
    }

    /** The earliest time of these that a reader who shows the carrier may see, with or without those that came after a count. */
    static Time soonest(List<End> ends, long addedBy, Work work) {
        Time soonest = Time.NEVER;
        for (int i = 0; i < ends.size(); i++) {
            End end = ends.get(i);
            boolean counts = end.time.isBefore(soonest);
            for (int k = 0; counts && end.version != 0 && k < ends.size(); k++) {
                End other = ends.get(k);
                counts =
                        !other.revises(end) || other.addedAt > addedBy || !work.marks.areAmong(other.needs, work.needs);
            }
            soonest = counts ? end.time : soonest;
        }
        return soonest;
    }

    static @Nullable End earlier(@Nullable End one, @Nullable End other) {
        return other != null && other.precedes(one) ? other : one;
    }

    private boolean precedes(@Nullable End other) {
        int order = other == null ? -1 : time.compareTo(other.time);
        return other == null || order < 0 || (order == 0 && needs.length < other.needs.length);
    }

    boolean isRevisedAmong(List<End> ends, long addedBy) {
        for (int i = 0; version != 0 && i < ends.size(); i++) {
            if (ends.get(i).addedAt <= addedBy && ends.get(i).revises(this)) {
                return true;
            }
        }
        return false;
    }
}
