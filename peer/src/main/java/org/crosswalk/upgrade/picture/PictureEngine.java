package org.crosswalk.upgrade.picture;

import static java.util.Objects.requireNonNull;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.crosswalk.core.boundary.Conflicts;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.recovery.Wipe;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Store;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Explanation;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Premises;
import org.crosswalk.model.api.Receipt;
import org.crosswalk.model.api.Search;
import org.crosswalk.model.api.Status;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.network.Mapping;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.picture.PictureState.Source;
import org.crosswalk.upgrade.picture.PictureState.Stage;
import org.jspecify.annotations.Nullable;

/** A peer that is being upgraded. Its clients have the picture, and its neighbours the core. */
public final class PictureEngine implements Engine {
    private record Submission(long request, @Nullable String id, List<Edit> edits) {}

    private static final int EDITS_PER_TURN = 1_000;
    private static final long PAUSE_MS = 1_000;

    private final Plan plan;
    private final Peer peer;
    private final Batch batch;
    private final PictureState state;
    private final PeerEngine core;
    private final PictureRows rows;
    private final PictureSteps steps;
    private final PictureCommits commits;
    private final LaptopLinks laptops;
    private final Deque<Submission> submissions = new ArrayDeque<>();
    private final Supplier<List<Change>> correctionsAtHome;
    private @Nullable ChangedRows comparison;
    /** The core has logged all that was typed up to this clock. */
    private long enteredClock;

    private volatile boolean hasServed;

    /** The store has a picture. */
    public PictureEngine(Network network, Identity identity, Store store, Supplier<PeerEngine> opening) {
        batch = new Batch(store);
        state = requireNonNull(PictureState.read(batch));
        peer = network.peer(identity.name());
        if (DiskState.isRestored(batch) && state.source == Source.WHOLE) {
            state.source = Source.RESTORED;
        }
        if (DiskState.isRestored(batch) || state.series == 0) {
            state.series = identity.nonce() >>> 2 | 1;
        }
        state.save(batch);
        batch.commit();
        core = open(opening, store);
        plan = core.plan();
        correctionsAtHome = new StandInEdits(plan, batch).correctionsAtHome();
        rows = new PictureRows(batch, state);
        peer.tables().values().forEach(rows::index);
        checkUnderNewDefinition();
        steps = new PictureSteps(peer, batch, state);
        commits = new PictureCommits(plan, identity, batch, state);
        core.deposits().log().expect(stamp -> TypedTransaction.exists(stamp.clock(), batch));
        core.deposits()
                .copyUnlogged(after -> Optional.ofNullable(TypedTransaction.after(after.clock(), batch))
                        .map(typed -> LogWriter.entryOf(typed, plan, batch)));
        laptops = new LaptopLinks(state.standsInForLaptops() ? Picture.laptopsOf(plan) : List.of());
    }

    /** Only the core can tell which transactions a new constraint holds. So rows that break one do not show at all. */
    private void checkUnderNewDefinition() {
        long definition = plan.atlas.numbers.fingerprint();
        if (state.checkedDefinition != definition) {
            state.checkedDefinition = definition;
            state.breaksARule = !new PictureRules(peer, rows).areAllKept();
            state.save(batch);
        }
    }

    /** A new edition is logged as the core opens. What was typed before it and is not logged yet then needs a repair. */
    private PeerEngine open(Supplier<PeerEngine> opening, Store store) {
        long loggedClock = new Meta(batch).lastLogged.clock();
        PeerEngine opened = opening.get();
        Meta meta = new Meta(batch);
        if (!meta.isRecovering && loggedClock < state.clock && loggedClock < meta.lastLogged.clock()) {
            Wipe.allDerived(store);
            return opening.get();
        }
        return opened;
    }

    @Override
    public void knowOf(Network later) {
        core.knowOf(later);
    }

    /** It is once the picture is no longer to show. */
    @Override
    public boolean isToBeReopened() {
        return hasServed;
    }

    @Override
    public Ready turn(long nowMs, long wallMs) {
        List<Ready.Answer> answers = commitSome(wallMs);
        boolean hasWorked = !core.isRecovering() && enterSome();
        if (hasServed && state.stage == Stage.REPAIRING) {
            return new Ready(false, List.of(), answers, List.of(), nowMs + PAUSE_MS);
        }
        Ready ready = core.turn(nowMs, wallMs);
        hasWorked |= advance();
        batch.commit();
        return new Ready(
                ready.mustSync() || hasWorked || !answers.isEmpty(),
                commits.takeSteps(),
                answers,
                ready.frames(),
                hasWorked || !submissions.isEmpty() ? nowMs : ready.wakeAtMs());
    }

    private List<Ready.Answer> commitSome(long wallMs) {
        List<Ready.Answer> answers = new ArrayList<>();
        for (int edits = 0;
                edits < EDITS_PER_TURN && submissions.poll() instanceof Submission next;
                edits += next.edits.size() + 1) {
            Outcome outcome = state.shows()
                    ? answerTo(next.id, next.edits)
                            .orElseGet(() -> commits.commit(next.id, next.edits, core.clock(), wallMs))
                    : new Outcome.Unavailable("recovering", peer.name() + " is recovering its data");
            answers.add(new Ready.Answer(next.request, outcome));
        }
        return answers;
    }

    /** Gives the core what was typed since its repair read the log, faster than more can be typed. Returns whether there was any. */
    private boolean enterSome() {
        int edits = 0;
        enteredClock = new Meta(batch).lastLogged.clock();
        while (edits < 2 * EDITS_PER_TURN
                && enteredClock < state.clock
                && core.hasRoomForCommit()
                && TypedTransaction.after(enteredClock, batch) instanceof TypedTransaction typed) {
            core.enter(typed.stamp(plan), typed.changes(plan), typed.memo());
            enteredClock = typed.clock();
            edits += typed.edits().size() + 1;
        }
        return edits > 0;
    }

    /** Returns whether it has done anything. */
    private boolean advance() {
        if (state.isUpToDate() && isFoundToBeOld()) {
            // Only a core that is opened anew waits for its laptops again.
            hasServed = state.standsInForLaptops();
            state.source = Source.OUTDATED;
        } else if (core.isRecovering()) {
            comparison = null;
            return false;
        } else if (state.stage == Stage.REPAIRING) {
            state.stage = Stage.COMPARING;
            laptops.letIn(core);
        } else if (state.stage == Stage.DONE || !mayCompare()) {
            hasServed = state.stage == Stage.DONE && enteredClock >= state.clock;
            return false;
        } else if (!keepSomeCorrections()) {
            comparison = comparison == null ? new ChangedRows(peer, batch, rows, core) : comparison;
            state.stage = state.source == Source.RECOVERING || comparison.compareSome() ? Stage.DONE : Stage.COMPARING;
        }
        state.save(batch);
        return true;
    }

    /** Returns whether any were left to look at. Those of an old copy may have been undone since. */
    private boolean keepSomeCorrections() {
        List<Change> page = state.source == Source.WHOLE ? correctionsAtHome.get() : List.of();
        core.keepCorrections(page);
        return !page.isEmpty();
    }

    private boolean isFoundToBeOld() {
        return core.deposits().hasGotOwnEntry()
                || (state.stage != Stage.REPAIRING && core.isRecovering())
                || (state.source == Source.RESTORED
                        && core.status().links().stream().anyMatch(Status.Link::connected));
    }

    /** The other campuses' repairs may still bring old rows. */
    private boolean mayCompare() {
        Tau hidden = core.firstHidden();
        return enteredClock >= state.clock && (comparison != null || !(hidden.isOld() || hidden.isRepair()));
    }

    @Override
    public Status status() {
        Status behind = core.status();
        return new Status(
                peer.name(),
                state.shows() ? "ready" : "recovering",
                behind.waitingFor(),
                behind.definition(),
                behind.behind(),
                behind.ahead(),
                state.shows(),
                behind.offline(),
                state.holds,
                state.placeholders,
                new Status.Rows(0, List.of()),
                new Status.Rows(0, List.of()),
                List.of(),
                core.isRecovering() ? state.onOneDisk : Math.min(state.onOneDisk, behind.onOneDisk()),
                behind.lostWith(),
                behind.idle() && !hasServed && submissions.isEmpty() && (core.isRecovering() || !mayCompare()),
                behind.activity() + state.lastStep,
                behind.links());
    }

    @Override
    public void submit(long request, @Nullable String id, List<Edit> edits) {
        submissions.add(new Submission(request, id, edits));
    }

    @Override
    public Optional<Outcome> answerTo(@Nullable String id, List<Edit> edits) {
        return core.answerTo(id, edits);
    }

    @Override
    public List<Value> reserveIds(Table table, int column, int count) {
        List<Value> ids = commits.reserveIds(table, column, count);
        batch.commit();
        return ids;
    }

    @Override
    public void connected(String neighbour, long connection) {
        if (laptops.keepsOut(neighbour)) {
            laptops.connected(neighbour, connection);
        } else {
            core.connected(neighbour, connection);
        }
    }

    @Override
    public void disconnected(String neighbour, long connection) {
        laptops.disconnected(neighbour, connection);
        core.disconnected(neighbour, connection);
    }

    @Override
    public boolean receive(String neighbour, long connection, byte[] frame) {
        if (laptops.keepsOut(neighbour)) {
            laptops.receive(neighbour, connection, frame);
            return true;
        }
        return core.receive(neighbour, connection, frame);
    }

    @Override
    public void heardBusy(String neighbour, long connection) {
        core.heardBusy(neighbour, connection);
    }

    @Override
    public void noteKeys(long revocations, ToLongFunction<String> keyOf) {
        core.noteKeys(revocations, keyOf);
    }

    @Override
    public void setOffline(boolean offline) {
        core.setOffline(offline);
    }

    @Override
    public void close() {
        core.close();
    }

    @Override
    public void took(long ms) {
        core.took(ms);
    }

    @Override
    public List<Hold> held(@Nullable String afterCursor, int limit) {
        return new PictureHolds(peer, batch).page(afterCursor, limit);
    }

    /** The picture knows its rows, but not where they came from. */
    @Override
    public Explanation why(Table table, List<Value> key) {
        return new Explanation(table, key, new PictureSheet(peer, batch, rows).get(table, key), List.of(), List.of());
    }

    @Override
    public Conflicts conflicts(Table table, @Nullable List<Value> afterKey) {
        return new Conflicts(List.of(), 0, null);
    }

    /** Nothing counts as arrived before the core shows it. */
    @Override
    public Search<Optional<Receipt>> receipt(TransactionId transaction, List<TransactionId> carriers) {
        return new Search<>() {
            @Override
            public boolean advance() {
                return false;
            }

            @Override
            public Optional<Receipt> result() {
                return Optional.of(new Receipt(Receipt.State.NOT_YET, null));
            }
        };
    }

    @Override
    public Search<Premises> premises(TransactionId transaction, Mapping mapping, List<List<Long>> witnesses) {
        return core.premises(transaction, mapping, witnesses);
    }

    /** An edition may give rows more columns without a step. */
    @Override
    public long stepSeries() {
        return state.series ^ plan.network.since().clock() << 1;
    }

    @Override
    public LongUnaryOperator streamSeries() {
        long series = stepSeries();
        return _ -> series;
    }

    @Override
    public long lastStep() {
        return state.lastStep;
    }

    @Override
    public long clock() {
        return Math.max(core.clock(), state.clock);
    }

    @Override
    public Optional<List<Step>> steps(long after, int limit) {
        return steps.after(after, limit);
    }

    @Override
    public Optional<Step.Part> part(long step, byte @Nullable [] place) {
        return Optional.empty();
    }

    @Override
    public void forgetSteps(long upTo) {
        steps.forget(upTo);
    }

    @Override
    public List<Step.Change> rows(Table table, @Nullable List<Value> afterKey, int limit) {
        return rows.page(table, afterKey, limit);
    }
}
