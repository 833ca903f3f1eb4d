package org.crosswalk.core.engine;

import com.google.common.collect.Sets;
import java.util.List;
import java.util.Set;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.deposits.OwnLog;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * What a disk remembers of the last edition that it was opened with.
 *
 * @param fingerprint of its meaning, and of the numbers that the editions up to it have given out
 * @param indexes for each kind of item, what its numbered indexes are by
 */
record TakenEdition(Tau stamp, long fingerprint, List<List<String>> indexes) {
    static TakenEdition of(Plan plan) {
        return new TakenEdition(
                plan.network.since(),
                plan.atlas.numbers.fingerprint(),
                plan.rels.stream().map(Rel::indexes).toList());
    }

    /** Null for a disk that has taken none. */
    static @Nullable TakenEdition read(Batch batch) {
        if (!(batch.get(Space.DEFINITION.key()) instanceof byte[] record)) {
            return null;
        }
        Decoder in = new Decoder(record);
        return new TakenEdition(in.tau(), in.fixed64(), in.list(() -> in.list(in::text)));
    }

    void write(Batch batch) {
        Encoder out = new Encoder().tau(stamp).fixed64(fingerprint);
        batch.put(Space.DEFINITION.key(), out.list(indexes, names -> out.list(names, out::text)));
    }

    /** The program with which a disk is opened. It fails if that disk's log would be misread. */
    static Plan planFor(Network network, Identity identity, Batch batch) {
        TakenEdition taken = read(batch);
        if (taken != null) {
            var _ = taken.among(network);
        }
        return new Plan(
                network,
                identity.name(),
                identity.networkKey(),
                identity.peerKey(),
                taken == null ? List.of() : taken.indexes);
    }

    /** Whether a peer has been retired and put back since its disk was last opened. Its neighbours may then have forgotten all of it. */
    static boolean wasRetired(Network network, String peer, Batch batch) {
        return read(batch) instanceof TakenEdition taken
                && network.editions().stream()
                        .anyMatch(edition -> edition.since().isAfter(taken.stamp)
                                && !edition.peers().containsKey(peer));
    }

    /** The neighbours that the disk's last recovery did not know, since they came by earlier editions which it takes only now. */
    static Set<String> missedByRecovery(Plan plan, Batch batch, Meta meta) {
        Tau recovery = OwnLog.lastRepair(batch);
        if (meta.isRecovering
                || !(read(batch) instanceof TakenEdition taken)
                || taken.stamp.isAtLeast(Tau.min(recovery, plan.network.since()))) {
            return Set.of();
        }
        String peer = plan.peers.get(plan.self);
        Network had = taken.among(plan.network);
        Network due = plan.network.editions().stream()
                .filter(edition -> edition.since().isBefore(recovery))
                .reduce(had, (_, later) -> later);
        return Sets.difference(
                Atlas.of(due).numbers.linksOf(peer).keySet(),
                Atlas.of(had).numbers.linksOf(peer).keySet());
    }

    /** This edition, which the network must have had. */
    Network among(Network network) {
        return network.editions().stream()
                .filter(edition -> edition.since().equals(stamp)
                        && Atlas.of(edition).numbers.fingerprint() == fingerprint)
                .findFirst()
                .orElseThrow(
                        () -> new IllegalArgumentException(
                                "this peer's data was written under a definition that its network folder has not had."
                                        + " Copy .applied from a folder of this network that is up to date, or if that is lost take back the folder's edits"));
    }
}
