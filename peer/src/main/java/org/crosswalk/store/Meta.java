package org.crosswalk.store;

import java.util.Arrays;

/** All single numbers, in one record that a turn writes once at most. */
public final class Meta {
    public final boolean wasBlank;
    /** The clock at which the latest recovery began, or 0. */
    public long life;
    /** The random name of this start. A counter keeps the last serial of each earlier one. */
    public long run;
    public long serial;
    public long clock;
    public long lastStamp;
    public long lastLogged;
    public long logged;
    /** The last own transaction that a neighbour keeps, with all before it, and how many those are. */
    public long lastSafe;
    public long safe;
    public long series;
    public long lastStep;
    public long forgottenSteps;
    public long placeholders;
    /** The wave of the latest recovery, until all of it has arrived everywhere. */
    public long repair;
    public boolean isRecovering;
    public boolean isOffline;
    private byte[] written;

    public Meta(Batch batch) {
        written = batch.get(Space.META.key());
        wasBlank = written == null;
        if (!wasBlank) {
            Decoder in = new Decoder(written);
            life = in.number();
            run = in.number();
            serial = in.number();
            clock = in.number();
            lastStamp = in.number();
            lastLogged = in.number();
            logged = in.number();
            lastSafe = in.number();
            safe = in.number();
            series = in.number();
            lastStep = in.number();
            forgottenSteps = in.number();
            placeholders = in.number();
            repair = in.number();
            isRecovering = in.flag();
            isOffline = in.flag();
        }
    }

    public void save(Batch batch) {
        byte[] now = new Encoder(128).number(life).number(run).number(serial).number(clock).number(lastStamp).number(lastLogged).number(logged)
                .number(lastSafe).number(safe).number(series).number(lastStep).number(forgottenSteps).number(placeholders).number(repair)
                .flag(isRecovering).flag(isOffline).toBytes();
        if (!Arrays.equals(now, written)) {
            batch.put(Space.META.key(), written = now);
        }
    }
}
