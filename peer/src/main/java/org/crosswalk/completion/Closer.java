package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Closes the claims on messages for this peer: once it has taken them in, and everything it had then sent is settled. */
final class Closer {
    private final int self;
    private final Board board;
    private final Collection<Link> links;

    /** For each neighbour and each origin, a message no later than the first with an open claim. */
    private final Map<Integer, Map<Integer, Long>> claimed = new HashMap<>();

    private List<Closing> underWay = List.of();
    private final Map<Link, Long> barrier = new HashMap<>();

    Closer(int self, Board board, Collection<Link> links) {
        this.self = self;
        this.board = board;
        this.links = links;
        board.readAll(this::note, _ -> {});
    }

    void note(Claim claim) {
        if (claim.addressee() == self) {
            claimed.computeIfAbsent(claim.sender(), _ -> new HashMap<>())
                    .merge(claim.carrier().origin(), claim.sequence(), Math::min);
        }
    }

    boolean isBusy() {
        return !underWay.isEmpty();
    }

    /** The closings that may be published now. Call it again after publishing them, since more may be due. */
    List<Closing> due() {
        if (underWay.isEmpty() && !claimed.isEmpty()) {
            start();
        }
        barrier.entrySet().removeIf(last -> last.getKey().outbox.unsettled.floorKey(last.getValue()) == null);
        List<Closing> done = barrier.isEmpty() ? underWay : List.of();
        underWay = barrier.isEmpty() ? List.of() : underWay;
        return done;
    }

    private void start() {
        underWay = new ArrayList<>();
        for (Link link : links) {
            Map<Integer, Long> origins = claimed.get(link.id);
            if (origins != null && !link.isRecovering) {
                long taken = link.taken();
                origins.replaceAll((origin, first) -> first > taken ? first : board.firstOpen(origin, link.id, self));
                origins.values().removeIf(first -> first == 0);
                origins.forEach((origin, first) -> {
                    if (first <= taken) {
                        underWay.add(new Closing(origin, link.id, self, taken));
                    }
                });
            }
        }
        claimed.values().removeIf(Map::isEmpty);
        if (!underWay.isEmpty()) {
            links.forEach(link -> barrier.put(link, link.outbox.last()));
        }
    }
}
