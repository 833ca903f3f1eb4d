package org.crosswalk.completion;

import com.google.common.collect.TreeMultimap;
import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The messages from one neighbour. They count as taken only in their order, but exchange gets the express ones first, and goes
 * on with later ones while one takes several turns. Nothing overtakes a repair, or a message of its own origin: an exam that
 * got ahead of the course which was sent before it would go on under the course's transaction.
 */
final class Inbox {
    record Inbound(long sequence, boolean isExpress, Message message, Escort.@Nullable Errand errand) {
        int origin() {
            return message.wave().carrier().origin();
        }
    }

    private final Queue<Inbound> inOrder = new ArrayDeque<>();
    private final Queue<Inbound> express = new ArrayDeque<>();
    /** The numbers of the messages that exchange is at, and of those that it has had ahead of their turn. */
    private final Set<Long> begun = new HashSet<>();

    private final Set<Long> ended = new HashSet<>();

    /** For each origin, the numbers of the messages that exchange has yet to finish. */
    private final TreeMultimap<Integer, Long> unfinished = TreeMultimap.create();

    void add(Inbound inbound) {
        if (!inbound.message().isBlank() && !ended.contains(inbound.sequence())) {
            unfinished.put(inbound.origin(), inbound.sequence());
        }
        (inbound.isExpress() ? express : inOrder).add(inbound);
    }

    /** They come again in their turn. */
    void dropExpress() {
        express.clear();
    }

    boolean isEmpty() {
        return size() == 0;
    }

    int size() {
        return inOrder.size() + express.size();
    }

    /** The message to deal with now, or null if all must wait. It stays until it is {@linkplain #pass passed}. */
    @Nullable
    Inbound next() {
        Inbound first = express.isEmpty()
                ? inOrder.peek()
                : express.stream().filter(this::isNextOfOrigin).findFirst().orElse(inOrder.peek());
        if (first == null
                || first.isExpress()
                || begun.isEmpty()
                || !(isRepair(first) || begun.contains(first.sequence()))) {
            return first;
        }
        return inOrder.stream()
                .takeWhile(inbound -> !isRepair(inbound))
                .filter(inbound -> inbound.sequence() > first.sequence()
                        && !inbound.message().isBlank())
                .filter(inbound -> !begun.contains(inbound.sequence()) && !ended.contains(inbound.sequence()))
                .filter(this::isNextOfOrigin)
                .findFirst()
                .orElse(null);
    }

    /** Returns false if exchange has been given that message before. */
    boolean begin(Inbound inbound) {
        return !ended.contains(inbound.sequence()) && begun.add(inbound.sequence());
    }

    void end(Inbound inbound) {
        begun.remove(inbound.sequence());
        ended.add(inbound.sequence());
        unfinished.remove(inbound.origin(), inbound.sequence());
    }

    @SuppressWarnings("ReferenceEquality")
    boolean isFirst(Inbound inbound) {
        return inOrder.peek() == inbound;
    }

    /** Moves on from a message that has been dealt with for now, and returns whether it is thereby taken in its turn. */
    boolean pass(Inbound inbound) {
        if (inbound.isExpress()) {
            express.removeIf(other -> other.sequence() == inbound.sequence());
            if (!begun.contains(inbound.sequence())) {
                unfinished.remove(inbound.origin(), inbound.sequence());
            }
        }
        boolean isTaken = isFirst(inbound) && !begun.contains(inbound.sequence());
        if (isTaken) {
            inOrder.remove();
            ended.remove(inbound.sequence());
            unfinished.get(inbound.origin()).headSet(inbound.sequence(), true).clear();
        }
        return isTaken;
    }

    private boolean isNextOfOrigin(Inbound inbound) {
        return unfinished.get(inbound.origin()).lower(inbound.sequence()) == null;
    }

    private static boolean isRepair(Inbound inbound) {
        return inbound.message().wave().carrier().isRepair();
    }
}
