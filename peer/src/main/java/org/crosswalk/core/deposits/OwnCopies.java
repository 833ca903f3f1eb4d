package org.crosswalk.core.deposits;

import java.util.Arrays;
import java.util.List;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Gets two copies of each own transaction made, and knows how many transactions have none. */
final class OwnCopies {
    private final int self;
    private final Batch batch;
    private final Meta meta;
    private final List<? extends Neighbour> neighbours;
    private final OwnLog log;
    private final Replication replication;
    private final Recopying recopying;

    /** The sole neighbour, once it has been asked on this connection to pass the older log on too. */
    private @Nullable Neighbour askedToPassAgain;
    /** By neighbour: how far it has been asked, on this connection, to pass the log on. */
    private final Tau[] askedToPass;
    /** The only neighbour that could be reached has passed on all up to here, or has nobody to pass it to. */
    private Tau passed = Tau.NONE;
    /** Both copies of an older entry may be gone, and no keeper has confirmed all of those since. */
    private boolean isInDoubt;

    private boolean isChanged;

    OwnCopies(
            int self, Batch batch, Meta meta, List<? extends Neighbour> neighbours, OwnLog log, Forwarding forwarding) {
        this.self = self;
        this.batch = batch;
        this.meta = meta;
        this.neighbours = neighbours;
        this.log = log;
        replication = new Replication(self, log, 2, neighbours, forwarding::deposit);
        recopying = new Recopying(self, batch, log, 2, neighbours);
        recopying.load();
        askedToPass = new Tau[neighbours.size()];
        Arrays.fill(askedToPass, Tau.NONE);
        if (batch.get(key()) instanceof byte[] record) {
            Decoder in = new Decoder(record);
            isInDoubt = in.flag();
            replication.read(in);
        }
        if (meta.isRecovering) {
            doubtOlderCopies();
        }
    }

    private Encoder key() {
        return Space.TRAIL.key().number(self);
    }

    /** {@link Tau#NEVER} if nothing waits for copies. */
    Tau lastSealable() {
        Tau cleared = Tau.max(replication.safe(), passed);
        return cleared.isAtLeast(meta.lastLogged) || isAlone() ? Tau.NEVER : cleared;
    }

    boolean isAlone() {
        for (Neighbour neighbour : neighbours) {
            if (!neighbour.isFormer()) {
                return false;
            }
        }
        return true;
    }

    /** Returns when to look again. */
    long send(long nowMs) {
        if (recopying.last().isAfter(lastOlder())) {
            // A recovery has ended, and so the whole log counts as new.
            doubtOlderCopies();
        }
        replication.sendRefills(nowMs);
        long wakeAtMs = replication.isComplete() || meta.isRecovering ? Long.MAX_VALUE : sendNew(nowMs);
        if (recopying.isUnderWay()) {
            wakeAtMs = Math.min(wakeAtMs, recopying.send(nowMs));
            askToPassAgain();
        }
        if (isChanged) {
            batch.put(key(), replication.write(new Encoder().flag(isInDoubt)));
            isChanged = false;
        }
        return wakeAtMs;
    }

    private long sendNew(long nowMs) {
        long wakeAtMs = Long.MAX_VALUE;
        List<Neighbour> keepers = replication.keepers(nowMs);
        for (Neighbour keeper : keepers) {
            // A laptop's log keeps pace with its backlog.
            if (neighbours.size() > 1 || !keeper.hasBacklog()) {
                replication.send(keeper, Tau.NEVER, nowMs);
            }
            wakeAtMs = Math.min(wakeAtMs, replication.dueMs(keeper));
        }
        // No seal waits for a laptop's copy, since its line may be slow.
        if (neighbours.size() == 1) {
            askToPass(neighbours.getFirst());
        } else if (keepers.size() == 1
                || (keepers.size() > 1 && keepers.getLast().isLaptop())) {
            askToPass(keepers.getFirst());
        }
        return wakeAtMs;
    }

    private void askToPass(Neighbour only) {
        Tau sent = replication.at(only).sent();
        if (only.isGreeted() && sent.isAfter(askedToPass[only.index()])) {
            askedToPass[only.index()] = sent;
            DepositSection.PASS.sayTo(only).tau(replication.safe()).tau(sent);
        }
    }

    private void askToPassAgain() {
        if (askedToPassAgain != null || !recopying.hasOneCopy()) {
            return;
        }
        for (Neighbour only : neighbours) {
            if (only.isGreeted()
                    && recopying.isOnlyAt(only)
                    && neighbours.stream().allMatch(other -> other.equals(only) || other.isFormer())) {
                askedToPassAgain = only;
                DepositSection.PASS_AGAIN.sayTo(only).tau(recopying.last());
            }
        }
    }

    /** Returns whether all up to this stamp is safe, or on its way to this neighbour. */
    boolean sendUpTo(Neighbour neighbour, Tau stamp, long nowMs) {
        return stamp.isAtMost(replication.safe()) || neighbour.isFormer() || replication.send(neighbour, stamp, nowMs);
    }

    /** Returns whether the neighbour has been sent all that went with its disk. */
    boolean sendRefill(Neighbour neighbour, long nowMs) {
        return !replication.at(neighbour).isRefilling() || replication.send(neighbour, meta.lastSafe, nowMs);
    }

    void confirm(Neighbour keeper, Tau upTo) {
        replication.confirm(keeper, upTo, stamp -> {
            if (stamp.isAfter(meta.lastSafe)) {
                meta.lastSafe = stamp;
                meta.safe++;
            }
        });
        Copy copy = replication.at(keeper);
        if (copy.isRefilling() && copy.kept().isAtLeast(meta.lastSafe)) {
            copy.endRefill();
            isInDoubt = false;
        }
        isChanged = true;
    }

    void confirmAgain(Neighbour keeper, Tau upTo) {
        boolean hadOneCopy = recopying.hasOneCopy();
        recopying.confirm(keeper, upTo);
        if (!hadOneCopy && recopying.hasOneCopy()) {
            isInDoubt = false;
            isChanged = true;
        }
    }

    void passed(Tau upTo) {
        passed = Tau.max(passed, upTo);
    }

    void disconnected(Neighbour neighbour) {
        replication.at(neighbour).disconnected();
        recopying.disconnected(neighbour);
        askedToPass[neighbour.index()] = Tau.NONE;
        askedToPassAgain = neighbour.equals(askedToPassAgain) ? null : askedToPassAgain;
    }

    /** The neighbour has lost its disk, and is sent the whole log. What a former one had has been given up already. */
    void lost(Neighbour neighbour) {
        if (!neighbour.isFormer()) {
            noteLoss(neighbour);
            replication.beginAnew(neighbour, meta.lastSafe.isSome());
        }
    }

    /** The neighbour may never return. */
    void gone(Neighbour neighbour) {
        noteLoss(neighbour);
        recopy();
    }

    /** An older entry has had two copies, so it still has one unless an earlier loss is yet to be made good. */
    private void noteLoss(Neighbour neighbour) {
        replication.beginAnew(neighbour, false);
        if (meta.isRecovering || replication.isAnyRefilling() || recopying.isUnderWay()) {
            doubtOlderCopies();
        }
        isChanged = true;
    }

    void doubtOlderCopies() {
        isInDoubt = lastOlder().isSome();
        isChanged = true;
        recopy();
    }

    private void recopy() {
        recopying.begin(lastOlder());
        askedToPassAgain = null;
    }

    /** The entries up to here are not deposited as new ones. */
    private Tau lastOlder() {
        return meta.isRecovering ? log.lastRecovered() : replication.safe();
    }

    long onOneDisk() {
        boolean isKept = !isInDoubt && replication.furthest().isAtLeast(meta.lastSafe);
        return isKept ? meta.logged - meta.safe : Math.max(meta.logged, log.recovered());
    }
}
