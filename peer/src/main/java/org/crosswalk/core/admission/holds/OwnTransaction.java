package org.crosswalk.core.admission.holds;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** An own transaction shows at once, so it is refused if under the present holds it would break a constraint or not count.
 *
 * @param orHold what is due to a race with another peer is left to the holds, as if it had come first
 */
record OwnTransaction(Tau stamp, boolean orHold, Trial trial, StandingHolds standing) {
    Outcome.@Nullable Refused refusal(Function<FaultFinder.Purpose, FaultFinder> finders) {
        boolean isUndo = trial.rows().stream()
                .anyMatch(item -> events(item.row(), State.UNDO).findAny().isPresent());
        List<Fault> faults = finders.apply(
                        isUndo
                                ? FaultFinder.Purpose.REFUSE_UNDO
                                : orHold ? FaultFinder.Purpose.REFUSE_UNLESS_RACE : FaultFinder.Purpose.REFUSE)
                .first(trial.rows());
        if (!faults.isEmpty()) {
            return new Outcome.Refused(
                    faults.getFirst().reason(), faults.getFirst().message());
        }
        Map<Tau, Boolean> tried = new HashMap<>();
        Predicate<Tau> isCorrected =
                held -> tried.computeIfAbsent(held, _ -> canBeLifted(held, finders.apply(FaultFinder.Purpose.LIFT)));
        for (TrialRow item : standing.isEmpty() ? List.<TrialRow>of() : List.copyOf(trial.rows())) {
            for (Event edit : events(item.row(), State.EDIT).toList()) {
                if (refusalOfEdit(item.row(), edit.body.birth(), isCorrected) instanceof Outcome.Refused refusal) {
                    return refusal;
                }
            }
        }
        return null;
    }

    private Stream<Event> events(Row row, int kind) {
        return row.events.stream().filter(event -> event.kind == kind && event.txn.equals(stamp));
    }

    /**
     * An edit of a row whose own insert is held would not show, unless the transaction also corrects what that is held for.
     * One of a row whose own delete is held would show, and reach nobody.
     */
    private Outcome.@Nullable Refused refusalOfEdit(Row row, Tau birth, Predicate<Tau> isCorrected) {
        for (Life life : row.state().lives(row.rel)) {
            Tau own = (life.isLive() ? life.birth() : life.left()).txn();
            if (life.birth().equals(birth)
                    && own.origin() == stamp.origin()
                    && standing.get(own) instanceof Hold hold
                    && !(life.isLive() && (orHold || isCorrected.test(own)))) {
                return new Outcome.Refused(
                        hold.reason(),
                        "%s was %s by %s, which is held: %s"
                                .formatted(
                                        row.rel.table.describe(row.rel.table.key(), row.key),
                                        life.isLive() ? "inserted" : "deleted",
                                        hold.transaction(),
                                        hold.message()));
            }
        }
        return null;
    }

    private boolean canBeLifted(Tau held, FaultFinder finder) {
        boolean isSound =
                trial.without(held, () -> finder.first(trial.refresh()).isEmpty());
        trial.refresh();
        return isSound;
    }
}
