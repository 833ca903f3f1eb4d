package org.crosswalk.meaning;

/** Virtual time in one long: 43 bits of clock, 10 of origin, 10 of round. A stamp is a tau whose round is 0. */
public final class Tau {
    /** Rules within a peer are stepped in every round, and those that lead to other peers only in the last round of each hop. */
    public static final int ROUNDS_OF_A_HOP = 4;

    public static final int LAST_ROUND = ROUNDS_OF_A_HOP * Integer.getInteger("crosswalk.lastRound", 250);
    public static final int ROUNDS = 1024;
    private static final long EPOCH_MS = 1_577_836_800_000L;

    private Tau() {}

    public static long clockAt(long wallMs) {
        return Math.clamp((wallMs - EPOCH_MS) * 16, 2, (1L << 43) - (1L << 36));
    }

    public static long stamp(long clock, int origin) {
        return clock << 20 | (long) origin << 10;
    }

    public static long txn(long tau) {
        return tau & ~1023L;
    }

    public static int round(long tau) {
        return (int) tau & 1023;
    }

    public static long endOfHop(long tau) {
        return tau | ROUNDS_OF_A_HOP - 1;
    }

    public static int origin(long tau) {
        return (int) (tau >> 10) & 1023;
    }

    public static long clock(long tau) {
        return tau >>> 20;
    }

    /** One clock in 16 is kept for the waves of recoveries. */
    public static boolean isRepair(long stamp) {
        return clock(stamp) % 16 == 15;
    }

    public static long wallMs(long stamp) {
        return EPOCH_MS + clock(stamp) / 16;
    }

    public static String text(long tau) {
        return origin(tau) + ":" + clock(tau) % 1_000_000 + "." + round(tau);
    }

    /** Keeps who entered a value and forgets when, so that repeating it is no news. */
    static long ageless(long stamp) {
        return stamp == 0 ? 0 : stamp(1, origin(stamp));
    }
}
