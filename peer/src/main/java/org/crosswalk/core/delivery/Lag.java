package org.crosswalk.core.delivery;

import java.util.ArrayDeque;
import java.util.Deque;

/** What a neighbour that is there has yet to take, sent or not: the entries that waves wait for, and those that they have gone on without. */
final class Lag {
    /** The entries up to this one that were open together. */
    private record Overdue(long lastSeq, long weight) {}

    private final Deque<Entry> awaited = new ArrayDeque<>(0);
    private final Deque<Overdue> overdue = new ArrayDeque<>(0);
    private long overdueWeight;

    /** Of all open entries, and of those among them that own transactions have caused. */
    private long openWeight, ownWeight;

    /** The most that was open since the neighbour had last taken all. */
    private long peakWeight;

    /** When a client last submitted a transaction that cannot go to this neighbour. */
    long sparedMs = Long.MIN_VALUE;

    void count(Entry entry, boolean isOwn) {
        int more = entry.isOpen ? entry.weight : -entry.weight;
        openWeight += more;
        ownWeight += isOwn ? more : 0;
        if (entry.isOpen) {
            peakWeight = awaited.isEmpty() ? openWeight : Math.max(peakWeight, openWeight);
            awaited.add(entry);
        } else if (openWeight == 0) {
            awaited.clear();
        }
    }

    void taken(long upTo) {
        while (awaited.peek() instanceof Entry first && (first.seq <= upTo || !first.isOpen)) {
            awaited.remove();
        }
        while (overdue.peek() instanceof Overdue first && first.lastSeq <= upTo) {
            overdueWeight -= overdue.remove().weight;
        }
    }

    /** When the first awaited entry was queued, or {@code Long.MAX_VALUE}. */
    long sinceMs() {
        return awaited.peek() instanceof Entry first ? first.queuedMs : Long.MAX_VALUE;
    }

    /** The waves are about to go on without all entries up to this one. */
    void noteOverdue(long lastSeq) {
        overdue.add(new Overdue(lastSeq, openWeight));
        overdueWeight += openWeight;
    }

    long peakWeight() {
        return peakWeight;
    }

    /** Whether an own transaction waits for this neighbour, and so keeps back a later one that cannot go there. */
    boolean keepsOthersBack() {
        return ownWeight > 0 && sparedMs >= sinceMs();
    }

    long overdueWeight() {
        return overdueWeight;
    }
}
