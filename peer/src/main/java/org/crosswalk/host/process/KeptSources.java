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
import org.crosswalk.model.api.Status;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Trust;
import org.jspecify.annotations.Nullable;

/**
 * The peers that rows were kept from. When a change rewrites the past of such a peer, only its disk knows what it had sent, until it has taken
 * that change. Nobody can promise that the disk lasts so long. So the change is made only once the operator has a copy of the rows.
 */
final class KeptSources {
    private KeptSources() {}

    /**
     * Gives the mappings whose kept rows the change bears on. Fails with a message for the user if there are any, unless they are to be copied
     * and each source answers that it is ready, and has ended its mapping.
     */
    static List<Mapping> requireSafe(Path folder, DefinitionChange change, boolean keepsRows, boolean areCopied) {
        boolean needsCopy = rewritesThePast(change, keepsRows);
        // A new type or rule seldom alters a row. It needs a source that can keep them, and no copy.
        List<Version> threatened =
                needsCopy || change.widensAType() || !change.rechecks().isEmpty()
                        ? reachedBy(change, keepsRows)
                        : List.of();
        for (Version text : threatened) {
            Mapping mapping = text.mapping();
            Status source = statusOf(folder, change.before().peer(mapping.source()));
            if (source == null || !source.state().equals("ready")) {
                throw new IllegalArgumentException(
                        ("nothing was changed, since this change could alter the rows that were kept of mapping %1$s, unless %2$s has its data."
                                        + " Start %2$s, and apply again once it is ready. A peer that will never return can be retired with --keep-rows first")
                                .formatted(mapping.name(), mapping.source()));
            } else if (text.until().isAtMost(change.before().since())
                    && Clocks.clockOf(source.definition()) < text.until().clock()) {
                throw new IllegalArgumentException(
                        ("nothing was changed, since %2$s still runs mapping %1$s, and would pass this change on to the rows that were kept of it."
                                        + " Take this edit back, copy mappings/ and peers/ into the bundle of %2$s, run 'crosswalk apply' there, and then make this change again")
                                .formatted(mapping.name(), mapping.source()));
            } else if (needsCopy && !areCopied) {
                throw new IllegalArgumentException(
                        ("nothing was changed, since the rows that %3$s has kept of mapping %1$s could go or change if %2$s lost its disk before it has"
                                        + " taken this change. Add --copy-kept-rows FOLDER to save them first, or put that mapping back, so that they follow %2$s again")
                                .formatted(mapping.name(), mapping.source(), mapping.target()));
            }
        }
        return threatened.stream().map(Version::mapping).toList();
    }

    private static List<Version> reachedBy(DefinitionChange change, boolean keepsRows) {
        Network next = change.after()
                .after(
                        change.before(),
                        Edition.newStampAfter(change.before().since().clock()),
                        keepsRows);
        Set<String> reach = change.reach();
        return Atlas.of(next).numbers.texts().stream()
                .map(List::getLast)
                .filter(text -> text.fate() == Fate.KEPT)
                .filter(text -> change.staying()
                        .containsAll(
                                List.of(text.mapping().source(), text.mapping().target())))
                .filter(text -> text.mapping().body().stream()
                        .anyMatch(atom -> reach.contains(
                                text.mapping().source() + "." + atom.table().name())))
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

    private static @Nullable Status statusOf(Path folder, Peer peer) {
        try {
            return PeerClient.reach(folder, peer).status();
        } catch (IOException _) {
            return null;
        }
    }
}
