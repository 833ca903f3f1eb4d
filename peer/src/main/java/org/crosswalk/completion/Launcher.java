package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * Sends own transactions on their way, and seals them in order. Only so much is unsealed at a time, and the rest waits on
 * disk, so a backlog or a bulk import is ordinary traffic to everybody else.
 */
final class Launcher {
    @SuppressWarnings("ArrayRecordComponent")
    record Letter(int neighbour, Message message, byte[] bytes) {}

    interface Post {
        Claim send(Letter letter);
    }

    private record Flight(List<Claim> wills, int deliveries, long launchedAtMs) {}

    /** Once a seal has taken this long, more in flight would only lengthen every queue. */
    private static final long CONGESTED_MS = 2_000;

    private static final int CONGESTED_SHRINKAGE = 5;
    private static final int MAX_PARTS_OF_OTHERS = 8;
    private static final String COMMITTED = "committed";
    private static final String LAUNCHED = "launched";
    private static final String QUEUED = "queued";

    private final Batch batch;
    private final int self;
    private final Debts debts;
    private final int window;
    private final NavigableMap<Long, Flight> flights = new TreeMap<>();
    private int deliveries;
    private long nowMs;

    Launcher(Batch batch, int self, Debts debts, int window) {
        this.window = window;
        this.batch = batch;
        this.self = self;
        this.debts = debts;
    }

    /** After a restart, takes note of a message of an own transaction that is still unsettled. */
    void resume(Claim message) {
        flights.computeIfAbsent(message.carrier().clock(), _ -> new Flight(new ArrayList<>(), 0, 0))
                .wills()
                .add(message);
    }

    void setTime(long now) {
        nowMs = now;
    }

    long queued() {
        return batch.counter(QUEUED);
    }

    void commit(Stamp transaction, List<Letter> letters, boolean isConnected, Post post) {
        batch.setCounter(COMMITTED, transaction.clock());
        if (queued() == 0 && (letters.isEmpty() || (isConnected && hasRoom()))) {
            launch(transaction.clock(), letters, post);
        } else if (!letters.isEmpty()) {
            queue(batch, transaction.clock(), letters);
            batch.count(QUEUED, 1);
        }
    }

    void launchQueued(Post post) {
        if (queued() > 0 && hasRoom()) {
            batch.scan(Space.LAUNCH.key(), Space.LAUNCH.key().fixed64(batch.counter(LAUNCHED) + 1), (key, value) -> {
                launch(Decoder.ofKey(key).fixed64(), letters(value), post);
                batch.delete(key);
                return batch.count(QUEUED, -1) > 0 && hasRoom();
            });
        }
    }

    /** Replaces each queued message, and drops it if the replacement is blank. */
    static void amendQueued(Batch batch, Function<Letter, Message> amend) {
        Chunks.forEach(batch, Space.LAUNCH.key(), (key, value) -> {
            List<Letter> amended = new ArrayList<>();
            for (Letter letter : letters(value)) {
                Message message = amend.apply(letter);
                if (!message.isBlank()) {
                    amended.add(new Letter(letter.neighbour(), message, message.toBytes()));
                }
            }
            queue(batch, Decoder.ofKey(key).fixed64(), amended);
        });
    }

    boolean hasRoom() {
        boolean isCongested =
                !flights.isEmpty() && nowMs - flights.firstEntry().getValue().launchedAtMs() > CONGESTED_MS;
        return (long) deliveries * (isCongested ? CONGESTED_SHRINKAGE : 1) < window;
    }

    /** The stamp up to which all own transactions are now sealed. */
    Stamp seal() {
        while (!flights.isEmpty() && !debts.isOpen(new Message.Wave(new Stamp(flights.firstKey(), self), 1))) {
            deliveries -= requireNonNull(flights.pollFirstEntry()).getValue().deliveries();
        }
        return new Stamp(
                flights.isEmpty() ? batch.counter(queued() > 0 ? LAUNCHED : COMMITTED) : flights.firstKey() - 1, self);
    }

    /** Whether a seal covers an own transaction that is still under way. */
    boolean isAheadOfFlights(Stamp seal) {
        return seal.origin() == self && flights.floorKey(seal.clock()) != null;
    }

    /** Gives a neighbour the claims that would let it seal every transaction up to its own latest, if this peer vanished. */
    void bequeath(Link heir, Map<Integer, Link> links, List<Claim> frame) {
        NavigableMap<Long, Flight> untold = flights.tailMap(heir.willsTold, false);
        long last = 0;
        for (Map.Entry<Long, Flight> flight : untold.entrySet()) {
            last = isFor(heir, flight.getValue()) ? flight.getKey() : last;
        }
        if (last == 0) {
            return;
        }
        for (Flight flight : untold.headMap(last, true).values()) {
            for (Claim will : flight.wills()) {
                Link link = requireNonNull(links.get(will.addressee()));
                if ((!link.isLeaf || link.id == heir.id) && link.outbox.unsettled.containsKey(will.sequence())) {
                    boolean isPrecise =
                            link.id != heir.id && (will.parts().size() <= MAX_PARTS_OF_OTHERS || isFor(heir, flight));
                    frame.add(isPrecise ? will : will.coarse());
                }
            }
        }
        heir.willsTold = last;
    }

    private static boolean isFor(Link heir, Flight flight) {
        return flight.wills().stream().anyMatch(will -> will.addressee() == heir.id);
    }

    private void launch(long clock, List<Letter> letters, Post post) {
        int size = letters.stream()
                .mapToInt(letter -> letter.message().deliveries().size())
                .sum();
        flights.put(clock, new Flight(letters.stream().map(post::send).toList(), size, nowMs));
        deliveries += size;
        batch.setCounter(LAUNCHED, clock);
    }

    private static void queue(Batch batch, long clock, List<Letter> letters) {
        Encoder out = new Encoder();
        batch.put(
                Space.LAUNCH.key().fixed64(clock),
                out.list(letters, letter -> out.fixed32(letter.neighbour()).bytes(letter.bytes())));
    }

    private static List<Letter> letters(byte[] queued) {
        Decoder in = new Decoder(queued);
        return in.list(() -> letter(in.fixed32(), in.bytes()));
    }

    private static Letter letter(int neighbour, byte[] bytes) {
        return new Letter(neighbour, Message.read(bytes), bytes);
    }
}
