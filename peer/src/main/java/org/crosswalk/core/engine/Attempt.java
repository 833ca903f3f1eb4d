package org.crosswalk.core.engine;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.function.BiFunction;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Steps;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Constraints;
import org.crosswalk.core.admission.waiting.Arrival;
import org.crosswalk.core.admission.waiting.Gate;
import org.crosswalk.core.delivery.Refusals;
import org.crosswalk.core.edit.Editor;
import org.crosswalk.core.laptops.OwnEdits;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Firing;
import org.crosswalk.core.replay.Replay;
import org.crosswalk.core.request.IdMaker;
import org.crosswalk.core.request.Intake;
import org.crosswalk.core.request.VisibleRows;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.rights.ForbiddenException;
import org.crosswalk.model.rights.Rights;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Runs an own transaction up to where only its constraints could still refuse it, on the peer's rows or on a branch of them. */
final class Attempt {
    private final Plan plan;
    private final Steps steps;
    private final Commits commits;
    private final Refusals refusals;
    private final Visibility visibility;
    private final Tau stamp;
    private final Meta meta;
    private final Replay replay;
    private final Editor editor;
    private final Arrival arrival;

    /** What has come of it. */
    record Result(Tau stamp, Intake.Accepted request, List<Change> changes, Arrival arrival, Firing firing) {}

    private @Nullable Result result;
    private boolean hasApplied;
    private Tau bound = Tau.NONE;

    Attempt(Core core, Replay replay, Visibility visibility, Constraints constraints, Tau stamp) {
        plan = core.plan;
        steps = core.steps;
        commits = core.commits;
        refusals = core.delivery.refusals;
        this.stamp = stamp;
        meta = core.meta;
        this.visibility = visibility;
        this.replay = replay;
        editor = new Editor(core.plan, replay.rows, visibility, constraints);
        editor.noteRefused(refusals::has);
        editor.noteHeard(meta.heardUpTo == 0 ? Tau.NONE : Tau.stamp(meta.heardUpTo + 1, core.plan.self));
        arrival = new Arrival(core.gate, visibility, replay, stamp, Arrival.Kind.OWN, 0);
    }

    /** Returns null if it is to be committed. */
    Outcome.@Nullable Refused run(
            Submission submission,
            IdMaker ids,
            BiFunction<PendingWrite, Boolean, Outcome.@Nullable Refused> constraints) {
        VisibleRows seen =
                Intake.rightsIn(submission.edits()) instanceof Rights rights ? editor.limitTo(rights) : editor;
        Intake intake = Intake.of(submission.id(), submission.edits(), seen, seen, ids, replay.rows.batch);
        if (!(intake instanceof Intake.Accepted accepted)) {
            return ((Intake.Refused) intake).refusal();
        }
        if (accepted.terms().keysAsOf() instanceof Long step
                && steps.mayHaveMoved(
                        accepted.expects(),
                        step,
                        name -> commits.isOfAny(name, accepted.terms().after()))) {
            return new Outcome.Refused(
                    Outcome.Refused.ROWS_MOVED, "a row may have left or come to one of these keys since step " + step);
        }
        List<Change> changes;
        try {
            editor.recognise(submission.edits());
            editor.noteSeen(accepted.expects());
            accepted.forEachChange(editor, editor::run);
            changes = editor.changes(stamp, accepted.expects());
        } catch (Editor.Refusal refusal) {
            return refusal.outcome;
        } catch (ForbiddenException e) {
            return new Outcome.Refused(ForbiddenException.CODE, String.valueOf(e.getMessage()));
        }
        if (accepted.terms().waitedMs() > 0 && stamp.clock() < meta.clock) {
            bound = EarliestStamp.boundOf(stamp, changes, accepted.expects(), plan, replay.rows, visibility.tables());
            if (bound.isSome()) {
                return new Outcome.Refused("too_early", "it must come after " + bound);
            }
        }
        OwnEdits limits = new OwnEdits(plan, replay.rows, refusals, stamp, changes);
        if (limits.checkBefore(visibility.tables()) instanceof Outcome.Refused refusal) {
            return refusal;
        }
        hasApplied = true;
        result = new Result(stamp, accepted, changes, arrival, replay.apply(changes, arrival));
        Outcome.Refused refusal = limits.checkAfter();
        refusal = refusal != null ? refusal : editor.checkThatAllShows();
        refusal = refusal != null
                ? refusal
                : constraints.apply(arrival.main(), accepted.terms().orHold());
        return refusal != null ? refusal : editor.checkWhatReadersSee();
    }

    /** If it was dated back and refused: what the next try has to come after, or never if that is not to be dated back. */
    Tau nextBound(Tau last) {
        return bound.isAfter(last) ? bound : Tau.NEVER;
    }

    Result result() {
        return requireNonNull(result);
    }

    /** Takes back what it has done in the heap, however far it got. The caller takes back the batch. */
    void undo(Gate gate) {
        if (hasApplied) {
            gate.drop(arrival);
            replay.undo();
        }
    }
}
