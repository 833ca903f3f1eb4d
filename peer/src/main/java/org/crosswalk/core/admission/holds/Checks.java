package org.crosswalk.core.admission.holds;

import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import org.crosswalk.core.admission.Collisions;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.api.Outcome;
import org.jspecify.annotations.Nullable;

/** What it takes to try changes against the constraints, on the peer's rows or on a branch of them. */
record Checks(
        Plan plan,
        Rows rows,
        Visibility visibility,
        Constraints constraints,
        RelatedRows related,
        Blame blame,
        StandingHolds standing,
        Trial trial,
        Collisions collisions) {
    static Checks of(Plan plan, Rows rows, Visibility visibility, StandingHolds standing) {
        Constraints constraints = new Constraints(plan, rows, visibility);
        RelatedRows related = new RelatedRows(plan, rows, visibility);
        Trial trial = new Trial(plan, rows.batch, rows, visibility, constraints, related, standing);
        return new Checks(
                plan,
                rows,
                visibility,
                constraints,
                related,
                new Blame(plan, rows.batch, rows, visibility, related, trial),
                standing,
                trial,
                new Collisions(rows.batch, visibility));
    }

    FaultFinder finder(FaultFinder.Purpose purpose) {
        return new FaultFinder(plan, rows, visibility, constraints, blame, purpose, trial::makeRoom);
    }

    Settlement newSettlement() {
        return new Settlement(
                rows,
                visibility,
                constraints,
                related,
                standing,
                trial,
                new StrictOrder(rows.batch, rows, visibility, standing, trial),
                this::finder);
    }

    /** Of every kind, and without their culprits. */
    List<Fault> allFaults(Collection<TrialRow> items) {
        FaultFinder finder = finder(FaultFinder.Purpose.CHECK);
        List<Fault> faults = new ArrayList<>();
        for (Fault.Kind kind : Fault.Kind.values()) {
            items.forEach(item -> finder.find(kind, item, faults));
        }
        return faults;
    }

    /** Uncovers an own transaction. The trial ends if it breaks a rule under the present holds. */
    Outcome.@Nullable Refused tryOwn(PendingWrite write, boolean orHold) {
        trial.uncover(List.of(write));
        return judgeOwn(write, orHold);
    }

    /** The same once it is uncovered. */
    Outcome.@Nullable Refused judgeOwn(PendingWrite write, boolean orHold) {
        trial.refresh();
        Outcome.Refused refusal = new OwnTransaction(write.wave(), orHold, trial, standing).refusal(this::finder);
        if (refusal != null) {
            trial.end();
        }
        return refusal;
    }

    /** Notes the trial's rows that collide, or are listed as if they did. */
    void noteCollisions(PreparedStep prepared) {
        trial.forEachRow(row -> {
            if (collisions.concern(row)) {
                prepared.mayCollide().add(row.id);
            }
        });
    }

    /** Ends a trial of some parts that has only been a preparation. */
    void conclude(List<Part> parts, PreparedStep prepared) {
        parts.stream().filter(trial::hasChanged).forEach(prepared::noteChanged);
        trial.disturbance().disturbForMatches(_ -> false);
        prepared.holdsToTry().addAll(standing.takeDisturbed());
        trial.end();
    }
}
