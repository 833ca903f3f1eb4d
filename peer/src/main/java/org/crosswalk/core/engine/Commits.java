package org.crosswalk.core.engine;

import java.util.List;
import org.crosswalk.core.admission.waiting.Arrival;
import org.crosswalk.core.edit.Editor;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Firing;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.upgrade.names.OldIds;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.request.Intake;
import org.crosswalk.request.Memo;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;
import org.jspecify.annotations.Nullable;

/** Runs this peer's own transactions. Each is checked, shown and logged in one turn, and what it says to other peers follows in slices. */
final class Commits {
    private final Core core;

    Commits(Core core) {
        this.core = core;
    }

    /** The answer that a request with this id has had, or null. */
    @Nullable
    Outcome answerTo(@Nullable String id, List<Edit> edits) {
        if (id == null || !(core.batch.get(Space.REQUEST.key().text(id)) instanceof byte[] record)) {
            return null;
        }
        Decoder in = new Decoder(record);
        Tau stamp = in.tau();
        String text =
                stamp.isOld() ? OldIds.stamp(stamp.clock(), core.plan.peers.get(core.plan.self)) : stamp.sortable();
        return Memo.read(id, in).answer(edits, core.plan.name(stamp), text);
    }

    Outcome commit(@Nullable String id, List<Edit> edits) {
        if (answerTo(id, edits) instanceof Outcome earlier) {
            return earlier;
        }
        Editor editor = core.editor();
        Intake intake = Intake.of(id, edits, editor, editor, core.ids, core.batch);
        if (!(intake instanceof Intake.Accepted accepted)) {
            return ((Intake.Refused) intake).refusal();
        }
        Tau stamp = core.clock.forTransaction(core.delivery.wallMs());
        List<Change> changes;
        try {
            accepted.forEachChange(editor, editor::run);
            changes = editor.changes(stamp, accepted.expects());
        } catch (Editor.Refusal refusal) {
            return refusal.outcome;
        }
        return tryAndShow(stamp, changes, editor, accepted);
    }

    /** Only the rules within this peer and its constraints can still refuse it, and then nothing of it is left. */
    private Outcome tryAndShow(Tau stamp, List<Change> changes, Editor editor, Intake.Accepted accepted) {
        core.batch.mark();
        Arrival arrival = new Arrival(core.gate, core.replay, stamp, Arrival.Kind.OWN, 0);
        Firing firing = core.replay.apply(changes, arrival);
        Outcome.Refused unseen = editor.checkThatAllShows();
        if ((unseen != null ? unseen : core.holds.tryOwn(arrival.main())) instanceof Outcome.Refused refused) {
            core.gate.drop(arrival);
            core.replay.undo();
            core.batch.undo();
            return refused;
        }
        core.batch.keep();
        core.gate.file(arrival, false);
        core.holds.showOwn(arrival.main());
        log(stamp, changes, accepted.memo());
        core.jobs.fire(firing, core.delivery.outboxes.newRoot(stamp), 0, stamp, changes.size());
        return new Outcome.Committed(core.plan.name(stamp), stamp.sortable(), accepted.generated());
    }

    /** Runs a transaction that has been acknowledged already. It cannot be refused, only held. */
    void enter(Tau stamp, List<Change> changes, @Nullable Memo memo) {
        core.meta.lastStamp = stamp;
        core.meta.clock = Math.max(core.meta.clock, stamp.clock());
        Arrival arrival = new Arrival(core.gate, core.replay, stamp, Arrival.Kind.OWN, 0);
        Firing firing = core.replay.apply(changes, arrival);
        core.gate.file(arrival, false);
        core.holds.show(List.of(arrival.main()));
        log(stamp, changes, memo);
        core.jobs.fire(firing, core.delivery.outboxes.newRoot(stamp), 0, stamp, changes.size());
    }

    void log(Tau stamp, List<Change> changes, @Nullable Memo memo) {
        Encoder entry =
                new Encoder(96 + 64 * changes.size()).tau(core.meta.lastLogged).number(changes.size());
        for (Change change : changes) {
            change.write(entry, stamp);
        }
        if (memo != null) {
            byte[] record = memo.write(new Encoder().tau(stamp)).toBytes();
            core.batch.put(Space.REQUEST.key().text(memo.id()), record);
            entry.text(memo.id()).bytes(record);
        }
        core.delivery.deposits.log().append(stamp, entry.toBytes());
    }
}
