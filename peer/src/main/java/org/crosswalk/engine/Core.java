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
        rows.hiding = curtain = new Curtain(batch);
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

    Editor editor() {
        return new Editor(plan, rows, curtain, admission.constraints);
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
        Editor editor = editor();
        Intake intake = Intake.of(id, edits, editor, editor, ids, batch);
        if (!(intake instanceof Intake.Accepted accepted)) {
            return ((Intake.Refused) intake).refusal();
        }
        long stamp = drawStamp(false);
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
        if (admission.tryOwn(arrival.main()) instanceof Outcome.Refused refused) {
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
        if (!message.changes().isEmpty()) {
            apply(message.changes(), message.rests(), message.wave(), message.inherited(), debt);
        }
        link.hasSupplied |= message.is(Message.SUPPLIED);
        if (message.is(Message.SWEEP)) {
            jobs.sweep(link, debt, message.wave());
        }
        post.outboxes.finish(debt);
    }

    /** Stores changes behind the curtain, and sends on what follows from them. */
    void apply(List<Change> changes, Collection<Long> rests, long wave, int flags, Debt debt) {
        if (meta.isRecovering) {
            wave = meta.repair;
            flags = Message.REPAIR;
            debt = post.outboxes.root(wave);
        }
        Arrival arrival = new Arrival(gate, replay, wave,
                meta.isRecovering ? Arrival.Kind.SUPPLY : (flags & Message.REPAIR) != 0 ? Arrival.Kind.REPAIR : Arrival.Kind.REMOTE, Message.via(flags));
        Firing firing = replay.apply(changes, arrival);
        arrival.restsOn(rests);
        gate.file(arrival, !meta.isRecovering);
        if (meta.isRecovering) {
            arrival.main().uncover(curtain, batch);
        }
        jobs.fire(firing, debt, flags, wave, changes.size());
    }

    @Override
    public void resend(Link link) {
        link.resentAt = replay.nextSerial();
        jobs.fire(new Firing(plan, rows, link.resentAt, link.resentAt, false, link.peer), null, Message.REPAIR, 0, 0);
    }

    void show() {
        List<Slip> slips = meta.isRecovering ? List.of() : gate.decide();
        if (!slips.isEmpty()) {
            admission.show(slips);
        }
    }
}
