package org.crosswalk.core.program;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.model.network.EditionLine;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Trust;
import org.crosswalk.model.value.Tau;

/**
 * The origins that any peer's trust has ever named.
 *
 * @param heededByAll those whose deletes somebody accepts, each with the edition since which
 * @param heededByPair by peer. What a laptop and its campus accept of each other is nobody else's concern
 */
record NamedOrigins(
        BitSet ranked, BitSet distrusted, Map<Integer, Tau> heededByAll, List<Map<Integer, Tau>> heededByPair) {
    static NamedOrigins of(List<EditionLine.Change> editions, Numbers numbers) {
        NamedOrigins named = new NamedOrigins(
                new BitSet(),
                new BitSet(),
                new HashMap<>(),
                numbers.peers().stream()
                        .<Map<Integer, Tau>>map(_ -> new HashMap<>())
                        .toList());
        for (EditionLine.Change edition : editions) {
            for (Peer peer : edition.comingPeers()) {
                Stream.concat(Stream.of(peer.trust().general()), peer.trust().tables().values().stream())
                        .forEach(rules -> named.note(numbers, peer.name(), rules, edition.stamp()));
            }
        }
        return named;
    }

    private void note(Numbers numbers, String peer, Trust.Rules rules, Tau stamp) {
        numbers.known(rules.rank().keySet().stream()).forEach(ranked::set);
        numbers.known(rules.distrust().stream()).forEach(distrusted::set);
        numbers.known(rules.acceptDeletes().stream()).forEach(origin -> {
            String name = numbers.name(origin);
            if (numbers.isLaptopOf(name, peer) || numbers.isLaptopOf(peer, name)) {
                heededByPair.get(origin).putIfAbsent(origin, stamp);
                heededByPair.get(numbers.peer(peer)).putIfAbsent(origin, stamp);
            } else {
                heededByAll.putIfAbsent(origin, stamp);
            }
        });
    }
}
