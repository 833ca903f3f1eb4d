package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.crosswalk.exchange.Advert;
import org.crosswalk.exchange.Delivery;
import org.crosswalk.exchange.RowId;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Space;

/**
 * Carries messages and claims over a change of definition. They keep their places, so a transaction in flight stays whole and in
 * order. Only what the new definition has no room for is taken out.
 */
public final class Handover {
    private final Batch batch;
    private final Catalogue catalogue;
    private final String self;
    private final Set<Integer> neighbours = new HashSet<>();
    private final Map<Integer, Customs> customs = new HashMap<>();

    public Handover(Batch batch, Catalogue catalogue, String self) {
        this.batch = batch;
        this.catalogue = catalogue;
        this.self = self;
        catalogue.network().neighbours(self).forEach(name -> neighbours.add(Ids.of(name)));
    }

    /** Drops what is queued for former neighbours, and what the others would refuse, in a store that is not opened. */
    public void amendMessages() {
        Map<Integer, Outbox> former = new HashMap<>();
        Chunks.forEach(batch, Space.OUTBOX.key(), (key, bytes) -> {
            Decoder in = Decoder.ofKey(key);
            int neighbour = in.fixed32();
            long sequence = in.fixed64();
            if (!neighbours.contains(neighbour)) {
                former.computeIfAbsent(neighbour, _ -> new Outbox(batch, Ids.of(self), neighbour, 0))
                        .acknowledge(sequence, false);
            } else {
                batch.put(
                        Space.OUTBOX.key().fixed32(neighbour).fixed64(sequence),
                        amend(neighbour, Message.read(bytes)).toBytes());
            }
        });
        Launcher.amendQueued(
                batch,
                letter -> neighbours.contains(letter.neighbour())
                        ? amend(letter.neighbour(), letter.message())
                        : new Message(letter.message().wave(), List.of()));
    }

    /** For the claims that nobody could close or judge any more. */
    static List<Closing> closings(Board board, Catalogue catalogue, int self) {
        Set<Integer> connected = catalogue.connectedWith(catalogue.peer(self));
        Set<List<Integer>> links = new HashSet<>();
        catalogue.network().mappings().stream()
                .map(mapping -> List.of(Ids.of(mapping.source()), Ids.of(mapping.target())))
                .forEach(link -> links.addAll(List.of(link, link.reversed())));
        List<Closing> closings = new ArrayList<>();
        board.readAll(
                claim -> {
                    int origin = claim.carrier().origin();
                    if (!links.contains(List.of(claim.sender(), claim.addressee()))
                            || !connected.containsAll(List.of(origin, claim.sender()))
                            || !Customs.isKnown(claim, catalogue)) {
                        closings.add(new Closing(origin, claim.sender(), claim.addressee(), claim.sequence()));
                    }
                },
                _ -> {});
        return closings;
    }

    /** The neighbour may have been a leaf, for which no claims are published. */
    static void claims(Batch batch, int self, Link link, Consumer<Claim> publish) {
        batch.forEach(Space.OUTBOX.key().fixed32(link.id), (key, bytes) -> {
            long sequence = new Decoder(key, key.length - Long.BYTES).fixed64();
            Message message = Message.read(bytes);
            if (!link.isLeaf
                    && !link.outbox.unsettled.containsKey(sequence)
                    && !message.isBlank()
                    && !message.wave().carrier().isRepair()) {
                publish.accept(new Claim(self, link.id, sequence, message.wave().carrier(), Claim.partsOf(message)));
            }
        });
    }

    private Message amend(int neighbour, Message message) {
        Customs theirs = customs.computeIfAbsent(neighbour, _ -> new Customs(catalogue, catalogue.peer(neighbour)));
        List<Delivery> kept = new ArrayList<>();
        for (Delivery delivery : message.deliveries()) {
            RowId row = delivery.row();
            if (theirs.allows(Ids.of(self), row)) {
                List<Advert> adverts = delivery.adverts().stream()
                        .flatMap(advert -> spellings(advert)
                                .filter(spelling -> theirs.allows(Ids.of(self), row, spelling))
                                .limit(1))
                        .toList();
                kept.add(new Delivery(row, adverts, delivery.news()));
            }
        }
        return message.with(kept);
    }

    /** A mapping that is gone may only have been renamed. */
    private Stream<Advert> spellings(Advert advert) {
        return advert.route().isEmpty() || catalogue.hasMapping(advert.route().getLast())
                ? Stream.of(advert)
                : Stream.concat(
                        Stream.of(advert),
                        catalogue.network().mappings().stream()
                                .filter(mapping -> mapping.source().equals(self))
                                .map(mapping -> advert.cameBy(Ids.of(mapping))));
    }
}
