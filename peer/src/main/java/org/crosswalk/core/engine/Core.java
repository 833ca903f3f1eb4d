package org.crosswalk.core.engine;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Steps;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Holds;
import org.crosswalk.core.admission.waiting.Arrival;
import org.crosswalk.core.admission.waiting.Gate;
import org.crosswalk.core.delivery.Debt;
import org.crosswalk.core.delivery.Delivery;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.delivery.Message;
import org.crosswalk.core.edit.Editor;
import org.crosswalk.core.lineage.DiskState;
import org.crosswalk.core.lineage.Runs;
import org.crosswalk.core.lineage.StampClock;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Firing;
import org.crosswalk.core.replay.Replay;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.engine.Identity;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Ids;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.request.IdBlocks;
import org.crosswalk.request.IdMaker;
import org.crosswalk.request.Intake;
import org.crosswalk.request.Memo;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Store;
import org.crosswalk.value.Tau;
import org.jspecify.annotations.Nullable;

/** Wires the layers together, for one life of a peer. */
final class Core implements Delivery.Taker {
    private record Taken(
            Link link, Message message, @Nullable Debt debt) {}

    final Plan plan;
    final Limits limits;
    final Batch batch;
    final Meta meta;
    final Replay replay;
    final Rows rows;
    final Visibility visibility;
    final Steps steps;
    final Holds holds;
    final Delivery delivery;
    final Gate gate;
    final Budget budget;
    final Jobs jobs;
    final Recovery recovery;
    final IdBlocks idBlocks;
    final IdMaker ids;
    final Runs runs;
    final StampClock clock;
    final boolean isRestored;
    long claimsSent;
    int lastRound;

    private final List<Taken> taken = new ArrayList<>();

    Core(Plan plan, Identity identity, Store store, Limits limits, long nonce) {
        this.plan = plan;
        this.limits = limits;
        batch = new Batch(store);
        meta = new Meta(batch);
        runs = new Runs(batch, meta, nonce);
        isRestored = DiskState.isRestored(batch);
        clock = new StampClock(plan.self, meta, isRestored);
        replay = new Replay(plan, batch, limits);
        replay.serial = meta.serial;
        rows = replay.rows;
        rows.hiding = visibility = new Visibility(plan, batch, rows);
        steps = new Steps(plan, batch, meta);
        holds = new Holds(plan, batch, meta, rows, visibility, steps);
        delivery = new Delivery(plan, batch, meta, limits, identity.peerKey(), this);
        gate = new Gate(plan, batch, rows, visibility, delivery.pages);
        budget = new Budget(replay);
        jobs = new Jobs(this);
        recovery = new Recovery(this);
        idBlocks = new IdBlocks(identity.idRange(), identity.name(), plan.peers, isRestored, nonce);
        ids = new IdMaker(idBlocks, identity.peerKey(), nonce);
        Uptake uptake = new Uptake(this);
        uptake.prepare();
        holds.load();
        uptake.finish();
        steps.takeFresh();
        save();
    }

    void save() {
        rows.flush();
        meta.serial = replay.serial;
        meta.save(batch);
        batch.commit();
    }

    Editor editor() {
        return new Editor(plan, rows, visibility, holds.constraints());
    }

    @Nullable
    Outcome answerTo(@Nullable String id, List<Edit> edits) {
        if (id == null || !(batch.get(Space.REQUEST.key().text(id)) instanceof byte[] record)) {
            return null;
        }
        Decoder in = new Decoder(record);
        Tau stamp = in.tau();
        String text = stamp.isOld()
                ? new Stamp(stamp.clock(), Ids.of(plan.peers.get(plan.self))).toString()
                : stamp.sortable();
        return Memo.read(id, in).answer(edits, plan.name(stamp), text);
    }

    Outcome commit(@Nullable String id, List<Edit> edits) {
        if (answerTo(id, edits) instanceof Outcome earlier) {
            return earlier;
        }
        Editor editor = editor();
        Intake intake = Intake.of(id, edits, editor, editor, ids, batch);
        if (!(intake instanceof Intake.Accepted accepted)) {
            return ((Intake.Refused) intake).refusal();
        }
        Tau stamp = clock.forTransaction(delivery.wallMs());
        List<Change> changes;
        try {
            accepted.forEachChange(editor, editor::run);
            changes = editor.changes(stamp);
        } catch (Editor.Refusal refusal) {
            return refusal.outcome;
        }
        batch.mark();
        Arrival arrival = new Arrival(gate, replay, stamp, Arrival.Kind.OWN, 0);
        Firing firing = replay.apply(changes, arrival);
        Outcome.Refused unseen = editor.checkThatAllShows();
        if ((unseen != null ? unseen : holds.tryOwn(arrival.main())) instanceof Outcome.Refused refused) {
            gate.drop(arrival);
            replay.undo();
            batch.undo();
            return refused;
        }
        batch.keep();
        gate.file(arrival, false);
        holds.showOwn(arrival.main());
        log(stamp, changes, accepted.memo());
        jobs.fire(firing, delivery.outboxes.newRoot(stamp), 0, stamp, changes.size());
        return new Outcome.Committed(plan.name(stamp), stamp.sortable(), accepted.generated());
    }

    /** Runs a transaction as another copy of this peer has logged it. It cannot be refused, only held. */
    void enter(Tau stamp, byte[] logged) {
        List<Change> changes = Change.readLogged(plan, stamp, logged);
        meta.lastStamp = stamp;
        meta.clock = stamp.clock();
        Arrival arrival = new Arrival(gate, replay, stamp, Arrival.Kind.OWN, 0);
        Firing firing = replay.apply(changes, arrival);
        gate.file(arrival, false);
        holds.show(List.of(arrival.main()));
        log(stamp, changes, null);
        jobs.fire(firing, delivery.outboxes.newRoot(stamp), 0, stamp, changes.size());
    }

    void log(Tau stamp, List<Change> changes, @Nullable Memo memo) {
        Encoder entry =
                new Encoder(96 + 64 * changes.size()).tau(meta.lastLogged).number(changes.size());
        for (Change change : changes) {
            change.write(entry, stamp);
        }
        if (memo != null) {
            byte[] record = memo.write(new Encoder().tau(stamp)).toBytes();
            batch.put(Space.REQUEST.key().text(memo.id()), record);
            entry.text(memo.id()).bytes(record);
        }
        delivery.deposits.log().append(stamp, entry.toBytes());
    }

    @Override
    public void take(Link link, Message message, @Nullable Debt debt) {
        delivery.outboxes.begin(debt);
        for (Change change : message.changes()) {
            change.at(change.landing(plan), link.feed, change.edit);
            meta.clock = Math.max(meta.clock, change.tau.clock());
            lastRound = Math.max(lastRound, change.tau.round());
        }
        if (meta.isRecovering) {
            recovery.note(link, message);
        }
        taken.add(new Taken(link, message, debt));
    }

    /**
     * Applies the messages of this turn. Those of one wave are all stored before any speaker runs, so that an event and its retraction
     * meet. Sent on one by one, they would chase each other round cycles and multiply.
     */
    void applyTaken() {
        List<List<Taken>> groups = new ArrayList<>();
        Map<List<Object>, Integer> lastOfWave = new HashMap<>();
        Map<Link, Integer> lastOfLink = new HashMap<>();
        for (Taken next : taken) {
            int at = lastOfWave.compute(
                    List.of(next.message.wave(), next.message.inherited()),
                    (_, last) ->
                            last != null && (last >= lastOfLink.getOrDefault(next.link, 0) || isOfThePast(next.message))
                                    ? last
                                    : groups.size());
            if (at == groups.size()) {
                groups.add(new ArrayList<>(1));
            }
            groups.get(at).add(next);
            lastOfLink.merge(next.link, at, Math::max);
        }
        taken.clear();
        for (List<Taken> group : groups) {
            List<Runnable> firings = new ArrayList<>(1);
            for (Taken each : group) {
                if (!each.message.changes().isEmpty() && !each.message.is(Message.CREDIT)) {
                    firings.add(store(
                            each.message.changes(),
                            each.message.rests(),
                            each.message.wave(),
                            each.message.inherited(),
                            each.debt));
                }
            }
            firings.forEach(Runnable::run);
            group.forEach(this::finish);
        }
    }

    /** Only such a message may pass others of its link. */
    private static boolean isOfThePast(Message message) {
        return !message.changes().isEmpty()
                && message.changes().stream()
                        .allMatch(change -> !change.tau.txn().equals(message.wave()));
    }

    private void finish(Taken each) {
        if (each.message.is(Message.SWEEP)) {
            jobs.sweep(each.link, each.debt, each.message.wave());
        }
        delivery.outboxes.finish(each.debt);
    }

    /** Stores changes behind the curtain, and sends on what follows from them. */
    void apply(List<Change> changes, Collection<Tau> rests, Tau wave, int flags, @Nullable Debt debt) {
        store(changes, rests, wave, flags, debt).run();
    }

    /** Returns how to send on. */
    private Runnable store(
            List<Change> changes, Collection<Tau> rests, Tau itsWave, int itsFlags, @Nullable Debt itsDebt) {
        Tau wave = meta.isRecovering ? meta.repair : itsWave;
        int flags = meta.isRecovering ? Message.REPAIR | (itsFlags & Message.PACED) : itsFlags;
        Debt debt = meta.isRecovering ? delivery.outboxes.root(wave) : itsDebt;
        Arrival arrival = new Arrival(
                gate,
                replay,
                wave,
                meta.isRecovering
                        ? Arrival.Kind.SUPPLY
                        : (flags & Message.REPAIR) != 0 ? Arrival.Kind.REPAIR : Arrival.Kind.REMOTE,
                Message.via(flags));
        Firing firing = replay.apply(changes, arrival);
        arrival.restsOn(rests);
        gate.file(arrival, !meta.isRecovering);
        if (meta.isRecovering) {
            arrival.main().uncover(visibility, batch);
        }
        return () -> jobs.fire(firing, debt, flags, wave, changes.size());
    }

    @Override
    public void resend(Link link) {
        recovery.willResend(link);
        link.resentAt = replay.nextSerial();
        jobs.resend(link, link.resentAt);
    }

    void show() {
        List<PendingWrite> slips = meta.isRecovering ? List.of() : gate.decide();
        if (!slips.isEmpty()) {
            holds.show(slips);
        }
    }
}
