package org.crosswalk.core.admission;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** What an upgrade in place has changed, until the host has listed it for the operator. A recovery that may alter kept rows is listed likewise. */
public record ChangedByUpgrade(Batch batch) {
    public enum Cause {
        UPGRADE,
        RECOVERY
    }

    /** A row is empty where there is none. */
    public record Difference(String storedTable, List<Value> before, List<Value> after, Cause cause) {
        /** Stands for the rows of a step that was too large to be listed. The history has them. */
        public static final Difference TOO_MANY = new Difference("", List.of(), List.of(), Cause.RECOVERY);
    }

    /** The last step that the earlier release showed. Only the copy for SQL knows its rows. */
    public record LastShown(long series, long step) {}

    private static final int LAST_SHOWN = 0, WAVES = 1, ROWS = 2;
    private static final String EDITION = "edition of the upgrade";
    private static final String LAST_WAVE = "last wave of the upgrade";
    private static final String COUNT = "rows changed by upgrades";

    /** As the store is first opened. */
    public void begin(Plan plan, LastShown last) {
        batch.put(key(LAST_SHOWN), new Encoder().fixed64(last.series).number(last.step));
        batch.setCounter(EDITION, numberOfEdition(plan));
    }

    private static long numberOfEdition(Plan plan) {
        return plan.network.since().clock() + 1;
    }

    public @Nullable LastShown lastShown() {
        if (!(batch.get(key(LAST_SHOWN)) instanceof byte[] record)) {
            return null;
        }
        Decoder in = new Decoder(record);
        return new LastShown(in.fixed64(), in.number());
    }

    public void forgetLastShown() {
        batch.delete(key(LAST_SHOWN));
    }

    /** For a wave that is no repair. Until the next edition, only one that derives rows again changes what is before its own stamp. */
    public void noteArrival(Plan plan, Tau wave, List<Change> changes) {
        if (batch.counter(EDITION) == numberOfEdition(plan)
                && changes.stream().anyMatch(change -> change.tau.isBefore(wave) && !change.tau.isEdition())) {
            noteWave(wave);
        }
    }

    public void noteWave(Tau wave) {
        batch.put(key(WAVES).tau(wave), Batch.NOTHING);
        batch.setCounter(LAST_WAVE, Math.max(batch.counter(LAST_WAVE), wave.clock()));
    }

    /** Null unless one of these writes, which are being shown, is of such a wave. */
    public @Nullable Cause takeAnyOf(List<PendingWrite> writes) {
        Cause cause = null;
        for (PendingWrite write : writes) {
            if (concerns(write)) {
                batch.delete(key(WAVES).tau(write.wave()));
                cause = write.wave().isRepair() ? Cause.RECOVERY : Cause.UPGRADE;
            }
        }
        return cause;
    }

    /** For writes whose step was made in pages, and so has no former rows. */
    public void noteUnlisted(List<PendingWrite> writes) {
        if (takeAnyOf(writes) == Cause.RECOVERY) {
            add(Cause.RECOVERY, Difference.TOO_MANY.storedTable, null, null);
        }
    }

    public boolean concerns(PendingWrite write) {
        return write.wave().clock() <= batch.counter(LAST_WAVE)
                && batch.get(key(WAVES).tau(write.wave())) != null;
    }

    public void add(Cause cause, String table, Value @Nullable [] before, Value @Nullable [] after) {
        batch.put(
                key(ROWS).fixed64(batch.count(COUNT, 1)),
                new Encoder()
                        .text(table)
                        .values(before == null ? List.of() : List.of(before))
                        .values(after == null ? List.of() : List.of(after))
                        .flag(cause == Cause.RECOVERY));
    }

    /** Removes the oldest, and returns them. */
    public List<Difference> take(int limit) {
        List<byte[]> keys = new ArrayList<>();
        List<Difference> taken = new ArrayList<>();
        if (!batch.hasNone(COUNT)) {
            batch.scan(key(ROWS), key(ROWS), (key, record) -> {
                Decoder in = new Decoder(record);
                keys.add(key);
                taken.add(new Difference(
                        in.text(),
                        in.values(),
                        in.values(),
                        in.hasMore() && in.flag() ? Cause.RECOVERY : Cause.UPGRADE));
                return taken.size() < limit;
            });
        }
        keys.forEach(batch::delete);
        return taken;
    }

    private static Encoder key(int kind) {
        return Space.CHANGED_BY_UPGRADE.key().octet(kind);
    }
}
