package org.crosswalk.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Holds;
import org.crosswalk.admission.Tables;
import org.crosswalk.completion.Completion;
import org.crosswalk.completion.Gatekeeper;
import org.crosswalk.completion.Waiting;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Rows;
import org.crosswalk.exchange.Seals;
import org.crosswalk.log.Log;
import org.crosswalk.log.Transaction;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Status;
import org.crosswalk.protocol.Step;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Store;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** One peer. A single thread hands it inputs and then calls {@link #turn}. After any exception it is opened anew. */
public final class Engine {
    private record Submission(long request, @Nullable String id, List<Edit> edits) {}

    private static final int EDITS_PER_TURN = 2_000;
    private static final long LONGEST_SLEEP_MS = 60_000;
    private static final String OFFLINE = "offline";

    private final String self;
    private final Batch batch;
    private final Catalogue catalogue;
    private final Rows rows;
    private final Log log;
    private final Exchange exchange;
    private final Gatekeeper gatekeeper;
    private final Completion completion;
    private final Tables tables;
    private final Holds holds;
    private final Admission admission;
    private final Steps steps;

    private final Queue<Submission> submissions = new ArrayDeque<>();
    /** What the links have reported, to be acted on once the next turn tells the time. */
    private final Queue<Runnable> events = new ArrayDeque<>();

    private final Map<String, Long> connections = new HashMap<>();
    private boolean isOffline;
    private boolean hasTurned;
    private long startMs;

    public Engine(Network network, Identity identity, Store store) {
        self = identity.name();
        batch = new Batch(store);
        catalogue = new Catalogue(network);
        Policy policy = new Policy(catalogue, self);
        Seals seals = new Seals();
        rows = new Rows(batch, seals, policy.self());
        Exchange.Parts parts = new Exchange.Parts(catalogue, batch, rows, policy, seals);
        exchange = new Exchange(self, parts, Plan.of(catalogue, self), new Names(identity.networkKey()), identity.nonce());
        holds = new Holds(catalogue, batch);
        Waiting waiting = new Waiting(batch, holds);
        gatekeeper = new Gatekeeper(self, parts, waiting);
        completion = new Completion(self, parts, exchange, gatekeeper);
        tables = new Tables(catalogue, self, batch, rows);
        admission = new Admission(parts, tables, holds, waiting::has);
        log = new Log(self, parts, tables, admission);
        steps = new Steps(batch, catalogue, self, identity.nonce());
        isOffline = batch.counter(OFFLINE) != 0;
    }

    /** Queues a local transaction. A later turn answers it under {@code request}. */
    public void submit(long request, @Nullable String id, List<Edit> edits) {
        submissions.add(new Submission(request, id, edits));
    }

    /** A new connection, with a number never used before, replaces any older one to this neighbour. */
    public void connected(String neighbour, long connection) {
        connections.put(neighbour, connection);
        events.add(() -> completion.connected(neighbour, connection));
    }

    public void disconnected(String neighbour, long connection) {
        if (connections.remove(neighbour, connection)) {
            events.add(() -> completion.disconnected(neighbour));
        }
    }

    /** Frames of one connection arrive in order. Returns false for a malformed one; the driver then hangs up. */
    public boolean receive(String neighbour, long connection, byte[] frame) {
        if (!Long.valueOf(connection).equals(connections.get(neighbour))) {
            return true;
        }
        try {
            LongSupplier reception = completion.read(neighbour, new Decoder(frame));
            return events.add(() -> log.observe(reception.getAsLong()));
        } catch (RuntimeException e) {
            return false;
        }
    }

    /** Takes effect, durably, with the next turn. The driver keeps no connection open while offline. */
    public void setOffline(boolean offline) {
        isOffline = offline;
    }

    /**
     * Does a bounded amount of work and writes it to the store.
     *
     * @param nowMs a steady clock, for time-outs
     * @param wallMs the time of day, for stamps, which may be wrong
     */
    public Ready turn(long nowMs, long wallMs) {
        boolean mustSync = !hasTurned || isOffline != (batch.counter(OFFLINE) != 0);
        startMs = hasTurned ? startMs : nowMs;
        hasTurned = true;
        batch.setCounter(OFFLINE, isOffline ? 1 : 0);
        completion.setTime(nowMs - startMs);
        while (!events.isEmpty()) {
            events.remove().run();
        }
        List<Step> shown = new ArrayList<>();
        List<Ready.Answer> answers = new ArrayList<>();
        for (int edits = 0; !submissions.isEmpty() && edits < EDITS_PER_TURN; ) {
            Submission next = submissions.remove();
            answers.add(new Ready.Answer(next.request(), log.commit(next.id(), next.edits(), wallMs, own -> apply(own, shown))));
            edits += next.edits().size() + 1;
        }
        completion.work();
        mustSync |= gatekeeper.hasDue();
        show(gatekeeper.next(), shown);
        List<Ready.Frame> frames = new ArrayList<>();
        mustSync |= completion.flush(log.clock(), (neighbour, connection, frame) -> frames.add(new Ready.Frame(neighbour, connection, frame.toBytes())));
        rows.save();
        batch.commit();
        long sleepMs = submissions.isEmpty() ? Math.clamp(completion.wakeAtMs() - (nowMs - startMs), 0, LONGEST_SLEEP_MS) : 0;
        return new Ready(mustSync, shown, answers, frames, nowMs + sleepMs);
    }

    public Status status() {
        return new Status(
                self,
                "ready",
                List.of(),
                isOffline,
                holds.count(),
                tables.placeholders(),
                exchange.stopped(),
                0,
                submissions.isEmpty() && events.isEmpty() && completion.isIdle(),
                completion.activity() + steps.last(),
                completion.status());
    }

    public List<Hold> held(@Nullable String afterCursor, int limit) {
        return holds.page(afterCursor, limit);
    }

    public Explanation why(Table table, List<Value> key) {
        return admission.inspect(RowId.of(catalogue.relation(self, table.name()), key)).explain();
    }

    /** This peer's own transactions after the given clock, in order. */
    public List<Transaction> log(long afterClock, int limit) {
        return log.after(afterClock, limit);
    }

    /** Names the sequence of step numbers. It changes when a peer starts over on an empty disk. */
    public long stepSeries() {
        return steps.series();
    }

    public long lastStep() {
        return steps.last();
    }

    /** The steps after this one, or nothing if the next is no longer kept. */
    public Optional<List<Step>> steps(long after, int limit) {
        return steps.after(after, limit);
    }

    /** Lets the steps up to this one be dropped. */
    public void forgetSteps(long upTo) {
        steps.forget(upTo);
    }

    /** A page of a table's visible rows, in the store's order, for rebuilding a copy of it. */
    public List<Step.Change> rows(Table table, @Nullable List<Value> afterKey, int limit) {
        List<Step.Change> page = new ArrayList<>();
        rows.scan(catalogue.relation(self, table.name()), List.of(), afterKey == null ? List.of() : afterKey, row -> {
            if (row.shown() != null && !row.id().key().equals(afterKey)) {
                page.add(new Step.Change(table, row.id().key(), row.shown()));
            }
            return page.size() < limit;
        });
        return page;
    }

    private void apply(Transaction own, List<Step> shown) {
        Map<RowId, List<Entry>> writes = new LinkedHashMap<>();
        own.writes().forEach(write -> writes.put(write.row(), write.entries()));
        Exchange.Result result = exchange.commit(own.stamp(), writes);
        completion.commit(own.stamp(), result.outgoing());
        show(gatekeeper.commit(own.stamp(), result.arrivals()), shown);
    }

    private void show(Gatekeeper.Opening opening, List<Step> shown) {
        if (!opening.rows().isEmpty() || !opening.released().isEmpty()) {
            Admission.Result result = admission.admit(opening.rows(), opening.released());
            if (!result.changes().isEmpty()) {
                shown.add(steps.add(result));
            }
        }
    }
}
