package org.crosswalk.meaning;

/** Virtual time in one long: 43 bits of clock, 10 of origin, 10 of round. A stamp is a tau whose round is 0. */
public final class Tau {
    public static final int LAST_ROUND = Integer.getInteger("crosswalk.lastRound", 1008);
    /** A claim arrives in the first round of a hop, ids are settled in the next six, and its row is placed in the last. */
    public static final int ROUNDS_PER_HOP = 8;
    private static final long EPOCH_MS = 1_577_836_800_000L;

    private Tau() {}

    public static long clockAt(long wallMs) {
        return Math.clamp((wallMs - EPOCH_MS) * 16, 2, (1L << 43) - (1L << 36));
    }

    public static long wallMs(long stamp) {
        return EPOCH_MS + clock(stamp) / 16;
    }

    public static long stamp(long clock, int origin) {
        return clock << 20 | (long) origin << 10;
    }

    public static long txn(long tau) {
        return tau & ~1023L;
    }

    /** Later than this stamp and earlier than the next. Claims store their times to this precision. */
    static long justAfter(long stamp) {
        return stamp + (1 << 9);
    }

    public static int round(long tau) {
        return (int) tau & 1023;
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
}
