package org.crosswalk.core.delivery;

import java.util.ArrayDeque;
import java.util.Deque;

/** What has been sent on a connection, and is not yet taken or not yet answered. */
final class Window {
    private record Untaken(Entry entry, int bytes) {}

    private final Deque<Untaken> untaken = new ArrayDeque<>();

    /** Those of them that a wave has waited for. */
    private final Deque<Entry> awaited = new ArrayDeque<>();

    private boolean hasBegun;
    private long sent;
    private int untakenBytes;
    private int unanswered;

    /** Whether there has been a connection since this peer started. */
    boolean hasBegun() {
        return hasBegun;
    }

    /** The last message that need not be sent. */
    long sent() {
        return sent;
    }

    /** All messages up to this number are taken. */
    long beforeUntaken() {
        return untaken.isEmpty() ? sent : untaken.getFirst().entry.seq - 1;
    }

    int untakenCount() {
        return untaken.size();
    }

    int untakenBytes() {
        return untakenBytes;
    }

    /** The weight of the messages that have had no answer. */
    int unanswered() {
        return unanswered;
    }

    void restartAfter(long taken) {
        hasBegun = true;
        sent = taken;
        untaken.clear();
        awaited.clear();
        untakenBytes = 0;
    }

    void skipTo(long seq) {
        sent = seq;
    }

    void add(Entry entry, int bytes) {
        sent = entry.seq;
        untaken.add(new Untaken(entry, bytes));
        if (entry.isOpen) {
            awaited.add(entry);
        }
        untakenBytes += bytes;
        unanswered += entry.weight;
        entry.isInWindow = true;
    }

    /** Returns whether the neighbour has taken more, or has nothing to take. */
    boolean taken(long upTo) {
        boolean isProgress = untaken.isEmpty();
        while (!untaken.isEmpty() && untaken.getFirst().entry.seq <= upTo) {
            untakenBytes -= untaken.removeFirst().bytes;
            isProgress = true;
        }
        while (!awaited.isEmpty() && awaited.getFirst().seq <= upTo) {
            awaited.removeFirst();
        }
        return isProgress;
    }

    void answered(Entry entry) {
        if (entry.isInWindow) {
            unanswered -= entry.weight;
            entry.isInWindow = false;
        }
    }

    /** After a hello, which stands for all answers so far. */
    void forgetAnswers(Iterable<Entry> entries) {
        entries.forEach(entry -> entry.isInWindow = false);
        unanswered = 0;
    }

    /** When the next message to be taken was queued, or {@code Long.MAX_VALUE}. */
    long untakenSinceMs() {
        return untaken.isEmpty() ? Long.MAX_VALUE : untaken.getFirst().entry.queuedMs;
    }

    /** The same of the first that a wave waits for, or {@code Long.MAX_VALUE}. */
    long oldestMs() {
        while (!awaited.isEmpty() && !awaited.getFirst().isOpen) {
            awaited.removeFirst();
        }
        return awaited.isEmpty() ? Long.MAX_VALUE : awaited.getFirst().queuedMs;
    }
}
