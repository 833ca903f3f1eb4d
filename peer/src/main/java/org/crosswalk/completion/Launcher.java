package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * Sends own transactions on their way, and seals them in order. Only so much is unsealed at a time, and the rest waits on
 * disk, so a bulk import is ordinary traffic to everybody else. What has piled up while nobody was connected leaves at its {@link Pace}.
 */
final class Launcher {
    record Letter(int neighbour, Message message) {}

    /** Numbers a letter and queues it on its link, and returns the number. */
    interface Post {
        long send(Letter letter);
    }

    private static final class Flight {
        /** The last message for each addressee. */
        final Map<Integer, Long> last = new LinkedHashMap<>(4);

        int rows;

        Pace.@Nullable Launch paced;

        /** The first row that it sends, which stands for what it edits. */
        @Nullable
        RowId subject;

        long launchedAtMs;

        /** A repair that has yet to get all its messages. */
        boolean isHeld;
    }

    /** Once a seal has taken this long, more in flight would only lengthen every queue. */
    private static final long CONGESTED_MS = 2_000;

    private static final int CONGESTED_SHRINKAGE = 5;

    /** A row keeps all its unsealed versions at hand, so each of them makes the next dearer at every peer. */
    private static final int MOST_OF_ONE_ROW = 64;

    private static final String COMMITTED = "committed";
    private static final String LAUNCHED = "launched";
    private static final String QUEUED = "queued";
    private static final String ENCLOSED = "enclosed";

    private final Batch batch;
    private final int self;
    private final Debts debts;
    private final int window;
    private final Post post;
    private final FanOuts fanOuts;
    private final NavigableMap<Long, Flight> flights = new TreeMap<>();
    private int rows;
    private final Multiset<RowId> subjects = HashMultiset.create();
    private @Nullable RowId lastSubject;
    private Pace pace;

    /** The rows that were queued while it was connected. As many leave unpaced, so that a busy origin works its backlog off too. */
    private long liveRows;

    Launcher(Batch batch, int self, Debts debts, int window, Post post, FanOuts fanOuts) {
        this.fanOuts = fanOuts;
        this.batch = batch;
        this.self = self;
        this.debts = debts;
        this.window = window;
        this.post = post;
        pace = new Pace(window);
    }

    /** After a restart, takes note of a message of an own transaction that is still awaited. */
    void resume(Message message, int neighbour) {
        flights.computeIfAbsent(message.carrier().clock(), _ -> new Flight())
                .last
                .put(neighbour, message.number());
    }

    /** Whether no earlier transaction waits to be launched. */
    boolean isLaunched(Stamp transaction) {
        return queued() == 0 || transaction.clock() <= batch.counter(LAUNCHED);
    }

    /** Sends more of a transaction that is launched. */
    void add(Stamp transaction, List<Letter> letters, long nowMs) {
        Flight flight = flights.computeIfAbsent(transaction.clock(), _ -> new Flight());
        flight.launchedAtMs = flight.last.isEmpty() ? nowMs : flight.launchedAtMs;
        for (Letter letter : letters) {
            flight.last.put(letter.neighbour(), post.send(letter));
            flight.rows += letter.message().weight();
            rows += letter.message().weight();
        }
    }

    long queued() {
        return batch.counter(QUEUED);
    }

    void commit(Stamp transaction, List<Letter> letters, boolean isConnected, long nowMs) {
        batch.setCounter(COMMITTED, transaction.clock());
        if (queued() == 0 && (letters.isEmpty() || (isConnected && hasRoom(nowMs)))) {
            launch(transaction.clock(), letters, nowMs);
        } else if (!letters.isEmpty()) {
            if (queued() == 0) {
                liveRows = 0;
                pace = flights.isEmpty() ? new Pace(window) : pace;
            }
            liveRows += isConnected ? rowsOf(letters) : 0;
            put(Space.LAUNCH.key().fixed64(transaction.clock()), letters);
            batch.count(QUEUED, 1);
        }
    }

    /** Whether it is an own transaction with messages that wait to be launched. */
    boolean isQueued(Stamp transaction) {
        return transaction.origin() == self
                && !isLaunched(transaction)
                && batch.get(Space.LAUNCH.key().fixed64(transaction.clock())) != null;
    }

    /** Adds to the messages of a transaction that is queued. */
    void enclose(Stamp transaction, List<Letter> letters) {
        put(Space.LAUNCH.key().fixed64(transaction.clock()).fixed64(batch.count(ENCLOSED, 1)), letters);
    }

    /** Keeps a repair unsealed while its messages are made, or lets it be sealed. */
    void hold(Stamp repair, boolean isHeld) {
        batch.setCounter(COMMITTED, Math.max(batch.counter(COMMITTED), repair.clock()));
        flights.computeIfAbsent(repair.clock(), _ -> new Flight()).isHeld = isHeld;
    }

    /** When the next transaction that waits may be launched; never, if there is none or that takes a seal. */
    long dueAtMs(long nowMs) {
        return queued() == 0 || !hasRoom(nowMs) ? Long.MAX_VALUE : liveRows > 0 ? 0 : pace.dueAtMs();
    }

    void launchQueued(long nowMs) {
        while (dueAtMs(nowMs) <= nowMs) {
            long clock = firstQueued();
            List<Letter> letters = new ArrayList<>();
            batch.forEach(Space.LAUNCH.key().fixed64(clock), (key, value) -> {
                Decoder in = new Decoder(value);
                letters.addAll(in.list(() -> new Letter(in.fixed32(), Message.read(in))));
                batch.delete(key);
            });
            launch(clock, letters, nowMs);
            int size = rowsOf(letters);
            if (liveRows > 0) {
                liveRows -= size;
            } else {
                requireNonNull(flights.get(clock)).paced = pace.launch(size, nowMs);
            }
            batch.count(QUEUED, -1);
        }
    }

    private long firstQueued() {
        List<Long> found = new ArrayList<>(1);
        batch.scan(
                Space.LAUNCH.key(),
                Space.LAUNCH.key().fixed64(batch.counter(LAUNCHED) + 1),
                (key, _) -> !found.add(Decoder.ofKey(key).fixed64()));
        return found.getFirst();
    }

    private void put(Encoder key, List<Letter> letters) {
        Encoder out = new Encoder();
        batch.put(key, out.list(letters, letter -> letter.message().write(out.fixed32(letter.neighbour()))));
    }

    /** The stamp up to which all own transactions are now sealed. */
    Stamp seal(long nowMs) {
        while (!flights.isEmpty()
                && !flights.firstEntry().getValue().isHeld
                && !debts.isOpen(new Wave(new Stamp(flights.firstKey(), self), 1))) {
            Flight sealed = flights.pollFirstEntry().getValue();
            rows -= sealed.rows;
            subjects.remove(sealed.subject);
            if (sealed.paced != null) {
                pace.sealed(sealed.paced, nowMs);
            }
        }
        long clock = flights.isEmpty() ? batch.counter(queued() > 0 ? LAUNCHED : COMMITTED) : flights.firstKey() - 1;
        NavigableSet<Long> unmade = fanOuts.own();
        return new Stamp(unmade.isEmpty() ? clock : Math.min(clock, unmade.first() - 1), self);
    }

    /** Gives a neighbour the claims that would let it seal every transaction up to this one, if this peer vanished. */
    void bequeath(Link heir, Link.Connection connection, long upTo, Map<Integer, Link> links, Frame frame) {
        long last = queued() == 0 ? upTo : Math.min(upTo, batch.counter(LAUNCHED));
        if (last <= connection.willsTold && connection.vagueWills.isEmpty()) {
            return;
        }
        NavigableSet<Long> unmade = fanOuts.own();
        NavigableSet<Long> due = new TreeSet<>(Sets.difference(connection.vagueWills, unmade));
        connection.vagueWills.removeAll(due);
        if (last > connection.willsTold) {
            due.addAll(flights.subMap(connection.willsTold, false, last, true).keySet());
            due.addAll(unmade.subSet(connection.willsTold, false, last, true));
        }
        for (long clock : due) {
            Stamp carrier = new Stamp(clock, self);
            Flight flight = flights.get(clock);
            if (unmade.contains(clock)) {
                connection.vagueWills.add(clock);
                links.keySet().forEach(addressee -> frame.wills.add(new Frame.Will(carrier, addressee, Claim.UNMADE)));
            } else if (flight != null && flight.isHeld) {
                // This peer is recovering, and makes no transaction until that is sealed.
                return;
            } else if (flight != null) {
                lastMessages(carrier, flight, links).forEach((addressee, number) -> {
                    Link link = links.get(addressee);
                    // The heir's own message is named even if it is claimed, so that it knows how far it may seal.
                    if (link != null
                            && !link.isLaptop
                            && (addressee == heir.id || link.outbox.isUnclaimed(self, number))) {
                        frame.wills.add(new Frame.Will(carrier, addressee, number));
                    }
                });
            }
            connection.willsTold = Math.max(connection.willsTold, clock);
        }
    }

    /** By addressee. Some of a repair's messages do not go by way of its flight. */
    private Map<Integer, Long> lastMessages(Stamp carrier, Flight flight, Map<Integer, Link> links) {
        if (!carrier.isRepair()) {
            return flight.last;
        }
        Map<Integer, Long> last = new LinkedHashMap<>(flight.last);
        links.forEach((addressee, link) -> link.outbox
                .unclaimed(self)
                .filter(message -> message.wave().equals(new Wave(carrier, 1)))
                .forEach(message -> last.merge(addressee, message.number(), Math::max)));
        return last;
    }

    private boolean hasRoom(long nowMs) {
        boolean isCongested = !flights.isEmpty() && nowMs - flights.firstEntry().getValue().launchedAtMs > CONGESTED_MS;
        return (long) rows * (isCongested ? CONGESTED_SHRINKAGE : 1) < window
                && subjects.count(lastSubject) < MOST_OF_ONE_ROW;
    }

    private static int rowsOf(List<Letter> letters) {
        return letters.stream().mapToInt(letter -> letter.message().weight()).sum();
    }

    private void launch(long clock, List<Letter> letters, long nowMs) {
        add(new Stamp(clock, self), letters, nowMs);
        RowId subject = letters.isEmpty() ? null : letters.getFirst().message().firstRow();
        if (subject != null) {
            requireNonNull(flights.get(clock)).subject = subject;
            subjects.add(subject);
        }
        lastSubject = subject;
        batch.setCounter(LAUNCHED, clock);
    }
}
