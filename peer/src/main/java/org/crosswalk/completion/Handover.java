package org.crosswalk.completion;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.network.Network;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * Carries over a change of definition which transactions are incomplete. Messages are dropped then, since they would be
 * misread. Claims take their place, and are closed once the link has been sent everything again.
 */
public final class Handover {
    /** What a change of definition leaves in the store. */
    public static final Set<Space> SPACES = Set.of(Space.HANDOVER, Space.FOLLOWED, Space.SEAL, Space.WAITING);

    private Handover() {}

    /** Saves the open claims and one for each message, in a store that is not opened. Returns the last message's number. */
    public static long save(Batch batch, int self, List<Integer> neighbours, Network next) {
        Consumer<Claim> save = claim -> batch.put(claim.writeId(Space.HANDOVER.key()), claim.write(new Encoder()));
        new Board(batch).readAll(save, _ -> {});
        long last = 0;
        for (int neighbour : neighbours) {
            Outbox outbox = new Outbox(batch, self, neighbour, 0);
            outbox.unsettled.values().forEach(message -> save.accept(message.claim()));
            last = Math.max(last, outbox.last());
        }
        long[] sequence = {last};
        Launcher.forEachQueued(
                batch,
                letter -> save.accept(new Claim(
                                self,
                                letter.neighbour(),
                                ++sequence[0],
                                letter.message().wave().carrier(),
                                Claim.partsOf(letter.message()))
                        .coarse()));
        Set<Integer> peers = new HashSet<>();
        next.peers().keySet().forEach(peer -> peers.add(Ids.of(peer)));
        for (Space space : List.of(Space.SEAL, Space.WAITING)) {
            batch.forEach(space.key(), (key, _) -> {
                if (!peers.contains(Decoder.ofKey(key).fixed32())) {
                    batch.delete(key);
                }
            });
        }
        return sequence[0];
    }

    /** Hands out the saved claims that the new definition lets somebody close. */
    static void restore(Batch batch, Catalogue catalogue, Consumer<Claim> publish) {
        Set<List<Integer>> links = new HashSet<>();
        catalogue.network().mappings().stream()
                .map(mapping -> List.of(Ids.of(mapping.source()), Ids.of(mapping.target())))
                .forEach(link -> links.addAll(List.of(link, link.reversed())));
        Set<Integer> known = new HashSet<>();
        catalogue.network().peers().keySet().forEach(peer -> known.add(Ids.of(peer)));
        catalogue.relations().forEach(table -> known.add(table.id()));
        batch.forEach(Space.HANDOVER.key(), (key, value) -> {
            Claim claim = Claim.read(new Decoder(value));
            if (claim.carrier().clock() != 0
                    && links.contains(List.of(claim.sender(), claim.addressee()))
                    && known.contains(claim.carrier().origin())
                    && claim.parts().stream().allMatch(part -> known.contains(part.table()))) {
                publish.accept(claim);
            }
            batch.delete(key);
        });
    }
}
