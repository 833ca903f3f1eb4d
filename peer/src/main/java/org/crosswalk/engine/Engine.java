package org.crosswalk.engine;

import java.util.*;
import java.util.function.*;
import org.crosswalk.completion.Limits;
import org.crosswalk.meaning.*;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.*;
import org.crosswalk.replay.Key;
import org.crosswalk.replay.Row;
import org.crosswalk.store.*;
import org.crosswalk.value.Value;

/** One peer. A single thread hands it inputs and then calls {@link #turn}. After any exception it is opened anew. */
public final class Engine {
    private record Submission(long request, String id, List<Edit> edits) {}

    /** A frame, or without one a new connection; -1 is none. */
    private record Input(String neighbour, long connection, byte[] frame) {}

    private static final int EDITS_PER_TURN = 1_000;
    private static final int CHANGES_PER_TURN = 3_000;
    private static final Status.Rows NO_ROWS = new Status.Rows(0, List.of());

    private final Plan plan;
    private final Identity identity;
    private final Store store;
    private final Limits limits;
    private final SplittableRandom nonces;
    private final Deque<Submission> submissions = new ArrayDeque<>();
    private final Deque<Input> inputs = new ArrayDeque<>();
    private final Map<String, Long> connections = new TreeMap<>();
    private Core core;
    private boolean needsLife;
    private boolean isOffline;
    private boolean isBusy;
    private long startMs = Long.MIN_VALUE;

    public Engine(Network network, Identity identity, Store store, Limits limits, Function<Runnable, Coroutine> unused) {
        this.identity = identity;
        this.store = store;
        this.limits = limits;
        plan = new Plan(network, identity.name(), identity.networkKey());
        nonces = new SplittableRandom(identity.nonce());
        Meta found = new Meta(new Batch(store));
        isOffline = found.isOffline;
        open(found.isRecovering || found.wasBlank && identity.hasRunBefore());
    }

    private void open(boolean startsOver) {
        if (startsOver) {
            Recovery.wipe(store);
        }
        needsLife = startsOver;
        core = new Core(plan, identity, store, limits, nonces.nextLong());
    }

    public void submit(long request, String id, List<Edit> edits) {
        submissions.add(new Submission(request, id, edits));
    }

    public Optional<Outcome> answerTo(String id, List<Edit> edits) {
        return Optional.ofNullable(core.answerTo(id, edits));
    }

    public List<Value> reserveIds(Table table, int column, int count) {
        List<Value> ids = core.ids.reserve(table, column, count, core.sheet(), core.batch);
        core.batch.commit();
        return ids;
    }

    public void connected(String neighbour, long connection) {
        connections.put(neighbour, connection);
        inputs.add(new Input(neighbour, connection, null));
    }

    public void disconnected(String neighbour, long connection) {
        if (connections.remove(neighbour, connection)) {
            inputs.add(new Input(neighbour, -1, null));
        }
    }

    public boolean receive(String neighbour, long connection, byte[] frame) {
        return !Long.valueOf(connection).equals(connections.get(neighbour)) || inputs.add(new Input(neighbour, connection, frame));
    }

    public void noteKeys(long revocations, ToLongFunction<String> keyOf) {}

    public void setOffline(boolean offline) {
        isOffline = offline;
    }

    /** Does a bounded amount of work, and writes it as one batch. */
    public Ready turn(long nowMs, long wallMs) {
        startMs = startMs == Long.MIN_VALUE ? nowMs : startMs;
        long timeMs = nowMs - startMs;
        boolean mustSync = begin(timeMs, wallMs) || isOffline != core.meta.isOffline;
        for (Input input; (input = inputs.poll()) != null; ) {
            if (input.frame == null) {
                core.post.connected(input.neighbour, input.connection);
            } else {
                core.post.read(input.neighbour, input.frame);
            }
            if (core.post.isOldCopy || core.isRestored && core.post.hasMetNeighbour) {
                open(true);
                mustSync |= begin(timeMs, wallMs);
                inputs.clear();
                connections.forEach(core.post::connected);
            }
        }
        core.meta.isOffline = isOffline;
        isBusy = core.recovery.takesMessages() && core.post.take(CHANGES_PER_TURN);
        core.applyRewrites();
        boolean hasWorked = core.jobs.work() | core.recovery.work();
        core.post.settle();
        core.show();
        List<Ready.Answer> answers = new ArrayList<>();
        for (int edits = 0; mayCommit() && edits < EDITS_PER_TURN; ) {
            Submission next = submissions.remove();
            edits += next.edits.size() + 1;
            answers.add(new Ready.Answer(next.request, core.meta.isRecovering
                    ? new Outcome.Unavailable("recovering", identity.name() + " is recovering its data") : core.commit(next.id, next.edits)));
        }
        if (!answers.isEmpty()) {
            core.post.settle();
            core.show();
        }
        List<Ready.Frame> frames = new ArrayList<>();
        core.meta.serial = core.replay.serial;
        mustSync |= core.post.flush(frames);
        core.save();
        List<Step> steps = core.steps.fresh;
        core.steps.fresh = new ArrayList<>();
        isBusy |= hasWorked || mayCommit() || core.jobs.isDue();
        long wakeAtMs = Math.min(core.post.wakeAtMs, core.meta.isRecovering ? Long.MAX_VALUE : core.gate.wakeAtMs);
        return new Ready(mustSync || hasWorked || !answers.isEmpty() || !steps.isEmpty(), steps, answers, frames,
                nowMs + (isBusy ? 0 : Math.clamp(wakeAtMs - timeMs, 0, 60_000)));
    }

    private boolean begin(long timeMs, long wallMs) {
        core.post.nowMs = core.gate.nowMs = timeMs;
        core.wallMs = wallMs;
        core.gate.isRecovering = core.meta.isRecovering;
        if (!needsLife) {
            return false;
        }
        needsLife = false;
        core.meta.clock = core.meta.life = Math.max(core.meta.clock + 1, Tau.clockAt(wallMs));
        return true;
    }

    /** A connected origin's commits wait for their window. */
    private boolean mayCommit() {
        return !submissions.isEmpty() && (core.meta.isRecovering || core.post.outboxes.ownWeight() <= 2 * limits.unsealedRows());
    }

    public void close() {}

    public void took(long ms) {}

    /** For the serial check, between turns. */
    public void enter(long stamp, byte[] logged) {
        core.enter(stamp, logged);
    }

    /** For the serial check: each row's image as mappings read it, hidden kinds too. */
    public Map<List<Object>, Claim> images() {
        Map<List<Object>, Claim> images = new HashMap<>();
        plan.rels.forEach(rel -> core.rows.page(rel, null, Integer.MAX_VALUE)
                .forEach(row -> images.compute(List.of(rel.index, List.of(row.key)), (_, _) -> row.line(Long.MAX_VALUE).image())));
        return images;
    }

    /** For measurements. */
    public long claimsSent() {
        return core.claimsSent;
    }

    public int lastRound() {
        return core.lastRound;
    }

    public Status status() {
        boolean isIdle = !isBusy && submissions.isEmpty() && inputs.isEmpty() && core.jobs.isEmpty() && core.post.isIdle()
                && (core.meta.isRecovering || core.gate.isIdle());
        return new Status(identity.name(), core.meta.isRecovering ? "recovering" : "ready", core.recovery.waitingFor(), "third", List.of(), List.of(),
                false, isOffline, core.admission.count() + core.gate.count(), core.meta.placeholders, NO_ROWS, new Why(core).orphans(), core.replay.stopped(),
                core.post.deposits.onOneDisk(), List.of(), isIdle, core.post.activity() + core.replay.serial + core.meta.lastStep, core.post.status());
    }

    public List<Hold> held(String afterCursor, int limit) {
        SortedMap<Long, Hold> holds = new TreeMap<>();
        long after = afterCursor == null ? 0 : Long.parseLong(afterCursor);
        core.admission.list(after, limit, holds);
        core.gate.list(after, limit, holds);
        return holds.values().stream().limit(limit).toList();
    }

    public Explanation why(Table table, List<Value> key) {
        return new Why(core).explain(table, key);
    }

    public Conflicts conflicts(Table table, List<Value> afterKey) {
        throw new UnsupportedOperationException("conflicts are not supported");
    }

    public long stepSeries() {
        return core.meta.series;
    }

    public LongUnaryOperator streamSeries() {
        long series = stepSeries();
        return _ -> series;
    }

    public long lastStep() {
        return core.meta.lastStep;
    }

    public Optional<List<Step>> steps(long after, int limit) {
        return core.steps.after(after, limit);
    }

    public Optional<Step.Part> part(long step, byte[] place) {
        return Optional.empty();
    }

    public void forgetSteps(long upTo) {
        core.steps.forget(upTo);
    }

    public List<Step.Change> rows(Table table, List<Value> afterKey, int limit) {
        Rel rel = plan.rel(table.name());
        List<Step.Change> found = new ArrayList<>();
        Key after = afterKey == null ? null : core.rows.get(rel, afterKey.toArray(Value[]::new)).id;
        for (List<Row> page; !core.meta.isRecovering && found.size() < limit && !(page = core.rows.page(rel, after, 256)).isEmpty(); core.rows.trim()) {
            for (Row row : page) {
                if (found.size() < limit && core.admission.view.values(row) instanceof Value[] shown) {
                    found.add(new Step.Change(table, List.of(row.key), List.of(shown)));
                }
            }
            after = page.getLast().id;
        }
        return found;
    }
}
