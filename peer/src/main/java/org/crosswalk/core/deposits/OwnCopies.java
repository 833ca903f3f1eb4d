package org.crosswalk.core.deposits;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/** Gets two copies of each own transaction made, and knows how many transactions have none. */
final class OwnCopies {
    private final int self;
    private final Batch batch;
    private final Meta meta;
    private final List<? extends Neighbour> neighbours;
    private final Replication replication;
    /** By neighbour: how far it has been asked, on this connection, to pass the log on. */
    private final Tau[] askedToPass;
    /** The only neighbour that could be reached has passed on all up to here, or has nobody to pass it to. */
    private Tau passed = Tau.NONE;
    /** Keepers are gone that may have had the only copy of something, and no refill has ended since. */
    private boolean isInDoubt;

    private boolean isChanged;

    OwnCopies(
            int self, Batch batch, Meta meta, List<? extends Neighbour> neighbours, OwnLog log, Forwarding forwarding) {
        this.self = self;
        this.batch = batch;
        this.meta = meta;
        this.neighbours = neighbours;
        replication = new Replication(self, log, 2, neighbours, forwarding);
        askedToPass = new Tau[neighbours.size()];
        Arrays.fill(askedToPass, Tau.NONE);
        if (batch.get(key()) instanceof byte[] record) {
            Decoder in = new Decoder(record);
            isInDoubt = in.flag();
            replication.read(in);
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
        return neighbours.stream().allMatch(Neighbour::isFormer);
    }

    /** Returns when to look again. */
    long send(long nowMs) {
        if (isInDoubt && !replication.isAnyRefilling()) {
            // It had no neighbour when the last keeper went.
            neighbours.stream().filter(other -> !other.isFormer()).findFirst().ifPresent(this::refill);
        }
        replication.sendRefills(nowMs);
        long wakeAtMs = replication.isComplete() || meta.isRecovering ? Long.MAX_VALUE : sendNew(nowMs);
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

    void passed(Tau upTo) {
        passed = Tau.max(passed, upTo);
    }

    void disconnected(Neighbour neighbour) {
        replication.at(neighbour).disconnected();
        askedToPass[neighbour.index()] = Tau.NONE;
    }

    /** The neighbour has lost its disk, and is sent the whole log. */
    void lost(Neighbour neighbour) {
        noteLoss(neighbour);
        refill(neighbour);
    }

    /** The neighbour may never return, so another is sent the whole log: if possible a campus, and one that is there. */
    void gone(Neighbour neighbour) {
        noteLoss(neighbour);
        Neighbour heir = neighbours.stream()
                .filter(other -> !other.equals(neighbour) && !other.isFormer())
                .map(Neighbour.class::cast)
                .min(Comparator.comparing(Neighbour::isLaptop).thenComparing(other -> !other.isGreeted()))
                .orElse(neighbour);
        refill(heir);
    }

    private void refill(Neighbour keeper) {
        replication.beginAnew(keeper, meta.lastSafe.isSome() && !keeper.isFormer());
    }

    /** What is safe has two copies, so it still has one after a first loss. */
    private void noteLoss(Neighbour neighbour) {
        replication.beginAnew(neighbour, false);
        isInDoubt |= replication.safe().isBefore(meta.lastSafe) || replication.isAnyRefilling();
        isChanged = true;
    }

    long onOneDisk() {
        return isInDoubt ? meta.logged : meta.logged - meta.safe;
    }
}
