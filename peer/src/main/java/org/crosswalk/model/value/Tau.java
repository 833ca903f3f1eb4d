package org.crosswalk.model.value;

import java.util.HexFormat;

/**
 * A point of virtual time. A stamp is a tau whose round is 0. A birth has the number of an edit in the place of the round.
 *
 * @param clock microseconds since 1970. Earlier releases drew them plain, and this one adds {@link #FIRST_NEW_CLOCK}
 * @param origin the number of a peer, which decides between equal clocks
 */
public record Tau(long clock, int origin, int round) implements Comparable<Tau> {
    /** Rules within a peer are stepped in every round, and those that lead to other peers only in the last round of each hop. */
    public static final int ROUNDS_OF_A_HOP = 4;

    public static final int LAST_ROUND = ROUNDS_OF_A_HOP * 250;
    /** No transaction runs for so many. The format has room for more. */
    public static final int ROUNDS = 1024;
    /** The origin of the stamps of editions. */
    public static final int EDITIONS = Integer.MAX_VALUE;

    public static final Tau NONE = new Tau(0, 0, 0);
    public static final Tau NEVER = new Tau(Long.MAX_VALUE, Integer.MAX_VALUE, Integer.MAX_VALUE);

    /** All transactions of earlier releases come before it, unless their clocks had passed the year 3554. */
    public static final long FIRST_NEW_CLOCK = 50_000_000_000_000_000L;

    /** In the year 2223. Pages' versions have 53 bits for the microseconds. */
    private static final long LAST_WALL_MS = 8_000_000_000_000L;

    private static final int REPAIR_EVERY = 1_000;

    private static final long AGELESS = 1;

    public static long clockAt(long wallMs) {
        return FIRST_NEW_CLOCK + Math.clamp(wallMs, 0, LAST_WALL_MS) * 1000;
    }

    public static Tau stamp(long clock, int origin) {
        return new Tau(clock, origin, 0);
    }

    public static Tau min(Tau one, Tau other) {
        return other.isBefore(one) ? other : one;
    }

    public static Tau max(Tau one, Tau other) {
        return one.isBefore(other) ? other : one;
    }

    public Tau txn() {
        return inRound(0);
    }

    public Tau inRound(int other) {
        return other == round ? this : new Tau(clock, origin, other);
    }

    public Tau endOfHop() {
        return inRound(round | ROUNDS_OF_A_HOP - 1);
    }

    /** The least tau after this one. */
    public Tau next() {
        return round < NEVER.round
                ? inRound(round + 1)
                : origin < NEVER.origin ? stamp(clock, origin + 1) : stamp(clock + 1, 0);
    }

    /** The greatest tau before this one. */
    public Tau previous() {
        return round > 0
                ? inRound(round - 1)
                : origin > 0 ? new Tau(clock, origin - 1, NEVER.round) : new Tau(clock - 1, NEVER.origin, NEVER.round);
    }

    /** Keeps who entered a value and forgets when, so that repeating it is no news. */
    public Tau ageless() {
        return isNone() ? this : stamp(AGELESS, origin);
    }

    public boolean isAgeless() {
        return clock == AGELESS;
    }

    /** Whether it names a moment, which neither {@link #NONE} nor an {@link #ageless} stamp does. */
    public boolean isDated() {
        return clock > AGELESS;
    }

    public boolean isNone() {
        return clock == 0 && origin == 0 && round == 0;
    }

    public boolean isSome() {
        return !isNone();
    }

    public boolean isOld() {
        return clock < FIRST_NEW_CLOCK;
    }

    /** A peer keeps the last microsecond of each millisecond for the waves of its recoveries. */
    public boolean isRepair() {
        return endsAMillisecond() && !isEdition();
    }

    public boolean endsAMillisecond() {
        return clock % REPAIR_EVERY == REPAIR_EVERY - 1;
    }

    /** The second half of each millisecond is kept for a restored peer that has yet to meet a neighbour. */
    public boolean isOfRestoredPeer() {
        return clock % REPAIR_EVERY >= REPAIR_EVERY / 2 && !endsAMillisecond() && !isOld();
    }

    public boolean isEdition() {
        return origin == EDITIONS;
    }

    public boolean isOfSameTxn(Tau other) {
        return clock == other.clock && origin == other.origin;
    }

    public boolean isBefore(Tau other) {
        return compareTo(other) < 0;
    }

    public boolean isAfter(Tau other) {
        return compareTo(other) > 0;
    }

    public boolean isAtMost(Tau other) {
        return compareTo(other) <= 0;
    }

    public boolean isAtLeast(Tau other) {
        return compareTo(other) >= 0;
    }

    @Override
    public int compareTo(Tau other) {
        return clock != other.clock
                ? Long.compare(clock, other.clock)
                : origin != other.origin ? Integer.compare(origin, other.origin) : Integer.compare(round, other.round);
    }

    public long wallMs() {
        return clock % FIRST_NEW_CLOCK / 1000;
    }

    /** For clients. The texts sort as the taus do, and after the texts that earlier releases gave to lesser clocks. */
    public String sortable() {
        return HexFormat.of().toHexDigits(clock) + "-" + HexFormat.of().toHexDigits(origin)
                + (round == 0 ? "" : "-" + HexFormat.of().toHexDigits(round));
    }

    /** The inverse of {@link #sortable}. */
    public static Tau parse(String text) {
        if (!text.matches("[0-7][0-9a-f]{15}(-[0-7][0-9a-f]{7}){1,2}")) {
            throw new NumberFormatException("no stamp: " + text);
        }
        String[] parts = (text + "-0").split("-", -1);
        return new Tau(Long.parseLong(parts[0], 16), Integer.parseInt(parts[1], 16), Integer.parseInt(parts[2], 16));
    }

    /** It is stored in indexes and in the sources of claims, and so is part of the format. */
    public long hash() {
        long mixed = clock * 0x9E3779B97F4A7C15L;
        return ((mixed ^ mixed >>> 32) + ((long) origin << 32 | round)) * 0xD6E8FEB86659FD93L;
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Tau tau && clock == tau.clock && origin == tau.origin && round == tau.round;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(hash());
    }

    @Override
    public String toString() {
        return origin + ":" + clock % 1_000_000_000 + "." + round;
    }
}
