package org.crosswalk.host.process;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.program.Fate;
import org.crosswalk.core.program.Version;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Trust;

/**
 * The peers that rows were kept from. When a change rewrites the past of such a peer, only its disk knows what it had sent. So that change
 * must not come while the disk may be lost.
 */
final class KeptSources {
    private KeptSources() {}

    /** Fails with a message for the user unless each of those that the change concerns answers that it is ready. */
    static void requireReady(Path folder, DefinitionChange change, boolean keepsRows) {
        if (!rewritesThePast(change, keepsRows)) {
            return;
        }
        Network next = change.after()
                .after(
                        change.before(),
                        Edition.newStampAfter(change.before().since().clock()),
                        keepsRows);
        Set<String> reach = change.reach();
        for (List<Version> texts : Atlas.of(next).numbers.texts()) {
            Mapping mapping = texts.getLast().mapping();
            if (texts.getLast().fate() == Fate.KEPT
                    && change.staying().containsAll(List.of(mapping.source(), mapping.target()))
                    && mapping.body().stream()
                            .anyMatch(atom -> reach.contains(
                                    mapping.source() + "." + atom.table().name()))
                    && !isReady(folder, change.before().peer(mapping.source()))) {
                throw new IllegalArgumentException(
                        ("nothing was changed, since this change could alter the rows that were kept of mapping %1$s, unless %2$s has its data."
                                        + " Start %2$s, and apply again once it is ready. A peer that will never return can be retired with --keep-rows first")
                                .formatted(mapping.name(), mapping.source()));
            }
        }
    }

    private static boolean rewritesThePast(DefinitionChange change, boolean keepsRows) {
        return (!keepsRows && !Removals.of(change).isEmpty())
                || !change.replacedDefaults().isEmpty()
                || change.trust().stream()
                        .anyMatch(peer -> weighsOtherwise(
                                change.before().peer(peer),
                                change.after().peer(peer).trust(),
                                change.staying()));
    }

    private static boolean weighsOtherwise(Peer peer, Trust next, Set<String> origins) {
        Trust trust = peer.trust();
        return peer.tables().keySet().stream()
                .anyMatch(table -> origins.stream()
                        .anyMatch(origin -> trust.rank(table, origin) != next.rank(table, origin)
                                || trust.distrusts(table, origin) != next.distrusts(table, origin)));
    }

    private static boolean isReady(Path folder, Peer peer) {
        try {
            return PeerClient.reach(folder, peer).status().state().equals("ready");
        } catch (IOException _) {
            return false;
        }
    }
}
