package org.crosswalk.recovery;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.crosswalk.completion.Handover;
import org.crosswalk.exchange.Rows;
import org.crosswalk.exchange.Salvage;
import org.crosswalk.log.Log;
import org.crosswalk.network.Network;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.recovery.Neighbour.Fact;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.store.Store;

/**
 * Makes a peer start over: it keeps its log, its clients' ids and its neighbours' deposits, and drops all that follows from
 * logs. A crash at any point only makes the next start do it again.
 */
public final class Reset {
    /** The names of the counters that survive start with this. */
    public static final String KEPT = Log.KEPT;

    /** The stage that follows the reset which is under way. */
    private static final String NEXT_STAGE = KEPT + "resetting";

    /** A reset clears it. */
    private static final String RESTORED = "restored";

    private static final Set<Space> KEPT_SPACES =
            Set.of(Space.LOG, Space.REQUEST, Space.DEPOSIT, Space.DEFINITION, Space.SIGHTING);
    private static final int KEYS_PER_WRITE = 20_000;

    private Reset() {}

    /**
     * Makes a store that has come from a backup start over when it meets its first neighbour. That one may not know of a
     * later state, and bring half of a transaction whose other half went to the lost disk.
     */
    public static void markRestored(Store store) {
        Batch batch = new Batch(store);
        batch.setCounter(RESTORED, 1);
        batch.commit();
        store.sync();
    }

    static boolean isRestored(Batch batch) {
        return batch.counter(RESTORED) != 0;
    }

    /**
     * Readies a store for opening. Nothing that was opened on it before may be used afterwards.
     *
     * @param isOldCopy whether a neighbour has shown that it is one
     * @throws IllegalArgumentException if the network has changed in a way that the log cannot follow
     */
    public static void prepare(Store store, Network network, Recovery.Start start, boolean isOldCopy) {
        Batch batch = new Batch(store);
        Definition definition = Definition.of(network, start.name());
        Definition old = Definition.stored(batch);
        boolean isRevised = old != null && old.fingerprint() != definition.fingerprint();
        if (old != null && isRevised) {
            old.requireReadableBy(network.peer(start.name()));
        }
        Footing footing = old == null || isRevised ? Footing.of(new Catalogue(network), start.name()) : null;
        if (isOldCopy || (start.hasRunBefore() && Lineage.isBlank(batch)) || (isRevised && isRestored(batch))) {
            batch.setCounter(NEXT_STAGE, Stage.GATHERING.code());
        } else if (old != null && footing != null && batch.counter(NEXT_STAGE) == 0) {
            Set<Long> before = Footing.stored(batch);
            if (Rebuild.stage(batch) == Stage.READY
                    && footing.hasAll(before)
                    && !definition.bringsBackNeighbour(old, batch)) {
                Growth.begin(batch, footing.fedAnew(before));
                definition.neighbours().forEach(name -> batch.setCounter(Fact.IS_BEHIND.counter(Ids.of(name)), 1));
            } else {
                beginRevision(store, batch, old, Ids.of(start.name()), network);
            }
        }
        if (footing != null) {
            footing.store(batch);
        }
        if (old != null && !definition.neighbours().containsAll(old.neighbours())) {
            Depositor.distrustAll(batch);
        }
        if (!definition.equals(old)) {
            definition.store(batch);
        }
        batch.commit();
        if (batch.counter(NEXT_STAGE) != 0) {
            run(store, start.nonce());
        }
    }

    private static void beginRevision(Store store, Batch batch, Definition old, int self, Network next) {
        Stage stage = Rebuild.stage(batch);
        if (stage == Stage.READY) {
            clear(Space.SALVAGE, batch);
            Salvage.save(store, self);
        }
        Revision.noteSent(batch, Handover.save(batch, self, Lists.transform(old.neighbours(), Ids::of), next));
        // A recovery that the change has interrupted starts again.
        batch.setCounter(
                NEXT_STAGE,
                (stage == Stage.READY || stage == Stage.REVISING ? Stage.REVISING : Stage.GATHERING).code());
    }

    private static void run(Store store, long nonce) {
        Batch batch = new Batch(store);
        Stage next = Stage.of(batch.counter(NEXT_STAGE));
        for (Space space : Space.values()) {
            boolean isHandedOver =
                    next == Stage.REVISING && (space == Space.SALVAGE || Handover.SPACES.contains(space));
            if (!KEPT_SPACES.contains(space) && !isHandedOver) {
                clear(space, batch);
            }
        }
        Rebuild.begin(batch, next, nonce);
        Rows.startOver(batch, nonce);
        batch.setCounter(NEXT_STAGE, 0);
        batch.commit();
    }

    private static void clear(Space space, Batch batch) {
        List<byte[]> keys = new ArrayList<>();
        do {
            Encoder first = keys.isEmpty() ? space.key() : new Encoder().raw(keys.getLast());
            keys.clear();
            batch.scan(space.key(), first, (key, _) -> keys.add(key) && keys.size() < KEYS_PER_WRITE);
            keys.stream()
                    .filter(key ->
                            space != Space.COUNTER || !Decoder.ofKey(key).text().startsWith(KEPT))
                    .forEach(batch::delete);
            batch.commit();
        } while (keys.size() == KEYS_PER_WRITE);
    }
}
