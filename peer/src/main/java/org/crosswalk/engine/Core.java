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
    final Mending mending;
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
        mending = new Mending(this);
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
        jobs.fire(firing, root(stamp, changes), 0, stamp, changes.size());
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

    private Debt root(long stamp, List<Change> changes) {
        Debt root = post.outboxes.newRoot(stamp);
        for (Change change : changes) {
            long insert = change.body.root();
            if (insert != stamp && Tau.clock(insert) > 1 && !post.pages.isClosed(insert)) {
                (root.inserts = root.inserts == null ? new HashMap<>() : root.inserts).put(change.edit, insert);
            }
        }
        return root;
    }

    @Override
    public void take(Link link, Incoming incoming) {
        for (Change change : incoming.message().changes()) {
            meta.clock = Math.max(meta.clock, Tau.clock(change.tau));
            lastRound = Math.max(lastRound, Tau.round(change.tau));
        }
        if (meta.isRecovering) {
            recovery.take(link, incoming);
        } else if (link.isMending) {
            mending.take(link, incoming);
        } else {
            work(link, incoming, incoming.message().changes());
        }
    }

    /** Stores what is news in a message behind the curtain, and sends on what follows from it. With null it is only answered. */
    void work(Link link, Incoming incoming, List<Change> news) {
        Message message = incoming.message();
        Debt debt = post.outboxes.debtFor(link, incoming);
        debt.riders = message.riders();
        post.outboxes.begin(debt);
        if (news != null && !(news.isEmpty() && message.changes().isEmpty())) {
            jobs.fire(hide(link, incoming, news), debt, message.inherited(), message.wave(), news.size());
        }
        post.outboxes.finish(debt);
    }

    Firing hide(Link link, Incoming incoming, List<Change> changes) {
        Message message = incoming.message();
        Arrival arrival = new Arrival(gate, replay, message.wave(), message.is(Message.REPAIR) ? Arrival.Kind.REPAIR : Arrival.Kind.REMOTE, Message.via(message.flags()));
        Firing firing = replay.apply(changes, arrival);
        arrival.cameBy(link, incoming);
        gate.file(arrival, true);
        return firing;
    }

    void shelve(Link link, Incoming incoming) {
        batch.put(Space.SHELF.key().number(link.index).fixed64(incoming.seq()), new Encoder().octet(incoming.flags()).bytes(incoming.body()));
    }

    /** From this one on, with about so many changes. */
    List<Incoming> shelved(Link link, long first, int changes) {
        List<Incoming> some = new ArrayList<>();
        int[] left = {changes};
        batch.scan(Space.SHELF.key().number(link.index), Space.SHELF.key().number(link.index).fixed64(first), (key, value) -> {
            Decoder in = new Decoder(value);
            some.add(Incoming.of(plan, link, new Decoder(key, key.length - Long.BYTES).fixed64(), in.octet(), in.bytes()));
            return (left[0] -= some.getLast().message().changes().size() + 1) > 0;
        });
        return some;
    }

    /** Visits these records, and deletes them. */
    void drain(Encoder prefix, java.util.function.BiConsumer<byte[], byte[]> visitor) {
        List<byte[]> keys = new ArrayList<>();
        batch.forEach(prefix, visitor.andThen((key, _) -> keys.add(key)));
        keys.forEach(batch::delete);
    }

    @Override
    public void repair(Link link) {
        jobs.orphan(link);
        mending.begin(link);
        link.resentAt = replay.nextSerial();
        jobs.queue(new Firing(plan, rows, link.resentAt, link.resentAt, false, link.peer), null, Message.BASE, 0);
    }

    /** A laptop's seals vouch for all that was sent before them, so it shows nothing while some of that is on the shelf. */
    boolean isBlind() {
        return meta.isRecovering || post.outboxes.isWard && post.links.getFirst().isMending;
    }

    void show() {
        List<Slip> slips = isBlind() ? List.of() : gate.decide();
        if (!slips.isEmpty()) {
            admission.show(slips);
        }
        for (Slip slip : slips) {
            if (slip.era != 0) {
                post.shown(slip.era, slip.seq, post.pages.isStuck(slip.wave));
            }
        }
    }
}
