package org.crosswalk.core.storage;

import java.util.Arrays;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** All single numbers, in one record that a turn writes once at most. */
public final class Meta {
    public final boolean wasBlank;
    /** The clock at which the latest recovery began, or 0. */
    public long life;
    /** The random name of this start. A counter keeps the last serial of each earlier one. */
    public long run;

    public long serial;
    public long depositsKept;
    public long clock;
    /** The time of day that goes with a clock which is far ahead of it, or else 0. */
    public long wallMs;

    /** Of a laptop: its clock when a neighbour's changes last came, or 0. Only a laptop's corrections are promised a way that has closed since. */
    public long heardUpTo;

    public Tau lastStamp = Tau.NONE;
    public Tau lastLogged = Tau.NONE;
    public long logged;
    /** The last own transaction that a neighbour keeps, with all before it, and how many those are. */
    public Tau lastSafe = Tau.NONE;

    public long safe;
    public long series;
    public long lastStep;
    public long forgottenSteps;
    public long placeholders;
    /** The wave of the latest recovery, until all of it has arrived everywhere. */
    public Tau repair = Tau.NONE;

    public boolean isRecovering;
    public boolean isOffline;
    /** How many of the {@link Format#MIGRATIONS} the store has had. */
    public int migrations = Format.MIGRATIONS;

    private byte @Nullable [] written;
    /** By how much time alone has moved the clock in this run. */
    private long passedMicros;

    public Meta(Batch batch) {
        written = batch.get(Space.META.key());
        wasBlank = written == null;
        if (written != null) {
            Decoder in = new Decoder(written);
            life = in.number();
            run = in.number();
            serial = in.number();
            depositsKept = in.number();
            clock = in.number();
            lastStamp = in.tau();
            lastLogged = in.tau();
            logged = in.number();
            lastSafe = in.tau();
            safe = in.number();
            series = in.number();
            lastStep = in.number();
            forgottenSteps = in.number();
            placeholders = in.number();
            repair = in.tau();
            isRecovering = in.flag();
            isOffline = in.flag();
            migrations = in.hasMore() ? in.integer() : 0;
            wallMs = in.hasMore() ? in.number() : 0;
            heardUpTo = in.hasMore() ? in.number() : 0;
            written = encode(clock).number(heardUpTo).toBytes();
        }
    }

    /** Moves the clock. That alone is no reason to write, since the next run can tell it from the time of day. */
    public void pass(long micros, long nowWallMs) {
        clock += micros;
        passedMicros += micros;
        written = (wallMs == 0) == (nowWallMs == 0) ? written : null;
        wallMs = nowWallMs;
    }

    /** Grows with all that an old copy of the disk must not lack. */
    public long version() {
        return serial + depositsKept;
    }

    public void save(Batch batch) {
        byte[] now = encode(clock - passedMicros).number(heardUpTo).toBytes();
        if (!Arrays.equals(now, written)) {
            written = now;
            batch.put(
                    Space.META.key(),
                    wallMs == 0 && heardUpTo == 0
                            ? encode(clock)
                            : encode(clock).number(wallMs).number(heardUpTo));
        }
    }

    private Encoder encode(long atClock) {
        return new Encoder(128)
                .number(life)
                .number(run)
                .number(serial)
                .number(depositsKept)
                .number(atClock)
                .tau(lastStamp)
                .tau(lastLogged)
                .number(logged)
                .tau(lastSafe)
                .number(safe)
                .number(series)
                .number(lastStep)
                .number(forgottenSteps)
                .number(placeholders)
                .tau(repair)
                .flag(isRecovering)
                .flag(isOffline)
                .number(migrations);
    }
}
