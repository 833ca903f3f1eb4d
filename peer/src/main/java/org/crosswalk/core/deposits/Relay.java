package org.crosswalk.core.deposits;

import java.util.List;
import java.util.function.BiPredicate;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/** Passes one neighbour's log on to another, for the times when it can reach only this peer. */
final class Relay implements Entries {
    private final Neighbour origin;
    private final Batch batch;
    private final KeptEntries kept;
    private final Replication replication;
    private final Recopying recopying;
    private Tau last = Tau.NONE;
    private boolean hasNoKeeper;
    private boolean isChanged;
    /** On this connection: how far the origin waits to hear that its log is passed on, and how far it has been told. */
    private Tau awaited = Tau.NONE;

    private Tau told = Tau.NONE;

    Relay(
            Neighbour origin,
            Batch batch,
            KeptEntries kept,
            List<? extends Neighbour> neighbours,
            Forwarding forwarding) {
        this.origin = origin;
        this.batch = batch;
        this.kept = kept;
        replication = new Replication(origin.peer(), this, 1, neighbours, forwarding::deposit);
        recopying = new Recopying(origin.peer(), batch, this, 1, neighbours);
        if (batch.get(key(origin)) instanceof byte[] record) {
            Decoder in = new Decoder(record);
            last = in.tau();
            replication.read(in);
            recopying.load();
        }
    }

    static Encoder key(Neighbour origin) {
        return Space.TRAIL.key().number(origin.peer());
    }

    @Override
    public Tau last() {
        return last;
    }

    @Override
    public void scan(Tau after, BiPredicate<Tau, byte[]> visitor) {
        kept.scanLogOf(origin.peer(), after, visitor);
    }

    /** A laptop is not told when that is done, since this peer seals for it. */
    void pass(Tau after, Tau upTo) {
        replication.skipTo(after);
        last = Tau.max(last, upTo);
        awaited = origin.isLaptop() ? Tau.NONE : upTo;
        hasNoKeeper = false;
        isChanged = true;
    }

    /** {@link Tau#NEVER} if nothing waits for a copy, or there is no campus to keep one. */
    Tau lastSealable() {
        return hasNoKeeper || replication.isComplete() ? Tau.NEVER : replication.safe();
    }

    /** Returns when to look again. */
    long send(long nowMs) {
        replication.sendRefills(nowMs);
        long wakeAtMs = replication.isComplete() ? Long.MAX_VALUE : sendNew(nowMs);
        Tau cleared = Tau.min(awaited, lastSealable());
        if (cleared.isAfter(told)) {
            told = cleared;
            DepositSection.PASSED.sayTo(origin).tau(cleared);
        }
        if (isChanged) {
            batch.put(key(origin), replication.write(new Encoder().tau(last)));
            isChanged = false;
        }
        return Math.min(wakeAtMs, recopying.send(nowMs));
    }

    private long sendNew(long nowMs) {
        List<Neighbour> keepers = replication.keepers(nowMs);
        boolean hadKeeper = !hasNoKeeper;
        // No seal waits for a laptop's copy, since its line may be slow.
        hasNoKeeper = keepers.isEmpty() || keepers.getFirst().isLaptop();
        keepers.forEach(keeper -> replication.send(keeper, Tau.NEVER, nowMs));
        if (hasNoKeeper) {
            // The next turn can seal.
            return hadKeeper ? nowMs : Long.MAX_VALUE;
        }
        return replication.dueMs(keepers.getFirst());
    }

    /** Returns whether all up to this stamp is safe, or on its way to this neighbour. */
    boolean sendUpTo(Neighbour neighbour, Tau stamp, long nowMs) {
        return neighbour.equals(origin)
                || stamp.isAtMost(replication.safe())
                || replication.send(neighbour, stamp, nowMs);
    }

    void confirm(Neighbour keeper, Tau upTo) {
        replication.confirm(keeper, upTo, _ -> {});
        if (replication.at(keeper).kept().isAtLeast(replication.safe())) {
            replication.at(keeper).endRefill();
        }
        isChanged = true;
    }

    void disconnected(Neighbour neighbour) {
        replication.at(neighbour).disconnected();
        recopying.disconnected(neighbour);
        if (neighbour.equals(origin)) {
            awaited = told = Tau.NONE;
        }
    }

    void lost(Neighbour keeper) {
        replication.beginAnew(keeper, replication.safe().isSome());
        if (recopying.isUnderWay() || recopying.last().isAfter(replication.safe())) {
            recopying.begin(recopying.last());
        }
        isChanged = true;
    }

    void gone(Neighbour keeper) {
        replication.beginAnew(keeper, false);
        recopy();
    }

    void recopy() {
        recopy(replication.safe());
    }

    /** The origin asks at each connection. */
    void passAgain(Tau upTo) {
        if (upTo.isAfter(batch.tau(lastAskedAgain(origin)))) {
            batch.setTau(lastAskedAgain(origin), upTo);
            recopy(upTo);
        }
    }

    private static String lastAskedAgain(Neighbour origin) {
        return "passed again " + origin.peer();
    }

    private void recopy(Tau upTo) {
        recopying.begin(Tau.max(recopying.last(), upTo));
        isChanged = true;
    }

    void confirmAgain(Neighbour keeper, Tau upTo) {
        recopying.confirm(keeper, upTo);
    }

    void delete() {
        batch.delete(key(origin));
        batch.delete(Recopying.key(origin.peer()));
        batch.setTau(lastAskedAgain(origin), Tau.NONE);
    }
}
