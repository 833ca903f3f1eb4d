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

    /** The transaction that has made it, if it is a cut. */
    public @Nullable Stamp cutBy() {
        return version == 0 ? time.stamp() : null;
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

    boolean revisesAny(Ends others) {
        for (int i = 0; version != 0 && i < others.size(); i++) {
            if (revises(others.get(i))) {
                return true;
            }
        }
        return false;
    }

    /** Whether every reader who sees this cut sees one of those that is no later, as when one marker cuts two derivations. */
    boolean isMatchedAmong(Ends others, Marks marks) {
        for (int i = 0; version == 0 && i < others.size(); i++) {
            End other = others.get(i);
            if (other.version == 0 && !time.isBefore(other.time) && marks.areAmong(other.needs, needs)) {
                return true;
            }
        }
        return false;
    }

    /** Only what is born before this is concerned by it as one of the {@link Ends#reprieves}. */
    Time reach() {
        return isWithdrawal ? Time.NEVER : time;
    }

    static @Nullable End earlier(@Nullable End one, @Nullable End other) {
        return other != null && other.precedes(one) ? other : one;
    }

    boolean precedes(@Nullable End other) {
        int order = other == null ? -1 : time.compareTo(other.time);
        return other == null || order < 0 || (order == 0 && needs.length < other.needs.length);
    }
}
