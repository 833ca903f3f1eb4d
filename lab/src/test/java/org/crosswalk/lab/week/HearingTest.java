package org.crosswalk.lab.week;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.week.Breach.Kind.MISSING;
import static org.crosswalk.lab.week.Breach.Kind.SPLIT;
import static org.crosswalk.lab.week.Breach.Kind.UNNAMED;
import static org.crosswalk.lab.week.Breach.Kind.WENT_BACK;
import static org.crosswalk.lab.week.Cell.ABSENT;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Each student has one grade. Those of ada and bao are an F before the run. */
class HearingTest {
    private final Campus home = new Campus(0, "home", Family.CLASSIC);
    private final List<Transaction> sent = new ArrayList<>();
    private final Timeline timeline = new Timeline();
    private final Set<String> rightlyUnnamed = new HashSet<>();
    private int steps;

    HearingTest() {
        step("", Map.of("ada", "F", "bao", "F"));
    }

    @Test
    void aSheetInOneStepIsRight() {
        send("t1", correct("ada", 95), enter("cy", 85), delete("bao"));
        step("t1", Map.of("ada", "A", "cy", "B", "bao", ABSENT));
        assertThat(found()).isEmpty();
    }

    @Test
    void aSheetInTwoStepsIsSplitWhicheverNamesIt() {
        send("t1", correct("ada", 95), correct("bao", 95));
        step("t1", Map.of("ada", "A"));
        step("t1", Map.of("bao", "A"));
        assertThat(found()).containsOnly(SPLIT);
    }

    @Test
    void aPartThatComesBeforeItsNameIsSplit() {
        send("t1", correct("ada", 95), correct("bao", 95));
        step("", Map.of("ada", "A"));
        step("t1", Map.of("bao", "A"));
        assertThat(found()).containsExactly(UNNAMED, SPLIT);
    }

    @Test
    void aSheetThatIsOvertakenMustBeListedAsHeld() {
        overtake();
        timeline.looks.add(new Timeline.Look(1, 1, 0, Set.of("t1")));
        assertThat(found()).isEmpty();
        timeline.looks.add(new Timeline.Look(1, 1, 0, Set.of()));
        assertThat(found()).containsExactly(Breach.Kind.OVERTAKEN);
    }

    @Test
    void aListThatMayBeFromBeforeOrAfterTheHoldProvesNothing() {
        overtake();
        timeline.looks.add(new Timeline.Look(0, 1, 0, Set.of()));
        timeline.looks.add(new Timeline.Look(1, 2, 0, Set.of()));
        assertThat(found()).isEmpty();
    }

    private void overtake() {
        send("t1", correct("ada", 95));
        send("t2", correct("bao", 95));
        step("t2", Map.of("bao", "A"));
        step("t1", Map.of("ada", "A"));
    }

    @Test
    void anOwnEditIsInEveryReadThatBeginsAfterItsAnswer() {
        send("t1", correct("ada", 95));
        sent.getFirst().answeredNanos = 10;
        step("t1", Map.of("ada", "A"));
        timeline.looks.add(new Timeline.Look(0, 0, 9, Set.of()));
        timeline.looks.add(new Timeline.Look(0, 1, 11, Set.of()));
        assertThat(found()).isEmpty();
        timeline.looks.add(new Timeline.Look(0, 0, 11, Set.of()));
        assertThat(found()).containsExactly(Breach.Kind.OWN_EDIT_LATE);
    }

    @Test
    void aStepMayNotNameWhatIsStillToCome() {
        send("t1", correct("ada", 95));
        step("t1", Map.of());
        step("t1", Map.of("ada", "A"));
        assertThat(found()).containsExactly(Breach.Kind.NAMED_EARLY);
    }

    @Test
    void aGradeThatIsEditedAgainStillCounts() {
        send("t1", correct("ada", 95), correct("bao", 95));
        send("t2", correct("bao", 85));
        step("t1", Map.of("ada", "A"));
        step("t2", Map.of("bao", "B"));
        assertThat(found()).containsExactly(SPLIT);
    }

    @Test
    void anEarlierValueMayNotReplaceALaterOne() {
        send("t1", correct("ada", 95));
        send("t2", correct("ada", 85));
        step("t2", Map.of("ada", "B"));
        step("t1", Map.of("ada", "A"));
        assertThat(found()).contains(WENT_BACK);
    }

    @Test
    void aGradeThatNobodyEditsMayNotFlicker() {
        step("", Map.of("ada", ABSENT));
        step("", Map.of("ada", "F"));
        assertThat(found()).containsOnly(WENT_BACK);
    }

    @Test
    void aTransactionThatNeverShowsIsMissing() {
        send("t1", correct("ada", 95));
        assertThat(found()).containsExactly(MISSING);
        assertThat(rightlyUnnamed).isEmpty();
    }

    @Test
    void whatIsOverwrittenOrUndoneUnseenNeedsNoName() {
        send("overwritten", correct("ada", 95));
        send("last", correct("ada", 85));
        send("entered", enter("cy", 85));
        send("deleted", delete("cy"));
        step("last", Map.of("ada", "B"));
        assertThat(found()).isEmpty();
        assertThat(rightlyUnnamed).containsExactlyInAnyOrder("overwritten", "entered", "deleted");
    }

    @Test
    void aValueThatShowedNeedsItsNameEvenIfItIsOverwrittenLater() {
        send("t1", correct("ada", 95));
        send("t2", correct("ada", 85));
        step("", Map.of("ada", "A"));
        step("t2", Map.of("ada", "B"));
        assertThat(found()).containsExactly(UNNAMED);
    }

    @Test
    void anInsertThatIsOnlyCorrectedStillHasAnEffect() {
        send("t1", enter("cy", 95));
        send("t2", correct("cy", 85));
        step("t2", Map.of("cy", "B"));
        assertThat(found()).containsExactly(MISSING);
    }

    @Test
    void anInsertThatUndoesAnUnseenDeleteHasNone() {
        send("t1", delete("ada"));
        send("t2", enter("ada", 95));
        send("t3", correct("ada", 85));
        step("t3", Map.of("ada", "B"));
        assertThat(found()).isEmpty();
    }

    @Test
    void norHasOneWhoseRowCameWithAnEarlierEnrolment() {
        reenterAfterEnrolment("F");
        assertThat(found()).isEmpty();
    }

    @Test
    void butItHasIfTheRowCameWithItsValue() {
        reenterAfterEnrolment("A");
        assertThat(found()).contains(MISSING);
    }

    private void reenterAfterEnrolment(String cameWith) {
        send("first", enter("cy", 10));
        send("enrol", Edit.insert("enrolment", Map.of("student", "cy", "campus", "home")));
        send("deleted", delete("cy"));
        send("again", enter("cy", cameWith.equals("F") ? 10 : 95));
        send("last", correct("cy", 85));
        timeline.step(
                steps++,
                List.of("enrol"),
                Map.of(new Cell(Cell.Topic.ENROLMENT, "cy", "home"), Cell.PRESENT, grade("cy"), cameWith));
        step("last", Map.of("cy", "B"));
    }

    @Test
    void aFacultyThatReturnsUnseenNeedsNoName() {
        faculties("", "Law", "Law");
        send("away", move("Music"));
        send("back", move("Law"));
        assertThat(found()).isEmpty();
        assertThat(rightlyUnnamed).containsExactlyInAnyOrder("away", "back");
    }

    @Test
    void aFacultyThatNeverShowsIsMissingAfterAGapToo() {
        faculties("", "Law", "Law");
        send("t1", move("Music"));
        timeline.gap(steps, 1);
        assertThat(found()).containsExactly(MISSING);
    }

    @Test
    void aFacultyThatIsOnlyOnLaterExamsNeedsNoName() {
        send("moved", move("cy", "Music"));
        send("entered", enter("cy", 95));
        showExamInMusic();
        assertThat(found()).isEmpty();
    }

    @Test
    void butOneOnAnEarlierExamDoes() {
        send("entered", enter("cy", 95));
        send("moved", move("cy", "Music"));
        showExamInMusic();
        assertThat(found()).containsExactly(MISSING);
    }

    private void showExamInMusic() {
        timeline.step(
                steps++,
                List.of("entered"),
                Map.of(grade("cy"), "A", new Cell(Cell.Topic.FACULTY, "cy", "K"), "Music"));
    }

    @Test
    void aFacultyChangesOnAllExamsAtOnce() {
        faculties("", "Law", "Law");
        send("t1", move("Music"));
        faculties("t1", "Music", "Law");
        faculties("t1", "Music", "Music");
        assertThat(found()).containsExactly(SPLIT);
    }

    @Test
    void anExamWhoseDeleteIsHeldKeepsItsFaculty() {
        faculties("", "Law", "Law");
        send("held", delete("ada"));
        send("t2", move("Music"));
        faculties("t2", "Law", "Music");
        step("held", Map.of("ada", ABSENT));
        assertThat(found()).isEmpty();
    }

    @Test
    void aFacultyMayNotGoBack() {
        faculties("", "Law", "Law");
        send("t1", move("Music"));
        faculties("t1", "Music", "Music");
        faculties("", "Music", "Law");
        assertThat(found()).containsExactly(WENT_BACK);
    }

    @Test
    void aGradeMayWaitForItsEnrolmentButNoLonger() {
        send("enrol", Edit.insert("enrolment", Map.of("student", "cy", "campus", "home")));
        send("sheet", enter("cy", 95), correct("ada", 95));
        step("sheet", Map.of("ada", "A"));
        timeline.step(steps++, List.of("enrol"), Map.of(new Cell(Cell.Topic.ENROLMENT, "cy", "home"), Cell.PRESENT));
        assertThat(found()).containsExactly(SPLIT);
        timeline.step(steps - 1, List.of(), Map.of(grade("cy"), "A"));
        assertThat(found()).isEmpty();
    }

    @Test
    void aGapNeedsNoNamesButMustEndWithWholeTransactions() {
        send("t1", correct("ada", 95), correct("bao", 95));
        timeline.gap(steps, 1);
        step("", Map.of("ada", "A"));
        assertThat(found()).containsExactly(SPLIT);
        timeline.step(steps - 1, List.of(), Map.of(grade("bao"), "A"));
        assertThat(found()).isEmpty();
        assertThat(rightlyUnnamed).containsExactly("t1");
    }

    private static Edit enter(String student, int score) {
        return Edit.insert("exam", Map.of("student", student, "course", "K", "grade", score));
    }

    private static Edit correct(String student, int score) {
        return Edit.update("exam", Map.of("student", student, "course", "K"), "grade", score);
    }

    private static Edit delete(String student) {
        return Edit.delete("exam", Map.of("student", student, "course", "K"));
    }

    private static Edit move(String faculty) {
        return move("ada", faculty);
    }

    private static Edit move(String student, String faculty) {
        return Edit.update("student", Map.of(Family.CLASSIC.words().number(), student), "faculty", faculty);
    }

    /** A step in which two exams of ada show these faculties. */
    private void faculties(String named, String first, String second) {
        timeline.step(
                steps++,
                List.of(named),
                Map.of(
                        new Cell(Cell.Topic.FACULTY, "ada", "K"),
                        first,
                        new Cell(Cell.Topic.FACULTY, "ada", "L"),
                        second));
    }

    private static Cell grade(String student) {
        return new Cell(Cell.Topic.GRADE, student, "K");
    }

    private void send(String id, Edit... edits) {
        Transaction transaction = new Transaction(home);
        for (Edit edit : edits) {
            transaction.add(Kind.NEW_GRADE, edit, Reach.only(0));
        }
        transaction.answer = new Transaction.Answer(id, "stamp" + sent.size());
        sent.add(transaction);
    }

    private void step(String named, Map<String, String> letters) {
        Map<Cell, String> values = new HashMap<>();
        letters.forEach((student, letter) -> values.put(grade(student), letter));
        timeline.step(steps++, List.of(named), values);
    }

    private List<Breach.Kind> found() {
        List<Breach.Kind> kinds = new ArrayList<>();
        Hearing hearing = new Hearing(home, timeline, new Writes(sent), breach -> kinds.add(breach.kind()));
        hearing.judge();
        rightlyUnnamed.clear();
        rightlyUnnamed.addAll(hearing.rightlyUnnamed);
        return kinds;
    }
}
