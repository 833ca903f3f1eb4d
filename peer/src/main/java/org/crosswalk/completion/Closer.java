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
    /** For each neighbour with open claims, the last of its messages that is claimed. */
    private final Map<Integer, Long> claimed = new HashMap<>();

    private List<Closing> underWay = List.of();
    private final Map<Link, Long> barrier = new HashMap<>();

    Closer(int self, Board board, Collection<Link> links) {
        this.self = self;
        this.board = board;
        this.links = links;
        board.read(0, this::note, _ -> {});
    }

    void note(Claim claim) {
        if (claim.addressee() == self) {
            claimed.merge(claim.sender(), claim.sequence(), Math::max);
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
            Long last = claimed.get(link.id);
            long closed = last == null ? Long.MAX_VALUE : board.closed(link.id, self);
            if (last == null || closed >= last) {
                claimed.remove(link.id);
            } else if (link.taken() > closed && !link.isRecovering) {
                underWay.add(new Closing(link.id, self, link.taken()));
            }
        }
        if (!underWay.isEmpty()) {
            links.forEach(link -> barrier.put(link, link.outbox.last()));
        }
    }
}
