package org.crosswalk.core.lineage;

import java.time.Duration;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.model.value.Tau;

/**
 * Draws this peer's stamps, each after all that it has seen, and none that a lost disk of its has used.
 *
 * <p>A restored peer that is edited before it meets a neighbour cannot know those, and the time of day may have been set back with its
 * disk. So each millisecond is divided: usual stamps take its first half, and a restored run one microsecond of the second, drawn by lot.
 */
public final class StampClock {
    private static final int MICROS_OF_A_MS = 1_000;
    private static final int USUAL_MICROS = 500;
    /** The last microsecond is for repairs: see {@link Tau#isRepair}. */
    private static final int REPAIR_MICRO = MICROS_OF_A_MS - 1;

    private static final long FAR_AHEAD_MS = Duration.ofMinutes(1).toMillis();

    /** Between two runs only the time of day tells what has passed, and it may have been set meanwhile. */
    private static final long LONGEST_REST_MS = Duration.ofDays(30).toMillis();

    private final int self;
    private final Meta meta;
    private final boolean isRestored;
    private boolean hasDrawn;
    private boolean hasTurned;
    private boolean isFarAhead;
    private long lastTurnMs;

    /** After the run has begun. */
    public StampClock(int self, Meta meta, boolean isRestored) {
        this.self = self;
        this.meta = meta;
        this.isRestored = isRestored;
    }

    public Tau forTransaction(long wallMs) {
        return take(from(earliest(wallMs)));
    }

    /** For a transaction that was made a while ago. It comes after the last own one and after {@code seen}, but maybe not after all that has been heard. It is not used until {@link #use}. */
    public Tau datedBack(long wallMs, long waitedMs, Tau seen) {
        long now = earliest(wallMs);
        long then = Math.max(
                Tau.clockAt(wallMs - waitedMs), Tau.max(meta.lastStamp, seen).clock() + 1);
        return Tau.stamp(from(isRestored || isFarAhead ? now : Math.min(then, now)), self);
    }

    /** A stamp that others are likely to stay before for so long. It is not used until {@link #use}. */
    public Tau ahead(long wallMs, long leadMs) {
        return Tau.stamp(from(earliest(wallMs) + leadMs * MICROS_OF_A_MS), self);
    }

    /** Whether the next stamp is sure to come before this one. */
    public boolean isBefore(Tau stamp, long wallMs) {
        return Math.max(meta.clock, Tau.clockAt(wallMs)) + MICROS_OF_A_MS < stamp.clock();
    }

    /** No later stamp has been used. */
    public void use(Tau stamp) {
        meta.clock = Math.max(meta.clock, stamp.clock());
        meta.lastStamp = stamp;
    }

    /** For a wave that is made while the peer opens, and does not know the time of day yet. */
    public Tau forEdition() {
        return take(from(meta.clock + 1));
    }

    private long from(long earliest) {
        if (isRestored) {
            return nextWith(earliest, USUAL_MICROS + (int) (meta.run % (REPAIR_MICRO - USUAL_MICROS)));
        }
        // Far ahead, the time of day no longer keeps an unnoticed old copy of this disk from the stamps used since.
        int first = isFarAhead ? 1 + (int) (meta.run % (USUAL_MICROS * 4 / 5)) : 0;
        long micro = earliest % MICROS_OF_A_MS;
        return micro >= first && micro < USUAL_MICROS ? earliest : nextWith(earliest, first);
    }

    public Tau forRepair(long wallMs) {
        return take(nextWith(earliest(wallMs), REPAIR_MICRO));
    }

    /**
     * Before a turn hears anything. A clock that is far ahead of the time of day runs on at half speed, as it does at all who have heard
     * it. So the later of two edits still gets the later stamp, and the time of day catches up.
     *
     * @param nowMs a steady clock
     */
    public void beginTurn(long nowMs, long wallMs) {
        long halfMs = hasTurned
                ? nowMs / 2 - lastTurnMs / 2
                : meta.wallMs == 0 ? 0 : Math.clamp(wallMs - meta.wallMs, 0, LONGEST_REST_MS) / 2;
        compareWith(wallMs);
        meta.pass(isFarAhead ? halfMs * MICROS_OF_A_MS : 0, isFarAhead ? Math.max(0, wallMs) : 0);
        hasTurned = true;
        lastTurnMs = nowMs;
    }

    /** A clock that is far ahead goes on from where it was on the lost disk too. So a run first leaps by up to 270 ms, and a restored one by up to 270 s. */
    private long earliest(long wallMs) {
        compareWith(wallMs);
        if (!hasDrawn && isFarAhead) {
            meta.clock += isRestored ? 1_000_000 + meta.run : meta.run / MICROS_OF_A_MS;
        }
        hasDrawn = true;
        return Math.max(meta.clock + 1, Tau.clockAt(wallMs));
    }

    private void compareWith(long wallMs) {
        isFarAhead = meta.clock > Tau.clockAt(wallMs + FAR_AHEAD_MS);
    }

    private static long nextWith(long earliest, int micro) {
        return earliest + Math.floorMod(micro - earliest, MICROS_OF_A_MS);
    }

    private Tau take(long clock) {
        meta.clock = clock;
        meta.lastStamp = Tau.stamp(clock, self);
        return meta.lastStamp;
    }
}
