package org.crosswalk.completion;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.SetMultimap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.crosswalk.exchange.Stamp;

/**
 * The transactions that have been put off, and are after an unsealed one, however indirectly. None of them can show before that is
 * sealed, so decisions leave them out until then. Behind an origin with a long queue they are thousands, and each of its seals is news.
 * Each waits for the latest such seal, so that it is woken once, and not at every one on the way.
 *
 * <p>The causes that their holds name can change meanwhile. So all are decided again now and then, the more seldom the more they are.
 */
final class SealWaits {
    private record Wait(Stamp seal, int cost) {}

    /** How many times as long as a rest of {@link Polling} they are left out. */
    private static final int RESTS = 16;

    /** So few that they would rest for less than this are simply decided again. */
    private static final long LEAST_REST_MS = 10;

    private final Board board;
    private final int costPerMs;
    private final Consumer<Stamp> ask;
    private final Map<Stamp, Wait> waits = new HashMap<>();
    private final SetMultimap<Stamp, Pending> bySeal = LinkedHashMultimap.create();
    private long cost;
    private long sinceMs;

    SealWaits(Board board, int costPerMs, Consumer<Stamp> ask) {
        this.board = board;
        this.costPerMs = costPerMs;
        this.ask = ask;
    }

    boolean has(Pending next) {
        return waits.containsKey(next.stamp);
    }

    /** When all are to be decided again, if a decision has left them out. */
    long dueAtMs() {
        return waits.isEmpty()
                ? Long.MAX_VALUE
                : sinceMs + Math.min(RESTS * cost / costPerMs, RESTS * Decision.PATIENCE_MS);
    }

    /** Of those that a decision has put off, adds the ones that are after an unsealed transaction. */
    void add(Collection<Pending> putOff, long nowMs) {
        if (waits.isEmpty()) {
            if (putOff.stream().mapToLong(Polling::costOf).sum() < LEAST_REST_MS * costPerMs) {
                return;
            }
            sinceMs = nowMs;
        }
        ListMultimap<Stamp, Pending> dependents = ArrayListMultimap.create();
        NavigableMap<Stamp, List<Pending>> nearest = new TreeMap<>();
        for (Pending next : putOff) {
            for (Stamp other : next.after) {
                Wait wait = waits.get(other);
                Stamp seal = wait == null ? other : wait.seal();
                if (board.isSealed(seal)) {
                    dependents.put(other, next);
                } else {
                    nearest.computeIfAbsent(seal, _ -> new ArrayList<>()).add(next);
                }
            }
        }
        nearest.descendingMap().forEach((seal, first) -> {
            for (Queue<Pending> open = new ArrayDeque<>(first); !open.isEmpty(); ) {
                Pending next = open.remove();
                if (!has(next)) {
                    put(next, seal);
                    open.addAll(dependents.get(next.stamp));
                }
            }
        });
    }

    void remove(Pending next) {
        Wait wait = waits.remove(next.stamp);
        if (wait != null) {
            cost -= wait.cost();
            bySeal.remove(wait.seal(), next);
        }
    }

    /** Takes out those whose seals have come, or all if that is due. */
    List<Pending> takeDue(long nowMs) {
        boolean areAllDue = nowMs >= dueAtMs();
        List<Pending> due = bySeal.keySet().stream()
                .filter(seal -> areAllDue || board.isSealed(seal))
                .flatMap(seal -> bySeal.get(seal).stream())
                .toList();
        due.forEach(this::remove);
        return due;
    }

    /** Makes all due with the next decision. */
    void end() {
        sinceMs = Long.MIN_VALUE;
    }

    private void put(Pending next, Stamp seal) {
        if (!bySeal.containsKey(seal)) {
            ask.accept(seal);
        }
        Wait wait = new Wait(seal, Polling.costOf(next));
        waits.put(next.stamp, wait);
        bySeal.put(seal, next);
        cost += wait.cost();
    }
}
