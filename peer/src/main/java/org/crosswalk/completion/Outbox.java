package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * The messages for one neighbour. Each stays in the store until it is acknowledged. It is <em>settled</em> once it is
 * acknowledged or claimed, and only the unsettled are in memory, so a long absence costs none.
 */
final class Outbox {
    record Unsettled(Message.Wave wave, Claim claim, long queuedAtMs) {}

    private record InFlight(long sequence, int bytes) {}

    private final Batch batch;
    private final int windowBytes;
    private final int self;
    private final int neighbour;
    private final String lastCounter;
    private final String claimedCounter;
    private final String sizeCounter;
    final NavigableMap<Long, Unsettled> unsettled = new TreeMap<>();
    private final Queue<InFlight> inFlight = new ArrayDeque<>();
    private int inFlightBytes;
    private long first;
    private long sent;
    private long taken;

    Outbox(Batch batch, int self, int neighbour, int windowBytes) {
        this.windowBytes = windowBytes;
        this.batch = batch;
        this.self = self;
        this.neighbour = neighbour;
        lastCounter = lastCounter(neighbour);
        claimedCounter = "outbox claimed " + neighbour;
        sizeCounter = "outbox size " + neighbour;
        batch.scan(prefix(), key(batch.counter(claimedCounter) + 1), (key, bytes) -> {
            Message message = Message.read(bytes);
            note(sequence(key), message, 0);
            return true;
        });
    }

    static String lastCounter(int neighbour) {
        return "outbox last " + neighbour;
    }

    long last() {
        return batch.counter(lastCounter);
    }

    long size() {
        return batch.counter(sizeCounter);
    }

    long unsent() {
        return Math.min(size(), last() - sent);
    }

    Unsettled add(Message message, byte[] bytes, long nowMs) {
        long sequence = batch.count(lastCounter, 1);
        batch.count(sizeCounter, 1);
        batch.put(key(sequence), bytes);
        return note(sequence, message, nowMs);
    }

    /** Returns the message if that settles it. */
    @Nullable
    Unsettled acknowledge(long sequence) {
        Unsettled message = unsettled.remove(sequence);
        if (message != null || batch.get(key(sequence)) != null) {
            batch.delete(key(sequence));
            batch.count(sizeCounter, -1);
        }
        return message;
    }

    Message message(long sequence) {
        return Message.read(requireNonNull(batch.get(key(sequence))));
    }

    /** The first message that is not acknowledged, or the one after the last. */
    long first() {
        first = next(first);
        return first;
    }

    void skipTo(long sequence) {
        batch.setCounter(lastCounter, Math.max(last(), sequence));
    }

    /** Settles the messages without an acknowledgement, perhaps but for those of repairs, and returns them. */
    List<Unsettled> claimAll(boolean withRepairs) {
        List<Unsettled> claimed = unsettled.values().stream()
                .filter(message -> withRepairs || !message.wave().carrier().isRepair())
                .toList();
        for (Unsettled message : claimed) {
            unsettled.remove(message.claim().sequence());
            batch.setCounter(
                    claimedCounter,
                    Math.max(batch.counter(claimedCounter), message.claim().sequence()));
        }
        return claimed;
    }

    /** A new connection starts again from the first message that is not acknowledged. */
    void rewind() {
        inFlight.clear();
        inFlightBytes = 0;
        sent = first() - 1;
        taken = sent;
    }

    void noteTaken(long sequence) {
        while (!inFlight.isEmpty() && inFlight.element().sequence() <= sequence) {
            inFlightBytes -= inFlight.remove().bytes();
        }

        taken = inFlight.isEmpty() ? sent : Math.max(taken, sequence);
    }

    /** When the first unsettled message was queued. */
    long oldestMs() {
        return queuedAtMs(unsettled.firstEntry());
    }

    /** The same among those that the neighbour has not taken in. */
    long oldestUntakenMs() {
        return queuedAtMs(unsettled.higherEntry(taken));
    }

    private static long queuedAtMs(Map.@Nullable Entry<Long, Unsettled> message) {
        return message == null ? Long.MAX_VALUE : message.getValue().queuedAtMs();
    }

    /** Whether the neighbour has yet to take in messages that were claimed. */
    boolean isBehind() {
        return taken < batch.counter(claimedCounter);
    }

    boolean canSend() {
        return sent < last() && inFlightBytes < windowBytes;
    }

    void send(List<Frame.Numbered> frame) {
        while (canSend()) {
            byte[] bytes = batch.get(key(++sent));
            if (bytes == null) {
                sent = next(sent) - 1;
                noteTaken(0);
            } else {
                frame.add(new Frame.Numbered(sent, bytes));
                inFlight.add(new InFlight(sent, bytes.length));
                inFlightBytes += bytes.length;
            }
        }
    }

    /** The first stored message from this one on, or the one after the last. */
    private long next(long from) {
        long[] next = {last() + 1};
        if (size() > 0) {
            batch.scan(prefix(), key(from), (key, _) -> {
                next[0] = sequence(key);
                return false;
            });
        }
        return next[0];
    }

    private Unsettled note(long sequence, Message message, long nowMs) {
        Claim claim = new Claim(self, neighbour, sequence, message.wave().carrier(), Claim.partsOf(message));
        Unsettled noted = new Unsettled(message.wave(), claim, nowMs);
        unsettled.put(sequence, noted);
        return noted;
    }

    private Encoder prefix() {
        return Space.OUTBOX.key().fixed32(neighbour);
    }

    private Encoder key(long sequence) {
        return prefix().fixed64(sequence);
    }

    private static long sequence(byte[] key) {
        return new Decoder(key, key.length - Long.BYTES).fixed64();
    }
}
