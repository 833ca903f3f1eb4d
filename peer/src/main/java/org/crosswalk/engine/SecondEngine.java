package org.crosswalk.engine;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.function.LongUnaryOperator;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.crosswalk.admission.Listing;
import org.crosswalk.completion.Gap;
import org.crosswalk.completion.Limits;
import org.crosswalk.exchange.NewColumns;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.TooEarlyException;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.log.Log;
import org.crosswalk.log.Repeats;
import org.crosswalk.network.Mapping;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.Ids;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.protocol.Premises;
import org.crosswalk.protocol.Receipt;
import org.crosswalk.protocol.Search;
import org.crosswalk.protocol.Status;
import org.crosswalk.protocol.Step;
import org.crosswalk.protocol.TransactionId;
import org.crosswalk.recovery.Recovery;
import org.crosswalk.recovery.Reset;
import org.crosswalk.store.Store;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** The engine of the second core. */
public final class SecondEngine implements Engine {
    private static final class Submission {
        final long request;
        final @Nullable String id;
        final List<Edit> edits;

        /** Until when it may wait for the transactions that it relies on. It is set by the first turn after it has come, or once a large one has run. */
        long patientUntilMs = Long.MAX_VALUE;

        List<Stamp> awaited = List.of();

        Submission(long request, @Nullable String id, List<Edit> edits) {
            this.request = request;
            this.id = id;
            this.edits = edits;
        }
    }

    /** How long an edit waits for hidden transactions that it relies on, with its time behind other such edits. */
    private static final long EDIT_PATIENCE_MS = 4_000;

    private static final int EDITS_PER_TURN = 500;
    private static final long LONGEST_SLEEP_MS = 60_000;
    private static final String OFFLINE = Reset.KEPT + "offline";

    private final String self;
    private final Identity identity;
    private final Catalogue catalogue;
    private final Store store;
    private final Limits limits;
    private final Function<Runnable, Coroutine> coroutines;
    private Core core;
    private LargeWork large;
    /** How often it has started over since it was opened. */
    private long session;

    private final Deque<Submission> submissions = new ArrayDeque<>();
    private final Queue<Submission> largeSubmissions = new ArrayDeque<>();
    private final List<Ready.Answer> answers = new ArrayList<>();
    /** What the links have reported, to be acted on once the next turn tells the time. */
    private final Queue<Runnable> events = new ArrayDeque<>();

    private final Map<String, Long> connections = new HashMap<>();
    /** The connections as of the event that is being acted on. */
    private final Map<String, Long> announced = new HashMap<>();

    private boolean isOffline;
    private boolean hasTurned;
    private long startMs;
    private long timeMs;
    private long wallMs;

    public SecondEngine(
            Network network, Identity identity, Store store, Limits limits, Function<Runnable, Coroutine> coroutines) {
        this.coroutines = coroutines;
        this.limits = limits;
        self = identity.name();
        this.identity = identity;
        this.store = store;
        catalogue = new Catalogue(network, Past.NONE.defaults());
        core = open(false);
        large = new LargeWork(core, coroutines);
        isOffline = core.batch.counter(OFFLINE) != 0;
    }

    @Override
    public void submit(long request, @Nullable String id, List<Edit> edits) {
        (edits.size() < limits.largeRows() ? submissions : largeSubmissions).add(new Submission(request, id, edits));
    }

    @Override
    public Optional<Outcome> answerTo(@Nullable String id, List<Edit> edits) {
        return Optional.ofNullable(Log.answerTo(id, edits, core.workspace.parts));
    }

    @Override
    public List<Value> reserveIds(Table table, int column, int count) {
        List<Value> ids = core.workspace.reserveIds(table, column, count);
        // It is asked between turns, and the sync before the answer must cover the blocks of these ids.
        core.batch.commit();
        return ids;
    }

    @Override
    public void connected(String neighbour, long connection) {
        connections.put(neighbour, connection);
        events.add(() -> {
            announced.put(neighbour, connection);
            core.recovery.connected(neighbour, connection);
        });
    }

    @Override
    public void disconnected(String neighbour, long connection) {
        if (connections.remove(neighbour, connection)) {
            events.add(() -> {
                announced.remove(neighbour);
                core.recovery.disconnected(neighbour);
            });
        }
    }

    @Override
    public boolean receive(String neighbour, long connection, byte[] frame) {
        if (!Long.valueOf(connection).equals(connections.get(neighbour))) {
            return true;
        }
        try {
            Recovery.Reception reception = core.recovery.read(neighbour, frame);
            return events.add(() -> {
                while (!reception.takeInto(core.recovery)) {
                    startOver();
                }
            });
        } catch (RuntimeException e) {
            return false;
        }
    }

    @Override
    public void noteKeys(long revocations, ToLongFunction<String> keyOf) {
        events.add(() -> core.recovery.noteKeys(revocations, keyOf));
    }

    @Override
    public void setOffline(boolean offline) {
        isOffline = offline;
    }

    @Override
    public Ready turn(long nowMs, long wallMs) {
        startMs = hasTurned ? startMs : nowMs;
        hasTurned = true;
        // The first turn is at 1 ms, so that what was found on disk is older.
        setTime(nowMs - startMs + 1, wallMs);
        if (isSweepingRuns()) {
            core.workspace.runSweep.work();
        }
        doLargeWork();
        while (!events.isEmpty()) {
            events.remove().run();
        }
        boolean mustSync = isOffline != (core.batch.counter(OFFLINE) != 0);
        core.batch.setCounter(OFFLINE, isOffline ? 1 : 0);
        if (!submissions.isEmpty()) {
            // An edit takes what is stable for granted, so all of that must show first.
            core.show(timeMs);
        }
        commitSubmissions();
        if (core.hasToRecall()) {
            core.recall(timeMs, wallMs);
        }
        core.recovery.work(core::addStep);
        if (core.recovery.mustStartOver()) {
            startOver();
        }
        core.completion.work();
        core.show(timeMs);
        if (core.recovery.isRecovering()) {
            core.show(core.recovery.rowsToShow());
            mustSync |= !core.recovery.isRecovering();
        }
        List<Step> shown = core.takeSteps();
        List<Ready.Frame> frames = new ArrayList<>();
        mustSync = core.recovery.flush(
                mustSync || !shown.isEmpty(),
                (neighbour, connection, frame) -> frames.add(new Ready.Frame(neighbour, connection, frame)));
        core.steps.tidy();
        core.rows.trim();
        core.batch.commit();
        long sleepMs = !hasWork() && !core.recovery.isDue() ? Math.clamp(wakeAtMs() - timeMs, 0, LONGEST_SLEEP_MS) : 0;
        Ready ready = new Ready(mustSync, shown, List.copyOf(answers), frames, nowMs + sleepMs);
        answers.clear();
        return ready;
    }

    @Override
    public void close() {
        large.close();
    }

    /** Whether a transaction has had its turn here: it shows, or a constraint holds it. */
    public boolean shows(Stamp transaction) {
        return transaction.origin() == Ids.of(self)
                ? core.log.find(transaction.clock()) != null
                : core.visibility.hasShown(transaction);
    }

    /** Where more may come of what it shows. With none, its tables are just the meaning of what it shows. */
    public List<Gap> gaps() {
        return core.visibility.gaps(clock -> log(clock, Integer.MAX_VALUE));
    }

    @Override
    public void took(long ms) {
        core.completion.noteTurn(ms);
    }

    @Override
    public Status status() {
        return new Status(
                self,
                core.recovery.isRecovering() ? "recovering" : "ready",
                core.recovery.waitingFor(),
                core.recovery.definition(),
                core.recovery.behind(),
                core.recovery.ahead(),
                core.recovery.isChanging(),
                isOffline,
                core.holds.count(),
                core.tables.placeholders(),
                new Repeats(core.batch, catalogue)
                        .before(Listing.collisions(core.batch).status(), wallMs),
                Listing.orphans(core.batch).status(),
                core.exchange.stopped(),
                core.recovery.onOneDisk(),
                core.recovery.lostWith(),
                !hasWork()
                        && submissions.isEmpty()
                        && largeSubmissions.isEmpty()
                        && events.isEmpty()
                        && core.completion.isIdle()
                        && core.recovery.isIdle(),
                core.completion.activity() + core.recovery.activity() + core.steps.last(),
                core.completion.status());
    }

    @Override
    public List<Hold> held(@Nullable String afterCursor, int limit) {
        return core.holds.page(afterCursor, limit);
    }

    @Override
    public Explanation why(Table table, List<Value> key) {
        RowId asked = RowId.of(catalogue.relation(self, table.name()), key);
        return core.admission.explain(core.admission.resolve(asked), Set.of());
    }

    @Override
    public Conflicts conflicts(Table table, @Nullable List<Value> afterKey) {
        Page page = page(table, afterKey, Inquiry.MOST_SEARCHED, _ -> true);
        return Inquiry.among(page.rows, page.hasRoom(), core);
    }

    /** It is good until the next turn. */
    public Inquiry inquire(Stamp transaction) {
        return new Inquiry(core, catalogue.network(), transaction, transaction.origin() == Ids.of(self));
    }

    /** This peer's own transactions after the given clock, in order. */
    public List<Transaction> log(long afterClock, int limit) {
        return core.log.after(afterClock, limit);
    }

    @Override
    public Search<Optional<Receipt>> receipt(TransactionId transaction, List<TransactionId> carriers) {
        throw new UnsupportedOperationException("only the third core traces across peers");
    }

    @Override
    public Search<Premises> premises(TransactionId transaction, Mapping mapping, List<List<Long>> witnesses) {
        throw new UnsupportedOperationException("only the third core traces across peers");
    }

    @Override
    public long stepSeries() {
        return core.steps.series();
    }

    @Override
    public LongUnaryOperator streamSeries() {
        long series = stepSeries() + NewColumns.widenings(core.batch);
        return core.steps.makers().andThen(run -> series + run);
    }

    @Override
    public long lastStep() {
        return core.steps.last();
    }

    @Override
    public Optional<List<Step>> steps(long after, int limit) {
        return core.steps.after(after, limit);
    }

    @Override
    public Optional<Step.Part> part(long step, byte @Nullable [] place) {
        return core.steps.part(step, place);
    }

    @Override
    public void forgetSteps(long upTo) {
        core.steps.forget(upTo);
    }

    @Override
    public List<Step.Change> rows(Table table, @Nullable List<Value> afterKey, int limit) {
        return page(table, afterKey, limit, row -> row.shown() != null).rows.stream()
                .map(row -> new Step.Change(table, row.id().key(), row.shown()))
                .toList();
    }

    private Page page(Table table, @Nullable List<Value> afterKey, int limit, Predicate<Row> isWanted) {
        Page page = new Page(limit);
        core.rows.scan(
                catalogue.relation(self, table.name()), List.of(), afterKey == null ? List.of() : afterKey, row -> {
                    if (isWanted.test(row) && !row.id().key().equals(afterKey)) {
                        page.add(row);
                    }
                    return page.hasRoom();
                });
        return page;
    }

    private void setTime(long timeMs, long timeOfDayMs) {
        this.timeMs = timeMs;
        wallMs = timeOfDayMs;
        core.completion.setTime(timeMs);
        core.recovery.setTime(wallMs);
    }

    /** They keep their order, so one that waits has the later ones wait too. */
    private void commitSubmissions() {
        for (Submission fresh : submissions.reversed()) {
            if (fresh.patientUntilMs != Long.MAX_VALUE) {
                break;
            }
            fresh.patientUntilMs = timeMs + EDIT_PATIENCE_MS;
        }
        for (int edits = 0; isDue(submissions) && edits < EDITS_PER_TURN; ) {
            Submission next = submissions.element();
            edits += next.edits.size() + 1;
            attempt(submissions, () -> commit(next));
        }
    }

    /** Answers the first in a queue, unless the commit gives null or has to wait for what it relies on. */
    private void attempt(Queue<Submission> queue, Supplier<@Nullable Outcome> commit) {
        Submission next = queue.element();
        try {
            Optional<Outcome> outcome =
                    core.exchange.awaiting(other -> awaits(next, other), () -> Optional.ofNullable(commit.get()));
            outcome.ifPresent(answer -> answers.add(new Ready.Answer(queue.remove().request, answer)));
        } catch (TooEarlyException e) {
            next.awaited = e.awaited();
            next.patientUntilMs = Math.min(next.patientUntilMs, timeMs + EDIT_PATIENCE_MS);
        }
    }

    /** Edits wait for this. A peer that recovers refuses them, and has not got its rows yet. */
    private boolean isSweepingRuns() {
        return !core.recovery.isRecovering() && core.workspace.runSweep.isOwed();
    }

    private boolean isDue(Queue<Submission> queue) {
        Submission next = queue.peek();
        return next != null && !isSweepingRuns() && next.awaited.stream().noneMatch(other -> awaits(next, other));
    }

    /** With no connection nothing can come. */
    private boolean awaits(Submission submission, Stamp other) {
        return !announced.isEmpty() && timeMs < submission.patientUntilMs && core.visibility.isOnItsWay(other);
    }

    private long wakeAtMs() {
        return Math.min(
                core.completion.wakeAtMs(), Math.min(patientUntilMs(submissions), patientUntilMs(largeSubmissions)));
    }

    private static long patientUntilMs(Queue<Submission> queue) {
        Submission next = queue.peek();
        return next == null ? Long.MAX_VALUE : next.patientUntilMs;
    }

    private boolean hasWork() {
        return isDue(submissions) || isSweepingRuns() || isDue(largeSubmissions) || large.isDue() || core.hasToRecall();
    }

    /** A job reads the store and goes by the last decision of what shows, so it comes before all that changes those. */
    private void doLargeWork() {
        boolean wasAdmitting = large.admit(timeMs);
        if (!wasAdmitting && isDue(largeSubmissions)) {
            Submission next = largeSubmissions.element();
            attempt(
                    largeSubmissions,
                    () -> core.recovery.isRecovering() ? commit(next) : large.commit(next.id, next.edits, wallMs));
        }
    }

    private Outcome commit(Submission next) {
        return core.recovery.isRecovering()
                ? new Outcome.Unavailable("recovering", self + " is recovering its data")
                : core.commit(next.id, next.edits, wallMs);
    }

    private void startOver() {
        large.close();
        core.save();
        session++;
        core = open(true);
        large = new LargeWork(core, coroutines);
        setTime(timeMs, wallMs);
        announced.forEach(core.recovery::connected);
    }

    private Core open(boolean isOldCopy) {
        long nonce = new SplittableRandom(identity.nonce() + session).nextLong();
        Recovery.Start start = new Recovery.Start(
                self, identity.peerKey(), identity.hasRunBefore(), Past.NONE.neighbours(), nonce, session);
        Reset.prepare(store, catalogue, start, isOldCopy);
        return new Core(catalogue, identity, start, store, limits);
    }
}
