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
 * The peers that rows were kept from. When a change rewrites the past of such a peer, only its disk knows what it had sent, until it has taken
 * that change. Nobody can promise that the disk lasts so long. So the change is made only once the operator has a copy of the rows.
 */
final class KeptSources {
    private KeptSources() {}

    /**
     * Gives the mappings whose kept rows the change bears on. Fails with a message for the user if there are any, unless they are to be copied
     * and each source answers that it is ready.
     */
    static List<Mapping> requireSafe(Path folder, DefinitionChange change, boolean keepsRows, boolean areCopied) {
        List<Mapping> threatened = rewritesThePast(change, keepsRows) ? reachedBy(change, keepsRows) : List.of();
        for (Mapping mapping : threatened) {
            if (!isReady(folder, change.before().peer(mapping.source()))) {
                throw new IllegalArgumentException(
                        ("nothing was changed, since this change could alter the rows that were kept of mapping %1$s, unless %2$s has its data."
                                        + " Start %2$s, and apply again once it is ready. A peer that will never return can be retired with --keep-rows first")
                                .formatted(mapping.name(), mapping.source()));
            } else if (!areCopied) {
                throw new IllegalArgumentException(
                        ("nothing was changed, since the rows that %3$s has kept of mapping %1$s could go or change if %2$s lost its disk before it has"
                                        + " taken this change. Add --copy-kept-rows FOLDER to save them first, or put that mapping back, so that they follow %2$s again")
                                .formatted(mapping.name(), mapping.source(), mapping.target()));
            }
        }
        return threatened;
    }

    private static List<Mapping> reachedBy(DefinitionChange change, boolean keepsRows) {
        Network next = change.after()
                .after(
                        change.before(),
                        Edition.newStampAfter(change.before().since().clock()),
                        keepsRows);
        Set<String> reach = change.reach();
        return Atlas.of(next).numbers.texts().stream()
                .map(List::getLast)
                .filter(text -> text.fate() == Fate.KEPT)
                .map(Version::mapping)
                .filter(mapping -> change.staying().containsAll(List.of(mapping.source(), mapping.target()))
                        && mapping.body().stream()
                                .anyMatch(atom -> reach.contains(
                                        mapping.source() + "." + atom.table().name())))
                .toList();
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
