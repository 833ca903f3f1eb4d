package org.crosswalk.core.delivery;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;

/**
 * Has every debt to a neighbour answered again on a new connection, since answers may have been lost with the last. After a long outage
 * further on they are too many for one turn. The latest go first, as a wave may still be waiting for them.
 */
final class Repetitions {
    private static final int MOST_IN_A_TURN = 50;
    private static final int LATEST = 2_000;

    /** The debts from {@code next} and before {@code end} are still to be answered, and then those before {@code thenBefore}. */
    private record Cursor(long next, long end, long thenBefore) {}

    private final Trees trees;
    private final Consumer<Debt> answer;
    private final Map<Link, Cursor> cursors = new LinkedHashMap<>();

    Repetitions(Trees trees, Consumer<Debt> answer) {
        this.trees = trees;
        this.answer = answer;
    }

    void begin(Link link) {
        link.debts.values().forEach(answer);
        long first = Math.max(0, link.taken - LATEST);
        cursors.put(link, new Cursor(first, link.taken + 1, first));
    }

    boolean isDue() {
        return !cursors.isEmpty() && cursors.keySet().stream().anyMatch(Repetitions::hasRoom);
    }

    private static boolean hasRoom(Link link) {
        return link.isGreeted && link.room() > 0;
    }

    void advance() {
        if (isDue()) {
            List.copyOf(cursors.keySet()).stream().filter(Repetitions::hasRoom).forEach(this::advance);
        }
    }

    private void advance(Link link) {
        Cursor cursor = Objects.requireNonNull(cursors.remove(link));
        List<Long> seqs = new ArrayList<>();
        trees.scanPutAway(link, cursor.next, seq -> seq < cursor.end && seqs.add(seq) && seqs.size() < MOST_IN_A_TURN);
        seqs.forEach(seq -> answer.accept(trees.debt(link, seq)));
        if (seqs.size() == MOST_IN_A_TURN) {
            cursors.put(link, new Cursor(seqs.getLast() + 1, cursor.end, cursor.thenBefore));
        } else if (cursor.thenBefore > 0) {
            cursors.put(link, new Cursor(0, cursor.thenBefore, 0));
        }
    }
}
