package org.crosswalk.recovery;

import java.util.Set;
import org.crosswalk.completion.Completion;
import org.crosswalk.exchange.Lives;
import org.crosswalk.log.Log;
import org.crosswalk.network.FirstDefaults;
import org.crosswalk.network.Network;
import org.crosswalk.network.Peer;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;
import org.crosswalk.store.Store;
import org.crosswalk.upgrade.Upgrade;

/**
 * Makes a peer start over: it keeps its log, its clients' ids and its neighbours' deposits, and drops all that follows from
 * logs. A crash at any point only makes the next start do it again.
 */
public final class Reset {
    /** The names of the counters that survive start with this. */
    public static final String KEPT = Log.KEPT;

    /** Names the sequence of step numbers. The engine begins a new one if it finds none. */
    public static final String STEP_SERIES = "step series";

    private static final String IS_UNDER_WAY = KEPT + "resetting";

    /** A reset clears it. */
    private static final String RESTORED = "restored";

    private static final Set<Space> KEPT_SPACES = Set.of(
            Space.LOG,
            Space.REQUEST,
            Space.REPEAT,
            Space.LOG_END,
            Space.ID_BLOCK,
            Space.DEPOSIT,
            Space.ROUTE,
            Space.OWED_DEPOSIT,
            Space.DEFINITION,
            Space.SIGHTING);

    private Reset() {}

    /**
     * Makes a store that has come from a backup start over when it meets its first neighbour. That one may not know of a
     * later state, and bring half of a transaction whose other half went to the lost disk.
     */
    public static void markRestored(Store store) {
        Batch batch = new Batch(store);
        batch.setCounter(RESTORED, 1);
        batch.setCounter(LostCuts.BACKED_UP, Math.max(1, Log.lastIn(batch)));
        // The lost state has given the next numbers of this series to other steps.
        batch.setCounter(STEP_SERIES, 0);
        batch.commit();
        store.sync();
    }

    public static boolean isRestored(Batch batch) {
        return batch.counter(RESTORED) != 0;
    }

    /** Reads, and fails as {@link #prepare} would for a store that needs an {@link Upgrade}. */
    public static void requireReadable(Store store, Peer peer, FirstDefaults defaults) {
        Batch batch = new Batch(store);
        Definition old = Definition.stored(batch);
        if (old != null) {
            old.requireReadableBy(peer, defaults);
        }
        Upgrade.requireReadable(batch, peer.name());
    }

    /** Makes the next opening start over, even if that comes after a crash. */
    static void owe(Batch batch) {
        batch.setCounter(IS_UNDER_WAY, 1);
    }

    /**
     * Readies a store for opening. Nothing that was opened on it before may be used afterwards.
     *
     * @param isOldCopy whether a neighbour has shown that it is one
     * @throws IllegalArgumentException if the network has changed in a way that the log cannot follow
     */
    public static void prepare(Store store, Catalogue catalogue, Recovery.Start start, boolean isOldCopy) {
        Network network = catalogue.network();
        Batch batch = new Batch(store);
        Definition definition = Definition.of(network, start.name());
        Definition old = Definition.stored(batch);
        boolean isRevised = old != null && old.fingerprint() != definition.fingerprint();
        if (old != null && isRevised) {
            old.requireReadableBy(network.peer(start.name()), catalogue.firstDefaults());
            GivenDefaults.note(batch, old, network.peer(start.name()), catalogue.firstDefaults());
        }
        if (old != null && GivenDefaults.noteFolders(batch, start.name(), catalogue.firstDefaults())) {
            OwnRevision.oweDefaults(batch);
        }
        catalogue.prefer(GivenDefaults.stored(batch));
        Definition.recall(batch, catalogue);
        boolean lacksItsLog = Upgrade.prepare(batch, catalogue, start.name(), RESTORED);
        // A recovery makes all rows by one definition, so it begins again with another.
        if (isOldCopy
                || lacksItsLog
                || (start.hasRunBefore() && Lineage.isBlank(batch))
                || (isRevised && Rebuild.stage(batch) != Stage.READY)) {
            owe(batch);
        }
        if (old == null || isRevised) {
            Definition.remember(batch, network);
        }
        if (isRevised) {
            definition
                    .neighbours()
                    .forEach(name -> batch.setCounter(Neighbour.Fact.IS_BEHIND.counter(Ids.of(name)), 1));
        }
        if (old != null && !definition.neighbours().containsAll(old.neighbours())) {
            Depositor.distrustAll(batch);
        }
        if (!definition.equals(old)) {
            definition.store(batch);
        }
        batch.commit();
        if (batch.counter(IS_UNDER_WAY) != 0) {
            run(store, start.nonce());
        }
    }

    private static void run(Store store, long nonce) {
        Batch batch = new Batch(store);
        Lineage.outlive(batch, Math.max(batch.counter(Completion.LAST_NUMBER), Lives.lastVersion(batch)));
        for (Space space : Space.values()) {
            if (!KEPT_SPACES.contains(space)) {
                Chunks.forEach(batch, space.key(), (key, _) -> {
                    if (space != Space.COUNTER || !Decoder.ofKey(key).text().startsWith(KEPT)) {
                        batch.delete(key);
                    }
                });
            }
        }
        Rebuild.begin(batch, nonce);
        batch.setCounter(IS_UNDER_WAY, 0);
        batch.commit();
    }
}
