package org.crosswalk.engine;

import java.util.*;
import org.crosswalk.admission.*;
import org.crosswalk.completion.Limits;
import org.crosswalk.delivery.*;
import org.crosswalk.meaning.*;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.recovery.Reset;
import org.crosswalk.replay.*;
import org.crosswalk.request.*;
import org.crosswalk.store.*;

/** Wires the layers together, for one life of a peer. */
final class Core implements Post.Taker {
    private record Taken(Message message, Debt debt) {}

    final Plan plan;
    final Limits limits;
    final Batch batch;
    final Meta meta;
    final Replay replay;
    final Rows rows;
    final Curtain curtain;
    final Steps steps;
    final Admission admission;
    final Post post;
    final Gate gate;
    final Jobs jobs;
    final Recovery recovery;
    final IdBlocks idBlocks;
    final IdMaker ids;
    final boolean isRestored;
    private final Map<List<Long>, List<Taken>> rewrites = new TreeMap<>(Comparator.<List<Long>, Long>comparing(List::getFirst).thenComparing(List::getLast));
    /** The links with a message among the rewrites. Their later messages must not overtake it, or they would not see what they need. */
    private final Set<Link> rewriting = new HashSet<>();
    /** By head. It is not stored, so a restart in the middle of a neighbour's repair forgets that order. */
    private final Map<Integer, TreeSet<Long>> repaired = new HashMap<>();
    long wallMs;
    long claimsSent;
    int lastRound;

    Core(Plan plan, Identity identity, Store store, Limits limits, long nonce) {
        this.plan = plan;
        this.limits = limits;
        batch = new Batch(store);
        meta = new Meta(batch);
        meta.series = meta.series == 0 ? nonce >>> 2 | 1 : meta.series;
        batch.setCounter("run " + meta.run, meta.serial + 1);
        meta.run = nonce >>> 36 | 1;
        isRestored = Reset.isRestored(batch);
        replay = new Replay(plan, batch);
        replay.serial = meta.serial;
        rows = replay.rows;
        rows.hiding = curtain = new Curtain(plan, batch, rows);
        steps = new Steps(plan, batch, meta);
        admission = new Admission(plan, batch, meta, rows, curtain, steps);
        post = new Post(plan, batch, meta, limits, identity.peerKey(), this);
        gate = new Gate(plan, batch, rows, curtain, post.pages);
        jobs = new Jobs(this);
        recovery = new Recovery(this);
        idBlocks = new IdBlocks(identity.idRange(), identity.name(), plan.peers, isRestored, nonce);
        ids = new IdMaker(idBlocks, identity.peerKey(), nonce);
        admission.load();
        steps.fresh.clear();
        save();
    }

    void save() {
        rows.flush(jobs.oldestRead());
        meta.serial = replay.serial;
        meta.save(batch);
        batch.commit();
    }

    long drawStamp(boolean isRepair) {
        do {
            meta.clock = Math.max(meta.clock + 1, Tau.clockAt(wallMs));
        } while (Tau.isRepair(Tau.stamp(meta.clock, 0)) != isRepair);
        return meta.lastStamp = Tau.stamp(meta.clock, plan.self);
    }

    Sheet sheet() {
        return new Sheet(plan, rows, admission.view, admission.constraints);
    }

    Outcome answerTo(String id, List<Edit> edits) {
        if (id == null || !(batch.get(Space.REQUEST.key().text(id)) instanceof byte[] record)) {
            return null;
        }
        Decoder in = new Decoder(record);
        long stamp = in.fixed64();
        return Memo.read(id, in).answer(edits, plan.name(stamp), HexFormat.of().toHexDigits(stamp));
    }

    Outcome commit(String id, List<Edit> edits) {
        if (answerTo(id, edits) instanceof Outcome earlier) {
            return earlier;
        }
        Sheet sheet = sheet();
        Intake intake = Intake.of(id, edits, sheet, sheet, ids, batch);
        if (!(intake instanceof Intake.Accepted accepted)) {
            return ((Intake.Refused) intake).refusal();
        }
        long stamp = drawStamp(false);
        Editor editor = new Editor(this, sheet, stamp);
        Edit.Undo undo = edits.size() == 1 && edits.getFirst() instanceof Edit.Undo only ? only : null;
        List<Change> changes;
        try {
            if (undo != null) {
                changes = new Undo(this, undo, stamp).changes();
            } else {
                accepted.forEachChange(sheet, sheet::run);
                changes = editor.changes();
            }
        } catch (Refusal refusal) {
            return refusal.outcome;
        }
        batch.mark();
        Arrival arrival = new Arrival(gate, replay, stamp, Arrival.Kind.OWN, 0);
        Firing firing = replay.apply(changes, arrival);
        if (admission.tryOwn(arrival.main(), undo != null, editor::objection) instanceof Outcome.Refused refused) {
            gate.drop(arrival);
            replay.undo();
            batch.undo();
            return refused;
        }
        batch.keep();
        gate.file(arrival, false);
        admission.showOwn(arrival.main());
        log(stamp, changes, accepted.memo());
        jobs.fire(firing, post.outboxes.newRoot(stamp), 0, stamp, changes.size());
        return new Outcome.Committed(plan.name(stamp), HexFormat.of().toHexDigits(stamp), accepted.generated());
    }

    /** Runs a transaction as another copy of this peer has logged it. It cannot be refused, only held. */
    void enter(long stamp, byte[] logged) {
        Decoder in = new Decoder(logged);
        in.number();
        List<Change> changes = in.list(() -> Change.read(in, stamp));
        changes.forEach(change -> change.at(plan.rels.get(change.head), 0, change.edit));
        meta.clock = Tau.clock(meta.lastStamp = stamp);
        Arrival arrival = new Arrival(gate, replay, stamp, Arrival.Kind.OWN, 0);
        Firing firing = replay.apply(changes, arrival);
        gate.file(arrival, false);
        admission.show(List.of(arrival.main()));
        log(stamp, changes, null);
        jobs.fire(firing, post.outboxes.newRoot(stamp), 0, stamp, changes.size());
    }

    private void log(long stamp, List<Change> changes, Memo memo) {
        Encoder entry = new Encoder(96 + 64 * changes.size()).number(meta.lastLogged).number(changes.size());
        for (Change change : changes) {
            change.write(entry, stamp);
        }
        if (memo != null) {
            byte[] record = memo.write(new Encoder().fixed64(stamp)).toBytes();
            batch.put(Space.REQUEST.key().text(memo.id()), record);
            entry.text(memo.id()).bytes(record);
        }
        post.deposits.log(stamp, entry.toBytes());
    }

    @Override
    public void take(Link link, Message message, Debt debt) {
        post.outboxes.begin(debt);
        for (Change change : message.changes()) {
            change.at(plan.landing(change.head), link.feed, change.edit);
            meta.clock = Math.max(meta.clock, Tau.clock(change.tau));
            lastRound = Math.max(lastRound, Tau.round(change.tau));
        }
        if (message.changes().stream().anyMatch(change -> change.count < 0 && (change.kind != Change.COUNT || Tau.txn(change.tau) != message.wave()))
                || (rewriting.contains(link) || rewrites.containsKey(List.of(message.wave(), (long) message.inherited()))) && !message.changes().isEmpty()) {
            rewriting.add(link);
            rewrites.computeIfAbsent(List.of(message.wave(), (long) message.inherited()), _ -> new ArrayList<>()).add(new Taken(message, debt));
            return;
        }
        if (message.changes().isEmpty()) {
            applyRewrites();
        } else {
            apply(message.changes(), message.rests(), message.wave(), message.inherited(), debt);
        }
        link.hasSupplied |= message.is(Message.SUPPLIED);
        if (message.is(Message.SWEEP)) {
            jobs.sweep(link, debt, message.wave());
        }
        post.outboxes.finish(debt);
    }

    /**
     * The messages of one turn that rewrite the past for one wave are applied as one. Each by itself would send a rewrite of its own round every
     * cycle, and their number would double with each lap. The last one's debt keeps the wave open for all.
     */
    void applyRewrites() {
        for (List<Taken> some : rewrites.values()) {
            Message last = some.getLast().message;
            apply(some.stream().flatMap(taken -> taken.message.changes().stream()).toList(),
                    some.stream().flatMap(taken -> taken.message.rests().stream()).toList(), last.wave(), last.inherited(), some.getLast().debt);
            some.forEach(taken -> post.outboxes.finish(taken.debt));
        }
        rewrites.clear();
        rewriting.clear();
    }

    /** Stores changes behind the curtain, and sends on what follows from them. */
    void apply(List<Change> changes, Collection<Long> rests, long wave, int flags, Debt debt) {
        long sent = wave;
        if (meta.isRecovering) {
            wave = meta.repair;
            flags = Message.REPAIR;
            debt = post.outboxes.root(wave);
        }
        Arrival arrival = new Arrival(gate, replay, wave,
                meta.isRecovering ? Arrival.Kind.SUPPLY : (flags & Message.REPAIR) != 0 ? Arrival.Kind.REPAIR : Arrival.Kind.REMOTE, Message.via(flags));
        Firing firing = replay.apply(changes, arrival);
        arrival.restsOn(rests);
        arrival.restsOn(predecessors(changes, wave));
        if ((flags & Message.REPAIR) != 0) {
            rests.forEach(rest -> arrival.order(rest, sent));
            orderResolved(changes, arrival);
        }
        gate.file(arrival, !meta.isRecovering);
        if (meta.isRecovering) {
            arrival.main().uncover(curtain, batch);
        }
        jobs.fire(firing, debt, flags, wave, changes.size());
    }

    /** Rows whose ids were resolved elsewhere show in the order in which they were sent, or readers would see two ids for one thing. */
    private List<Long> predecessors(List<Change> changes, long wave) {
        List<Long> waves = new ArrayList<>(0);
        for (Change change : changes) {
            if (plan.bringsResolvedIds(change.head) && batch.counter("last wave of " + change.head) != wave) {
                waves.add(batch.counter("last wave of " + change.head));
                batch.setCounter("last wave of " + change.head, wave);
            }
        }
        return waves;
    }

    /** A repair sends such rows in no order, so their open transactions are put in that of their stamps. */
    private void orderResolved(List<Change> changes, Arrival arrival) {
        for (Change change : changes) {
            if (plan.bringsResolvedIds(change.head)) {
                TreeSet<Long> open = repaired.computeIfAbsent(change.head, _ -> new TreeSet<>());
                while (!open.isEmpty() && !arrival.isApart(open.first())) {
                    open.pollFirst();
                }
                long txn = Tau.txn(change.tau);
                if (arrival.isApart(txn) && open.add(txn)) {
                    arrival.order(Objects.requireNonNullElse(open.lower(txn), txn), txn);
                    arrival.order(txn, Objects.requireNonNullElse(open.higher(txn), txn));
                }
                if (!open.isEmpty()) {
                    batch.setCounter("last wave of " + change.head, open.last());
                }
            }
        }
    }

    @Override
    public void resend(Link link) {
        link.resentAt = replay.nextSerial();
        jobs.fire(new Firing(plan, rows, link.resentAt, link.resentAt, Stage.ONWARD, link.peer), null, Message.REPAIR, 0, 0);
    }

    void show() {
        List<Slip> slips = meta.isRecovering ? List.of() : gate.decide();
        if (!slips.isEmpty()) {
            admission.show(slips);
        }
    }
}
