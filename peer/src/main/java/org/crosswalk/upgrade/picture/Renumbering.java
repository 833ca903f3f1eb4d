package org.crosswalk.upgrade.picture;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Suppliers;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.deposits.OldDeposits;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Numbers;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Chunks;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.core.store.Store;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;

/**
 * Lets a picture's store take another first edition. Peers and tables are numbered by that, and an upgrade takes whatever definition the
 * folder has for it. A peer that had missed a change can talk to nobody until it is given the network's, and so is still on its picture.
 */
public final class Renumbering {
    private static final long UNDER_WAY = 0;

    private Renumbering() {}

    static void note(Plan plan, Batch batch) {
        note(fingerprint(plan.network), plan.peers, batch);
    }

    private static void note(long fingerprint, List<String> peers, Batch batch) {
        Encoder out = new Encoder().fixed64(fingerprint);
        batch.put(PictureSpace.NUMBERS.key(), out.list(peers, out::text));
    }

    private static long fingerprint(Network network) {
        return Atlas.of(network.editions().getFirst()).numbers.fingerprint();
    }

    /**
     * A crash only makes the next opening do it again.
     *
     * @param writeLog writes the log anew, from what names peers and tables as clients do
     */
    public static void follow(Network network, Identity identity, Store store, BiConsumer<Plan, Batch> writeLog) {
        Batch batch = new Batch(store);
        if (requireNonNull(PictureState.read(batch)).stage != PictureState.Stage.REPAIRING) {
            return;
        }
        Decoder noted = new Decoder(requireNonNull(batch.get(PictureSpace.NUMBERS.key())));
        if (noted.fixed64() != fingerprint(network)) {
            List<String> peers = noted.list(noted::text);
            note(UNDER_WAY, peers, batch);
            setDepositsAside(peers, batch);
            List.of(Space.LOG, Space.REQUEST, Space.DEFINITION).forEach(space -> Chunks.clear(batch, space.key()));
            Plan plan = new Plan(network, identity.name(), identity.networkKey(), identity.peerKey());
            writeLog.accept(plan, batch);
            note(plan, batch);
        }
        putDepositsBack(network, batch);
    }

    private static void setDepositsAside(List<String> peers, Batch batch) {
        Chunks.forEach(batch, Space.DEPOSIT.key(), (key, encrypted) -> {
            Decoder in = Decoder.ofKey(key);
            batch.put(
                    PictureSpace.DEPOSIT
                            .key()
                            .text(peers.get(in.integer()))
                            .number(in.tau().clock()),
                    encrypted);
            batch.delete(key);
        });
    }

    private static void putDepositsBack(Network network, Batch batch) {
        Supplier<Numbers> numbers = Suppliers.memoize(() -> Atlas.of(network).numbers);
        Chunks.forEach(batch, PictureSpace.DEPOSIT.key(), (key, encrypted) -> {
            Decoder in = new Decoder(key, PictureSpace.DEPOSIT.key().size());
            int origin = numbers.get().peer(in.text());
            if (origin >= 0) {
                OldDeposits.keepFor(Tau.stamp(in.number(), origin), encrypted, batch);
                batch.delete(key);
            }
        });
    }
}
