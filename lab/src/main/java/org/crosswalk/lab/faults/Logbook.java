package org.crosswalk.lab.faults;

import com.google.common.collect.Streams;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.crosswalk.lab.process.Follower;
import org.crosswalk.lab.sim.Tables;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;

/** All that the clients sent and read, and all that was done to the peers. Times are from one steady clock. */
final class Logbook implements Follower.Listener {
    record Sent(Entry entry, long atMs) {}

    record Ack(Entry entry, String transaction, String stamp, long atMs) {}

    /** A query of every table, then the list of holds, then the query again. */
    record Look(long beganMs, Tables before, List<Hold> held, Tables after, long endedMs) {}

    record Event(Step step, long atMs, Set<String> held) {
        Event(Step step, long atMs) {
            this(step, atMs, Set.of());
        }
    }

    /** An unbroken stream of changes, with the tables that it started from. */
    record Stream(Tables start, long startMs, List<Event> events, Set<String> held) {
        Stream(Tables start, long startMs, List<Event> events) {
            this(start, startMs, events, Set.of());
        }
    }

    /** One state that a reader saw, no later than {@code atMs}, with the transactions that are known to have been listed as held. */
    record View(Tables tables, long atMs, Set<String> held) {
        View(Tables tables, long atMs) {
            this(tables, atMs, Set.of());
        }
    }

    /** {@code touched} are the peers that were down, or had a line cut. */
    record Fault(Harm harm, Set<String> touched, long fromMs, long toMs) {
        boolean overlaps(long startMs, long endMs) {
            return fromMs <= endMs && toMs >= startMs;
        }
    }

    record Wipe(String peer, long saidOnOneDisk, List<Ack> lost) {}

    final Ring ring;
    final Map<Long, Sent> sent = new ConcurrentHashMap<>();

    /** By entry. Those that went with a disk are moved to their {@link Wipe}. */
    final NavigableMap<Long, Ack> acks = new ConcurrentSkipListMap<>();

    /** Each with the time of its answer. */
    final List<Sent> refusals = new CopyOnWriteArrayList<>();

    final List<Fault> faults = new CopyOnWriteArrayList<>();
    /** A peer that has lagged is still behind for that long after its fault. */
    final List<Fault> lags = new CopyOnWriteArrayList<>();

    final List<Wipe> wipes = new CopyOnWriteArrayList<>();
    /** By file: its report card at the start, and after each acknowledged transaction that was not lost with a disk. */
    final Map<Long, List<ReportCard>> histories = new ConcurrentSkipListMap<>();

    /** The transactions of those cards that an undo has left. */
    final Map<ReportCard, String> undos = new IdentityHashMap<>();

    private final Map<String, List<Look>> looks = new ConcurrentHashMap<>();
    private final Map<String, List<Stream>> streams = new ConcurrentHashMap<>();
    private final LongSupplier clockMs;
    private final long originMs;

    /** From then on every peer was up and connected, and no edit was made. */
    volatile long calmSinceMs;

    Logbook(Ring ring) {
        this(ring, () -> System.nanoTime() / 1_000_000);
    }

    Logbook(Ring ring, LongSupplier clockMs) {
        this.ring = ring;
        this.clockMs = clockMs;
        originMs = clockMs.getAsLong();
    }

    java.util.stream.Stream<Fault> faultsAndLags() {
        return Streams.concat(faults.stream(), lags.stream());
    }

    long nowMs() {
        return clockMs.getAsLong() - originMs;
    }

    @Override
    public void startedOver(String peer, Tables tables) {
        streams(peer).add(new Stream(tables, nowMs(), Collections.synchronizedList(new ArrayList<>())));
    }

    @Override
    public void stepped(String peer, Step step) {
        streams(peer).getLast().events().add(new Event(step, nowMs()));
    }

    /** The last of a finished run is of the final state. */
    List<Look> looks(String peer) {
        return looks.computeIfAbsent(peer, _ -> new CopyOnWriteArrayList<>());
    }

    List<Stream> streams(String peer) {
        return streams.computeIfAbsent(peer, _ -> new CopyOnWriteArrayList<>());
    }

    List<ReportCard> history(long file) {
        return histories.computeIfAbsent(file, _ -> new ArrayList<>(List.of(ReportCard.NONE)));
    }

    /** In the order of their commits. */
    List<Ack> acksOf(String origin) {
        int index = Ring.index(origin);
        return acks.values().stream()
                .filter(ack -> Entry.origin(ack.entry().number()) == index)
                .toList();
    }

    boolean wasSentBy(long entry, long atMs) {
        Sent sending = sent.get(entry);
        return sending != null && sending.atMs() <= atMs;
    }

    /** When a clerk first asked for each sheet's removal. */
    Map<Long, Long> removalTimes() {
        Map<Long, Long> times = new HashMap<>();
        for (Sent sending : sent.values()) {
            if (sending.entry().deed() instanceof Entry.Remove(Sheet sheet)) {
                times.merge(sheet.id(), sending.atMs(), Math::min);
            }
        }
        return times;
    }

    /** A restored peer shows its old rows until it meets a neighbour. */
    boolean mayBeAnOldCopy(String peer, long fromMs, long toMs) {
        return faults.stream()
                .anyMatch(fault ->
                        fault.harm() == Harm.RESTORE && fault.touched().contains(peer) && fault.overlaps(fromMs, toMs));
    }

    Ledger ledgerOf(String origin) {
        return new Ledger(acksOf(origin).stream().map(Ack::entry).toList());
    }

    /** Each answer to a query, and the tables after each step of the stream. A view lasts only for its call. */
    void forEachView(String peer, Consumer<View> reader) {
        for (Look look : looks(peer)) {
            reader.accept(new View(look.before(), look.endedMs()));
            reader.accept(new View(look.after(), look.endedMs()));
        }
        streams(peer).forEach(stream -> replay(stream, reader));
    }

    /** Returns the tables at the stream's end. */
    static Tables replay(Stream stream, Consumer<View> reader) {
        Tables tables = stream.start().copy();
        reader.accept(new View(tables, stream.startMs(), stream.held()));
        for (Event event : List.copyOf(stream.events())) {
            tables.apply(event.step().changes());
            reader.accept(new View(tables, event.atMs(), event.held()));
        }
        return tables;
    }

    /** The number of the last own entry that these tables show, or 0. */
    static long tally(Tables tables) {
        List<Value> row = tables.rows("tally").get(Sheet.key(0));
        return row == null ? 0 : Sheet.number(row, 1);
    }
}
