package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class TrackerTest {
    private static final long MS = 1_000_000;

    private final Consortium consortium = new Consortium(12, 1, false);
    private final int home = Consortium.LARGEST;
    private final Route route = chainOfThree();
    private final int near = route.at(1).index();
    private final int far = route.at(2).index();
    private final Tracker tracker = new Tracker();
    private final Lane lane = new Lane();

    private Route chainOfThree() {
        int second = consortium.partnerships().onward(Consortium.LARGEST).getFirst();
        for (Campus third : consortium.campuses()) {
            Route two = new Route(consortium, Consortium.LARGEST).with(second);
            if (two.canBranchTo(third.index()) && consortium.partnerships().linked(second, third.index())) {
                return two.with(third.index());
            }
        }
        throw new AssertionError("no chain");
    }

    private Transaction correction(int place, @Nullable Grade contested) {
        Transaction transaction = new Transaction(route.at(place));
        transaction.add(Kind.CORRECTION, Edit.delete("exam", Map.of()), route.reachFrom(place));
        transaction.contested = contested;
        return transaction;
    }

    private void answer(Transaction transaction, String id, String stamp, long ms) {
        lane.underWay.incrementAndGet();
        tracker.answered(new Flight(transaction, new Transaction.Answer(id, stamp), ms * MS, lane), transaction, MS);
    }

    @Test
    void theLastRegistryStopsTheClockEvenIfAnotherWasAheadOfTheAnswer() {
        tracker.shown("a", near, 5 * MS);
        answer(correction(0, null), "a", "1", 10);
        assertThat(lane.underWay.get()).isOne();

        tracker.shown("a", far, 50 * MS);
        assertThat(lane.underWay.get()).isZero();
        assertThat(lane.shown.percentileMs(100)).isCloseTo(40, within(0.1));
    }

    @Test
    void theFiveSlowestEditsAreNamedWithTheirLastRegistries() {
        for (int ms : List.of(300, 700, 100, 500, 200, 600, 400)) {
            answer(correction(0, null), "t" + ms, "1", 10);
            tracker.shown("t" + ms, ms == 600 ? far : near, 20 * MS);
            tracker.shown("t" + ms, ms == 600 ? near : far, ms * MS);
        }

        assertThat(lane.slowestEdits.all())
                .extracting(SlowestEdits.Slow::transaction)
                .containsExactly("t700", "t600", "t500", "t400", "t300");
        assertThat(lane.slowestEdits.all().get(1))
                .isEqualTo(new SlowestEdits.Slow("t600", Kind.CORRECTION, home, near, 0, 10 * MS, 600 * MS));
    }

    @Test
    void aSlowAnswerCountsFromWhenTheEditWasDue() {
        Transaction transaction = correction(0, null);
        transaction.dueNanos = 1_000 * MS;
        answer(transaction, "a", "1", 41_000);
        tracker.shown("a", near, 41_020 * MS);
        tracker.shown("a", far, 41_050 * MS);

        assertThat(lane.shown.exceeds(Duration.ofSeconds(10))).isFalse();
        assertThat(lane.shownSinceDue.percentileMs(100)).isCloseTo(40_050, within(50.0));
        assertThat(lane.shownSinceDue.exceeds(Duration.ofSeconds(10))).isTrue();
    }

    @Test
    void anEditThatOneRegistryNeverShowsIsInfinitelyLate() {
        answer(correction(0, null), "a", "1", 10);
        tracker.shown("a", near, 20 * MS);
        tracker.held("a", far, 20 * MS);

        List<Tracker.Lost> lost =
                tracker.finish(new BitSet(), _ -> Set.of(), consortium).lost();
        tracker.timeTheRest(lost);
        assertThat(lost).hasSize(1);
        assertThat(lane.shown.percentileMs(99)).isInfinite();
    }

    @Test
    void anEditThatTheAuditFindsAtARegistryIsTimedByTheOthers() {
        answer(correction(0, null), "a", "1", 10);
        tracker.shown("a", near, 30 * MS);
        tracker.finish(new BitSet(), _ -> Set.of(), consortium);

        tracker.timeTheRest(List.of());
        assertThat(lane.shown.percentileMs(100)).isCloseTo(20, within(0.1));
    }

    @Test
    void aDeleteNeedsNoStepOnlyIfItOvertakesItsStudentsEnrolment() {
        NewVisit visit = new NewVisit(far);
        Transaction enrolment = correction(0, null);
        enrolment.newVisits.add(visit);
        answer(enrolment, "enrolment", "1", 10);
        tracker.shown("enrolment", near, 20 * MS);
        tracker.shown("enrolment", far, 50 * MS);
        for (int dueMs : List.of(40, 60)) {
            Transaction delete = new Transaction(route.at(0));
            delete.add(
                    Edit.delete("exam", Map.of()),
                    new Transaction.Effect(Kind.DELETE, route.reachFrom(0), List.of(visit)));
            delete.dueNanos = dueMs * MS;
            answer(delete, "at " + dueMs, "2", dueMs);
            tracker.shown("at " + dueMs, near, 70 * MS);
        }

        assertThat(tracker.finish(new BitSet(), _ -> Set.of(), consortium).lost())
                .map(Tracker.Lost::transaction)
                .containsExactly("at 60");
    }

    @Test
    void aHoldThatTheModelExpectsStopsTheClock() {
        Transaction transaction = correction(0, null);
        transaction.heldAt.set(far);
        answer(transaction, "a", "1", 10);
        tracker.shown("a", near, 20 * MS);
        assertThat(tracker.expectingHolds().stream()).containsExactly(far);

        tracker.held("a", far, 30 * MS);
        assertThat(lane.shown.percentileMs(100)).isCloseTo(20, within(0.1));
    }

    @Test
    void onlyTheEarlierStampMayLose() {
        Grade grade = new Grade(0, 75, 0);
        answer(correction(2, grade), "winner", "2", 10);
        answer(correction(0, grade), "loser", "1", 11);
        tracker.shown("loser", near, 20 * MS);
        assertThat(lane.underWay.get()).isOne();

        tracker.shown("winner", near, 30 * MS);
        assertThat(lane.underWay.get()).isOne();
        tracker.shown("winner", home, 40 * MS);
        assertThat(lane.underWay.get()).isZero();
    }

    @Test
    void anOutageExcusesOnlyWhatLiesBehindIt() {
        answer(correction(0, null), "a", "1", 10);
        BitSet down = new BitSet();
        down.set(far);

        Tracker.Verdict verdict = tracker.finish(down, _ -> Set.of(), consortium);
        assertThat(verdict.cutOff()).isOne();
        assertThat(verdict.lost())
                .map(Tracker.Lost::toString)
                .containsExactly("a never showed at " + route.at(1).name() + " [corrections at home]");
    }
}
