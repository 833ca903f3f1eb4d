package org.crosswalk.core.program;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Sets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.model.network.EditionLine;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Trust;
import org.crosswalk.model.value.Tau;

/** Tells the editions that only add laptops, as {@code crosswalk laptop} does. No peer but their campuses needs those. */
final class AddedLaptops {
    private AddedLaptops() {}

    /** The stamp of the last edition that does more. */
    static Tau lastEditionForAll(List<EditionLine.Change> editions, Numbers numbers) {
        Tau last = Tau.NONE;
        Set<String> known = new HashSet<>();
        for (EditionLine.Change edition : editions) {
            Set<String> laptops = edition.comingPeers().stream()
                    .map(Peer::name)
                    .filter(name -> !known.contains(name) && numbers.isLaptop(name))
                    .collect(Collectors.toSet());
            edition.comingPeers().forEach(peer -> known.add(peer.name()));
            last = addsOnly(laptops, edition, numbers) ? last : edition.stamp();
        }
        return last;
    }

    private static boolean addsOnly(Set<String> laptops, EditionLine.Change edition, Numbers numbers) {
        Map<Boolean, List<Peer>> byWhetherNew = edition.comingPeers().stream()
                .map(peer -> withoutDeletesOfPairs(peer, laptops, numbers))
                .collect(Collectors.partitioningBy(peer -> laptops.contains(peer.name())));
        return edition.goingMappings().isEmpty()
                && edition.comingMappings().stream()
                        .allMatch(mapping -> laptops.contains(mapping.source()) || laptops.contains(mapping.target()))
                && edition.goingPeers().equals(byWhetherNew.get(false))
                && requireNonNull(byWhetherNew.get(true)).stream()
                        .map(Peer::trust)
                        .allMatch(trust -> trust.general().equals(Trust.Rules.NONE)
                                && trust.tables().isEmpty());
    }

    /** A new laptop and its campus may accept each other's. */
    private static Peer withoutDeletesOfPairs(Peer peer, Set<String> laptops, Numbers numbers) {
        Trust trust = peer.trust();
        Set<String> others = Sets.filter(
                trust.general().acceptDeletes(),
                other -> !(laptops.contains(other) && numbers.isLaptopOf(other, peer.name()))
                        && !(laptops.contains(peer.name()) && numbers.isLaptopOf(peer.name(), other)));
        Trust.Rules general =
                new Trust.Rules(trust.general().rank(), trust.general().distrust(), others);
        return new Peer(
                peer.name(),
                peer.api(),
                peer.link(),
                peer.tables(),
                new Trust(general, trust.tables(), trust.strictOrder(), trust.may()));
    }
}
