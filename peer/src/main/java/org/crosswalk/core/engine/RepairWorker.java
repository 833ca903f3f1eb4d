package org.crosswalk.core.engine;

import com.google.common.collect.Lists;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.crosswalk.core.delivery.Message;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.KeptCorrection;
import org.crosswalk.core.recovery.Recovery;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Firing;
import org.crosswalk.core.replay.FrozenSpeaker;

/** Does for a recovery what only the engine can. */
record RepairWorker(Core core) implements Recovery.Worker {
    @Override
    public void replay(List<Change> changes) {
        changes.stream()
                .flatMap(change -> Arrays.stream(change.key))
                .forEach(value -> core.idBlocks.noteEntered(value, core.batch));
        changes.removeIf(Change::isLateStart);
        changes.stream().filter(Change::isVerdict).forEach(core.laptops.verdicts::noteLogged);
        changes.removeIf(Change::isVerdict);
        List<Change> frozen = changes.stream().filter(Change::isFrozenSpeaker).toList();
        changes.removeIf(Change::isFrozenSpeaker);
        frozen.forEach(speaker -> changes.addAll(core.replay.keptRows.restore(FrozenSpeaker.of(speaker))));
        // The disk may have been lost before it could log the end of these.
        changes.removeIf(change -> change.body.is(Claim.KEPT) && !KeptCorrection.hasAWay(change.body, change.rel));
        changes.removeIf(change -> UnfrozenRows.isReleased(core, change));
        core.apply(changes, Set.of(), core.meta.repair, Message.REPAIR, null);
        KeptMoves.listDeleted(core, changes);
    }

    @Override
    public void startLate(Change start) {
        LateStarts.note(core.batch, start);
        core.plan.startLate(LateStarts.all(core.batch));
    }

    @Override
    public void speak(Firing firing) {
        core.jobs.fire(firing, core.delivery.outboxes.root(core.meta.repair), Message.REPAIR, core.meta.repair, 0);
    }

    @Override
    public void restoreHistory(byte[] page) {
        core.history.sources.kept().restore(page);
    }

    @Override
    public void date(List<Change> changes) {
        core.history.losses.date(Lists.transform(changes, change -> change.tau.txn()));
    }

    @Override
    public boolean hasJobs() {
        return !core.jobs.isEmpty();
    }
}
