package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * The messages for one neighbour. Each stays in the store until it is acknowledged. It is <em>settled</em> once it is
 * acknowledged or claimed, and only the unsettled are in memory, so a long absence costs none.
 *
 * <p>They are sent in order. While the window is full, those of other origins than the one that holds it up are also sent
 * <em>express</em>, so that a large transaction delays only its own origin.
 */
final class Outbox {
    record Unsettled(Message.Wave wave, Claim claim, long queuedAtMs) {
        int origin() {
            return wave.carrier().origin();
        }
    }

    private record InFlight(long sequence, int origin, int bytes, long sentAtMs) {}

    private static final int EXPRESS_SHARE = 4;

    private final Batch batch;
    private final int windowBytes;
    private final int self;
    private final int neighbour;
    private final String lastCounter;
    private final String claimedCounter;

    /** The first message that was left unsettled when a later one was claimed, or 0. */
    private final String sparedCounter;

    private final String sizeCounter;
    private final String voidCounter;
    final NavigableMap<Long, Unsettled> unsettled = new TreeMap<>();
    private final Queue<InFlight> inFlight = new ArrayDeque<>();
    private int inFlightBytes;
    private long first;
    private long sent;
    private long received;
    private long taken;
    private long takenAtMs;

    /** The sizes of the unsettled messages that have been sent express. */
    private final Map<Long, Integer> expressed = new HashMap<>();
    /** No message overtakes one of its origin that was claimed. */
    private final Map<Integer, Long> lastClaimed = new HashMap<>();
    /** Nor a repair, or what was queued before this start. */
    private long barrier;

    Outbox(Batch batch, int self, int neighbour, int windowBytes) {
        this.windowBytes = windowBytes;
        this.batch = batch;
        this.self = self;
        this.neighbour = neighbour;
        lastCounter = lastCounter(neighbour);
        claimedCounter = "outbox claimed " + neighbour;
        voidCounter = "outbox void " + neighbour;
        sizeCounter = "outbox size " + neighbour;
        sparedCounter = "outbox spared " + neighbour;
        long claimed = batch.counter(claimedCounter);
        long spared = batch.counter(sparedCounter);
        batch.scan(prefix(), key(spared == 0 ? claimed + 1 : spared), (key, bytes) -> {
            Message message = Message.read(bytes);
            if (!message.isBlank() && (sequence(key) > claimed || isSpared(message.wave()))) {
                note(sequence(key), message, 0);
            }
            return true;
        });
        barrier = size() == 0 ? 0 : last();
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
        barrier = message.wave().carrier().isRepair() ? sequence : barrier;
        return note(sequence, message, nowMs);
    }

    /**
     * Returns the message if that settles it.
     *
     * @param isEarly its turn has not come at the neighbour. A blank then keeps its place, since closings go by that.
     */
    @Nullable
    Unsettled acknowledge(long sequence, boolean isEarly) {
        Unsettled message = unsettled.remove(sequence);
        expressed.remove(sequence);
        if (isEarly) {
            if (message != null) {
                batch.put(key(sequence), new Message(message.wave(), List.of()).toBytes());
            }
        } else if (message != null || batch.get(key(sequence)) != null) {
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

    /**
     * For a neighbour that has lost its disk. A message that it had acknowledged may have taken back what an earlier one says,
     * and is gone. So from now on those before it only keep their places.
     */
    void voidBeforeLastAcknowledged() {
        long[] gap = {0};
        long[] expected = {1};
        batch.forEach(prefix(), (key, bytes) -> {
            long sequence = sequence(key);
            gap[0] = sequence > expected[0] || Message.read(bytes).isBlank() ? sequence : gap[0];
            expected[0] = sequence + 1;
        });
        batch.setCounter(voidCounter, expected[0] <= last() ? last() : gap[0]);
    }

    private static byte[] blanked(byte[] bytes) {
        return Message.read(bytes).with(List.of()).toBytes();
    }

    void skipTo(long sequence) {
        batch.setCounter(lastCounter, Math.max(last(), sequence));
    }

    /**
     * Settles the messages without an acknowledgement, perhaps but for those of repairs, and returns them. It stops at one
     * that may overtake, if that was queued after the given time.
     */
    List<Unsettled> claimAll(boolean withRepairs, long sparedAfterMs) {
        List<Unsettled> claimed = unsettled.values().stream()
                .takeWhile(message -> message.queuedAtMs() <= sparedAfterMs || !mayOvertake(message))
                .filter(message -> withRepairs || !isSpared(message.wave()))
                .toList();
        for (Unsettled message : claimed) {
            unsettled.remove(message.claim().sequence());
            expressed.remove(message.claim().sequence());
            lastClaimed.put(message.origin(), message.claim().sequence());
            batch.setCounter(
                    claimedCounter,
                    Math.max(batch.counter(claimedCounter), message.claim().sequence()));
        }
        Long spared = unsettled.isEmpty() ? null : unsettled.firstKey();
        batch.setCounter(sparedCounter, spared != null && spared < batch.counter(claimedCounter) ? spared : 0);
        return claimed;
    }

    private static boolean isSpared(Message.Wave wave) {
        return wave.carrier().isRepair() && wave.carrier().clock() != 0;
    }

    /** A new connection starts again from the first message that is not acknowledged. */
    void rewind() {
        inFlight.clear();
        expressed.clear();
        inFlightBytes = 0;
        sent = first() - 1;
        received = sent;
        taken = sent;
    }

    void noteReceipt(long lastReceived, long lastTaken, long nowMs) {
        takenAtMs = lastTaken > taken ? nowMs : takenAtMs;
        received = Math.max(received, lastReceived);
        noteTaken(lastTaken);
    }

    private void noteTaken(long sequence) {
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

    /** When the neighbour last took in a message. */
    long takenAtMs() {
        return takenAtMs;
    }

    /** When the first message that is not known to have got there was sent. */
    long oldestUnreceivedMs() {
        return inFlight.stream()
                .filter(message -> message.sequence() > received)
                .mapToLong(InFlight::sentAtMs)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    private static long queuedAtMs(Map.@Nullable Entry<Long, Unsettled> message) {
        return message == null ? Long.MAX_VALUE : message.getValue().queuedAtMs();
    }

    /** Whether the neighbour has yet to take in messages that were claimed. */
    boolean isBehind() {
        return taken < batch.counter(claimedCounter);
    }

    /** The same for those that may be of this origin. */
    boolean isBehind(int origin) {
        return taken < Math.max(barrier, lastClaimed.getOrDefault(origin, 0L));
    }

    boolean hasUnsent() {
        return sent < last();
    }

    /** Adds to a frame what the window has room for, and what is to go express. The neighbour may first need a deposit. */
    void send(List<Frame.Numbered> frame, long nowMs, BooleanSupplier isClear) {
        if (hasUnsent() && inFlightBytes < windowBytes && !isClear.getAsBoolean()) {
            return;
        }
        while (hasUnsent() && inFlightBytes < windowBytes) {
            byte[] bytes = batch.get(key(++sent));
            if (bytes == null) {
                sent = next(sent) - 1;
                noteTaken(0);
            } else {
                frame.add(new Frame.Numbered(sent, false, sent < batch.counter(voidCounter) ? blanked(bytes) : bytes));
                int origin = Message.Wave.read(new Decoder(bytes)).carrier().origin();
                inFlight.add(new InFlight(sent, origin, bytes.length, nowMs));
                inFlightBytes += bytes.length;
            }
        }
        sendExpress(frame, isClear);
    }

    /** Each origin has a window of its own for that. */
    private void sendExpress(List<Frame.Numbered> frame, BooleanSupplier isClear) {
        Map<Integer, Integer> bytesByOrigin = new HashMap<>();
        unsettled.tailMap(sent, false).forEach((sequence, message) -> {
            if (!expressed.containsKey(sequence)
                    && mayOvertake(message)
                    && bytesByOrigin.getOrDefault(message.origin(), 0) <= windowBytes / EXPRESS_SHARE
                    && isClear.getAsBoolean()) {
                byte[] bytes = requireNonNull(batch.get(key(sequence)));
                frame.add(new Frame.Numbered(sequence, true, bytes));
                expressed.put(sequence, bytes.length);
            }
            bytesByOrigin.merge(message.origin(), expressed.getOrDefault(sequence, 0), Integer::sum);
        });
    }

    private boolean mayOvertake(Unsettled message) {
        return !inFlight.isEmpty() && inFlight.element().origin() != message.origin() && !isBehind(message.origin());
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
