package org.crosswalk.exchange;

import org.jspecify.annotations.Nullable;

/** One peer's passing an advert on, from {@code born} until news closes its token or one that the advert rests on. */
final class Pass {
    /** Rules may make new entries with its source. */
    static final int CARRIES = 1;
    /** Rules may read its value. One such pass for each value is enough. */
    static final int JOINS = 2;

    /** It is one of the row's {@link Anchors}, and takes only the value from its advert. */
    static final int ANCHORS = 4;

    final Advert advert;
    final long token;
    final Time born;
    final int roles;
    final Gate gate;

    /**
     * The world from which on another pass serves joins for all its life. What rests on it stays, but nothing new is derived
     * from reading it there, so it no longer covers for any other.
     */
    @Nullable
    Gate relieved;

    /** It was made in the current round. */
    boolean isNew;
    /** It was made, or has had news, in the current round. */
    boolean isStirred;

    Endings.@Nullable Found ends;

    /** A search asks for its end very often, so the answer is kept for as long as the same one asks. */
    @Nullable
    Derivation endKnownTo;

    Time knownEnd = Time.NEVER;

    Pass(Advert advert, long token, Time born, int roles, Gate gate) {
        this.advert = advert;
        this.token = token;
        this.born = born;
        this.roles = roles;
        this.gate = gate;
    }

    Entry entry() {
        return advert.entry;
    }

    boolean has(int role) {
        return (roles & role) != 0;
    }

    boolean isRelievedIn(Gate world, Seals seals) {
        return relieved != null && relieved.isWithin(world, seals);
    }

    long[] witness() {
        return roles == ANCHORS ? Advert.NO_TOKENS : advert.witness;
    }
}
