package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * The messages for one neighbour that it has not acknowledged. Each origin has a lane, and the lanes take turns, so one origin's
 * backlog delays no other. What has been claimed is on disk alone, and so is what the others hold beyond a few windows.
 */
final class Outbox {
    /** The message lacks its deliveries unless it is whole. */
    private record Open(Message message, boolean isWhole, long queuedAtMs) {}

    private record Sent(int bytes, long atMs) {}

    private static final class Lane {
        final int origin;
        final NavigableMap<Long, Open> open = new TreeMap<>();
        long claimedUpTo;
        long sentUpTo;
        long last;
        long size;

        Lane(int origin) {
            this.origin = origin;
        }
    }

    /**
     * After a connection has dropped with messages on their way, the window starts at this, and grows by what is taken. A frame counts
     * only if it arrives whole, so a slow line that keeps dropping would never get a large first one through.
     */
    private static final int FIRST_WINDOW_BYTES = 16 * 1024;

    private static final Comparator<Lane> FURTHEST_BEHIND = Comparator.comparingLong(lane -> lane.sentUpTo);

    private static final int WINDOWS_IN_THE_HEAP = 8;

    private final Batch batch;
    private final int neighbour;
    private final int window;
    private final Debts debts;

    /** Whether the oldest messages go first, whatever their lanes. A laptop shows none before it has all the older ones. */
    private final boolean isInOrder;

    private final Map<Integer, Lane> lanes = new HashMap<>();
    private final Set<Lane> unsent = new LinkedHashSet<>();
    private final Set<Lane> unclaimed = new LinkedHashSet<>();
    private final Queue<Sent> untaken = new ArrayDeque<>();
    private long untakenBytes;
    private long allowedBytes;
    private long takenOnConnection;
    private long size;
    private long heapBytes;

    Outbox(Batch batch, int neighbour, int window, Debts debts, boolean isInOrder) {
        this.isInOrder = isInOrder;
        this.batch = batch;
        this.neighbour = neighbour;
        this.window = window;
        allowedBytes = window;
        this.debts = debts;
        batch.forEach(Space.OUTBOX.key().fixed32(neighbour), (_, value) -> list(Message.read(new Decoder(value)), 0));
    }

    /** Frees what was queued for peers that are no longer neighbours. */
    static void dropAllBut(Set<Integer> neighbours, Batch batch) {
        Encoder first = Space.OUTBOX.key();
        for (List<Integer> found = new ArrayList<>(); ; found.clear()) {
            batch.scan(
                    Space.OUTBOX.key(),
                    first,
                    (key, _) -> !found.add(Decoder.ofKey(key).fixed32()));
            if (found.isEmpty()) {
                return;
            }
            if (!neighbours.contains(found.getFirst())) {
                Chunks.clear(batch, Space.OUTBOX.key().fixed32(found.getFirst()));
            }
            first = Space.OUTBOX.key().fixed32(found.getFirst()).fixed32(-1).fixed64(-1);
        }
    }

    long size() {
        return size;
    }

    boolean hasAny(int origin) {
        return lanes.containsKey(origin);
    }

    boolean has(int origin, long number) {
        return hasAny(origin) && batch.get(key(origin, number)) != null;
    }

    boolean hasUnclaimed() {
        return !unclaimed.isEmpty();
    }

    boolean hasUnsent() {
        return !unsent.isEmpty();
    }

    /** All messages up to this number have been sent on the present connection, or acknowledged. */
    long sentUpTo() {
        return hasUnsent() ? Collections.min(unsent, FURTHEST_BEHIND).sentUpTo : Long.MAX_VALUE;
    }

    boolean maySend() {
        return hasUnsent() && untakenBytes < allowedBytes;
    }

    boolean isUnclaimed(int origin, long number) {
        Lane lane = lanes.get(origin);
        return lane != null && lane.open.containsKey(number);
    }

    boolean awaits(Wave wave) {
        Lane lane = lanes.get(wave.carrier().origin());
        return lane != null
                && lane.open.values().stream()
                        .anyMatch(open -> open.message().wave().equals(wave));
    }

    /** Some come without their deliveries. */
    Stream<Message> unclaimed(int origin) {
        Lane lane = lanes.get(origin);
        return lane == null ? Stream.of() : lane.open.values().stream().map(Open::message);
    }

    long oldestUnclaimedMs() {
        long oldest = Long.MAX_VALUE;
        for (Lane lane : unclaimed) {
            oldest = Math.min(oldest, lane.open.firstEntry().getValue().queuedAtMs());
        }
        return oldest;
    }

    long oldestUntakenMs() {
        return untaken.isEmpty() ? Long.MAX_VALUE : untaken.element().atMs();
    }

    void add(Message message, long nowMs) {
        batch.put(key(message.carrier().origin(), message.number()), message.write(new Encoder(message.size() + 64)));
        list(message, nowMs);
    }

    /** Hands over each message that is claimed now: all, or those that queue behind a claimed backlog. */
    void claim(boolean all, Consumer<Message> claim) {
        for (Lane lane : unclaimed.isEmpty() ? List.<Lane>of() : List.copyOf(unclaimed)) {
            if (all || lane.sentUpTo < lane.claimedUpTo) {
                List<Open> claimed = List.copyOf(lane.open.values());
                lane.claimedUpTo = lane.open.lastKey();
                batch.setCounter(claimedCounter(lane.origin), lane.claimedUpTo);
                lane.open.clear();
                unclaimed.remove(lane);
                claimed.forEach(this::release);
                claimed.forEach(open -> claim.accept(whole(open)));
                claimed.forEach(open -> debts.pay(open.message().wave()));
            }
        }
    }

    /** Hands over the message, perhaps without its deliveries, unless it had been acknowledged before. */
    void acknowledge(int origin, long number, Consumer<Message> beforePaying) {
        Lane lane = lanes.get(origin);
        Open open = lane == null ? null : lane.open.remove(number);
        byte[] stored = lane == null || open != null ? null : batch.get(key(origin, number));
        if (lane == null || (open == null && stored == null)) {
            return;
        }
        batch.delete(key(origin, number));
        size--;
        if (lane.open.isEmpty()) {
            unclaimed.remove(lane);
        }
        if (--lane.size == 0) {
            lanes.remove(origin);
            unsent.remove(lane);
        }
        beforePaying.accept(open != null ? open.message() : Message.read(new Decoder(requireNonNull(stored))));
        if (open != null) {
            release(open);
            debts.pay(open.message().wave());
        }
    }

    /** Takes the next messages, as far as the window allows. */
    void send(long nowMs, Consumer<Message> frame) {
        while (maySend()) {
            Lane lane = isInOrder
                    ? Collections.min(unsent, FURTHEST_BEHIND)
                    : unsent.iterator().next();
            unsent.remove(lane);
            Message next = next(lane);
            lane.sentUpTo = next == null ? lane.last : next.number();
            if (next != null) {
                untaken.add(new Sent(next.size(), nowMs));
                untakenBytes += next.size();
                frame.accept(next);
            }
            if (lane.sentUpTo < lane.last) {
                unsent.add(lane);
            }
        }
    }

    /** The neighbour has taken so many messages on this connection. Returns whether that is more than before. */
    boolean taken(long count) {
        boolean isMore = count > takenOnConnection;
        for (; takenOnConnection < count && !untaken.isEmpty(); takenOnConnection++) {
            int bytes = untaken.remove().bytes();
            untakenBytes -= bytes;
            allowedBytes = Math.min(window, allowedBytes + bytes);
        }
        return isMore;
    }

    /** Begins again for a new connection. */
    void rewind() {
        allowedBytes = untaken.isEmpty() ? allowedBytes : Math.min(window, FIRST_WINDOW_BYTES);
        untaken.clear();
        untakenBytes = 0;
        takenOnConnection = 0;
        for (Lane lane : lanes.values()) {
            lane.sentUpTo = 0;
            unsent.add(lane);
        }
    }

    private @Nullable Message next(Lane lane) {
        if (lane.sentUpTo >= lane.claimedUpTo) {
            Map.Entry<Long, Open> next = lane.open.higherEntry(lane.sentUpTo);
            return next == null ? null : whole(next.getValue());
        }
        List<Message> found = new ArrayList<>(1);
        batch.scan(
                Space.OUTBOX.key().fixed32(neighbour).fixed32(lane.origin),
                key(lane.origin, lane.sentUpTo + 1),
                (_, value) -> !found.add(Message.read(new Decoder(value))));
        return found.isEmpty() ? null : found.getFirst();
    }

    private void list(Message message, long nowMs) {
        int origin = message.carrier().origin();
        Lane lane = lanes.get(origin);
        if (lane == null) {
            lane = new Lane(origin);
            lane.sentUpTo = message.number() - 1;
            lane.claimedUpTo = nowMs == 0 ? batch.counter(claimedCounter(origin)) : 0;
            lanes.put(origin, lane);
        }
        lane.last = message.number();
        lane.size++;
        size++;
        unsent.add(lane);
        if (message.number() > lane.claimedUpTo) {
            boolean isWhole = heapBytes + message.size() <= (long) WINDOWS_IN_THE_HEAP * window;
            heapBytes += isWhole ? message.size() : 0;
            lane.open.put(message.number(), new Open(isWhole ? message : message.bare(), isWhole, nowMs));
            unclaimed.add(lane);
            debts.add(message.wave());
        }
    }

    private Message whole(Open open) {
        Message message = open.message();
        return open.isWhole()
                ? message
                : Message.read(new Decoder(
                        requireNonNull(batch.get(key(message.carrier().origin(), message.number())))));
    }

    private void release(Open open) {
        heapBytes -= open.message().size();
    }

    private String claimedCounter(int origin) {
        return "claimed " + neighbour + " " + origin;
    }

    private Encoder key(int origin, long number) {
        return Space.OUTBOX.key().fixed32(neighbour).fixed32(origin).fixed64(number);
    }
}
