package org.crosswalk.completion;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.BooleanSupplier;

/**
 * Closes the claims on messages for this peer: once it has taken them in, and what it had then sent for their origin is
 * settled. No closing waits for another origin's messages, or for later ones.
 */
final class Closer {
    private record Round(Closing closing, long lastDebt) {}

    private final int self;
    private final Board board;
    private final Debts debts;
    private final Collection<Link> links;

    /** For each neighbour and each origin, a message no later than the first with an open claim that no round covers. */
    private final Map<Integer, Map<Integer, Long>> claimed = new HashMap<>();

    /** By origin, the oldest first. */
    private final Map<Integer, Queue<Round>> underWay = new HashMap<>();

    Closer(int self, Board board, Debts debts, Collection<Link> links) {
        this.self = self;
        this.board = board;
        this.debts = debts;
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

    /** Tells whether the rounds that are now under way have all ended. */
    BooleanSupplier watch() {
        List<Round> now = underWay.values().stream().flatMap(Queue::stream).toList();
        return () -> underWay.values().stream().map(Queue::element).noneMatch(now::contains);
    }

    /** The closings that may be published now. */
    List<Closing> due() {
        if (!claimed.isEmpty()) {
            links.forEach(this::start);
            claimed.values().removeIf(Map::isEmpty);
        }
        List<Closing> due = new ArrayList<>(0);
        underWay.forEach((origin, rounds) -> {
            while (!rounds.isEmpty()
                    && debts.areSettled(origin, rounds.element().lastDebt())) {
                due.add(rounds.remove().closing());
            }
        });
        underWay.values().removeIf(Queue::isEmpty);
        return due;
    }

    private void start(Link link) {
        Map<Integer, Long> origins = claimed.get(link.id);
        if (origins != null && !link.isRecovering) {
            long taken = link.taken();
            origins.replaceAll((origin, first) -> {
                if (first > taken) {
                    return first;
                }
                underWay.computeIfAbsent(origin, _ -> new ArrayDeque<>())
                        .add(new Round(new Closing(origin, link.id, self, taken), debts.last()));
                return board.firstOpen(origin, link.id, self, taken);
            });
            origins.values().removeIf(first -> first == 0);
        }
    }
}
