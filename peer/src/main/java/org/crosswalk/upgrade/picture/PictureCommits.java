package org.crosswalk.upgrade.picture;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.lineage.StampClock;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.request.IdBlocks;
import org.crosswalk.core.request.IdMaker;
import org.crosswalk.core.request.Intake;
import org.crosswalk.core.request.Memo;
import org.crosswalk.core.request.Signatures;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Takes this peer's own transactions on the picture. */
final class PictureCommits {
    private final Plan plan;
    private final Peer peer;
    private final Batch batch;
    private final PictureState state;
    private final PictureRows rows;
    private final IdBlocks idBlocks;
    private final IdMaker ids;
    /** It only counts for {@link #stamps}, and is never saved. */
    private final Meta clock;

    private final StampClock stamps;
    private List<Step> fresh = new ArrayList<>();

    PictureCommits(Plan plan, Identity identity, Batch batch, PictureState state) {
        this.plan = plan;
        this.batch = batch;
        this.state = state;
        peer = Picture.peerOf(plan);
        rows = new PictureRows(batch, state);
        boolean isRestored = state.source != PictureState.Source.WHOLE;
        idBlocks = new IdBlocks(identity.idRange(), peer.name(), plan.peers, isRestored, identity.nonce());
        ids = new IdMaker(idBlocks, identity.peerKey(), identity.nonce());
        clock = new Meta(batch);
        stamps = new StampClock(plan.self, clock, isRestored);
    }

    List<Value> reserveIds(Table table, int column, int count) {
        return ids.reserve(table, column, count, new PictureSheet(peer, batch, rows), batch);
    }

    /** The steps that have been made since the last call. */
    List<Step> takeSteps() {
        List<Step> taken = fresh;
        fresh = new ArrayList<>();
        return taken;
    }

    /** @param coreClock its stamp is to be later */
    Outcome commit(@Nullable String id, List<Edit> edits, long coreClock, long wallMs) {
        idBlocks.noteTime(wallMs);
        if (Intake.rightsIn(edits) != null) {
            return new Outcome.Refused(
                    ForbiddenException.CODE,
                    peer.name() + " is being upgraded. Until that has ended, only its own token may edit");
        }
        if (edits.stream().anyMatch(Edit.Undo.class::isInstance)) {
            return new Outcome.Refused(
                    "cannot_undo",
                    peer.name()
                            + " is being upgraded. It can undo again once it has met the other campuses with this release");
        }
        PictureSheet sheet = new PictureSheet(peer, batch, rows);
        Intake intake = Intake.of(id, edits, sheet, sheet, ids, batch);
        if (!(intake instanceof Intake.Accepted accepted)) {
            return ((Intake.Refused) intake).refusal();
        }
        List<Step.Change> changes;
        batch.mark();
        try {
            accepted.forEachChange(sheet, edit -> sheet.run((Edit.OfRow) edit));
            changes = sheet.finish(edits);
        } catch (PictureSheet.Refusal refusal) {
            batch.undo();
            return refusal.outcome;
        }
        batch.keep();
        clock.clock = Math.max(state.clock, coreClock);
        Tau stamp = stamps.forTransaction(wallMs);
        new TypedTransaction(stamp.clock(), sheet.takeEdits(plan, stamp.clock()), accepted.memo()).save(batch);
        Signatures.put(stamp.clock(), accepted.signature(), batch);
        if (accepted.memo() instanceof Memo memo) {
            var _ = LogWriter.putAnswer(batch, stamp, memo);
        }
        if (!changes.isEmpty()) {
            fresh.add(new PictureSteps(peer, batch, state).add(plan.name(stamp), changes));
        }
        state.clock = stamp.clock();
        state.onOneDisk++;
        state.save(batch);
        // The core looks for first answers in the store, and the next request may repeat this one.
        batch.commit();
        return new Outcome.Committed(plan.name(stamp), stamp.sortable(), accepted.generated());
    }
}
