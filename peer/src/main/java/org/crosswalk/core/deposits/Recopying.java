package org.crosswalk.core.deposits;

import java.util.List;
import java.util.function.BiPredicate;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * Makes all copies of the older part of a log again, since nobody records which keeper had which entry. It runs beside the deposits of
 * new entries, and no seal waits for it.
 */
final class Recopying implements Entries {
    private final int origin;
    private final Batch batch;
    private final Entries entries;
    private final Replication replication;
    private Tau last = Tau.NONE;

    Recopying(int origin, Batch batch, Entries entries, int copiesWanted, List<? extends Neighbour> neighbours) {
        this.origin = origin;
        this.batch = batch;
        this.entries = entries;
        replication = new Replication(
                origin,
                this,
                copiesWanted,
                neighbours,
                (keeper, stamp, encrypted) ->
                        DepositSection.DEPOSIT_AGAIN.sayTo(keeper).tau(stamp).bytes(encrypted));
    }

    /** For a log that has been copied from here before. */
    void load() {
        if (batch.get(key(origin)) instanceof byte[] record) {
            Decoder in = new Decoder(record);
            last = in.tau();
            replication.read(in);
        }
    }

    static Encoder key(int origin) {
        return Space.TRAIL.key().number(origin).flag(true);
    }

    @Override
    public Tau last() {
        return last;
    }

    @Override
    public void scan(Tau after, BiPredicate<Tau, byte[]> visitor) {
        entries.scan(after, visitor);
    }

    /** No copy that was made so far counts. */
    void begin(Tau upTo) {
        last = upTo;
        replication.forgetAll();
        save();
    }

    boolean isUnderWay() {
        return !replication.isComplete();
    }

    boolean hasOneCopy() {
        return replication.furthest().isAtLeast(last);
    }

    /** Whether only a second copy is missing, of entries that this neighbour has. */
    boolean isOnlyAt(Neighbour keeper) {
        return isUnderWay() && replication.at(keeper).kept().isAtLeast(last);
    }

    /** Returns when to look again. */
    long send(long nowMs) {
        long wakeAtMs = Long.MAX_VALUE;
        if (isUnderWay()) {
            for (Neighbour keeper : replication.keepers(nowMs)) {
                replication.send(keeper, last, nowMs);
                wakeAtMs = Math.min(wakeAtMs, replication.dueMs(keeper));
            }
        }
        return wakeAtMs;
    }

    void confirm(Neighbour keeper, Tau upTo) {
        replication.confirm(keeper, upTo, _ -> {});
        save();
    }

    void disconnected(Neighbour neighbour) {
        replication.at(neighbour).disconnected();
    }

    private void save() {
        batch.put(key(origin), replication.write(new Encoder().tau(last)));
    }
}
