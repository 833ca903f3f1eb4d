package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** That a row has once met a laptop's rights does not let a laptop change it. */
class RowsThatHaveLeftTest {
    private static final String EXAMS = "write exam where course = 'L1'";
    private static final Map<String, String> LAW = Map.of("student", "faculty = 'Law'");

    @ParameterizedTest
    @ValueSource(
            strings = {
                "put student ada Law Al",
                "put student dee Law Di c1",
                "put exam 1 bo L1 A",
                "set student bo id ada"
            })
    void notByTakingItsKeyOrItsCard(String edit) {
        LimitedLaptop net = new LimitedLaptop(1, true, LAW);
        net.edit("north", "set student ada faculty Art", "put student bo Law Bo");
        assertThatItIsRefused(net, edit);
    }

    @ParameterizedTest
    @ValueSource(strings = {"read exam", "read student"})
    void notByAnUndo(String other) {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), EXAMS, other);
        String regrade = net.edit("pad", "set exam 1 grade F");
        net.edit("north", "set exam 1 course A1");
        assertThat(net.submit("pad", "undo " + regrade))
                .isInstanceOfSatisfying(
                        Outcome.Refused.class, no -> assertThat(no.code()).isEqualTo("forbidden"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"set exam 3 grade A", "set exam 3 grade NULL", "delete exam 3", "set exam 3 id 4", "undo "})
    void notIfItHasEnteredThatRow(String edit) {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), EXAMS, "read student");
        net.edit("pad", "put exam 3 ada L1");
        String grading = net.edit("pad", "set exam 3 grade F");
        net.edit("north", "set exam 3 course A1");

        assertThatItIsForbidden(net, edit.replace("undo ", "undo " + grading));
        assertThat(net.rows("pad", "exam")).endsWith("3 ada L1 F");

        net.edit("north", "set exam 3 course L1");
        net.edit("pad", "set exam 3 grade B");
        assertThat(net.rows("south", "exam")).endsWith("3 ada L1 B");
    }

    @Test
    void notIfItGetsThatRowByAnotherRightAndShowsADefaultInTheConditionsColumn() {
        LimitedLaptop net =
                new LimitedLaptop(1, true, Map.of(), "write student(name) where state = 'new'", "read student(name)");
        net.edit("north", "set student ada state old");

        assertThatItIsForbidden(net, "set student ada name Al");
        net.edit("pad", "set student cy name Cyd");
        assertThat(net.rows("south", "student")).contains("Cyd");
    }

    @Test
    void anOwnExamThatTheCampusHasEnteredTooIsEnteredAnewAndNotMoved() {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), EXAMS, "read student");
        net.cluster.host("pad").setOffline(true);
        net.edit("pad", "put exam 3 ada L1", "put exam 5 ada L1 C");
        net.edit("north", "put exam 3 ada L1 A");
        net.cluster.host("pad").setOffline(false);
        net.cluster.runUntilQuiet();

        assertThatItIsForbidden(net, "set exam 3 id 4");
        net.edit("pad", "set exam 3 grade B", "set exam 5 id 6");
        net.edit("pad", "delete exam 3", "put exam 4 ada L1 B");

        assertThat(net.rows("south", "exam")).isEqualTo("1 ada L1 B, 2 cy A1 C, 4 ada L1 B, 6 ada L1 C");
        assertThat(net.refused()).isEmpty();
    }

    @Test
    void aRegradeThatCrossesANewKeyCountsAndIsNoOrphan() {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), EXAMS, "read student");
        net.cluster.host("pad").setOffline(true);
        net.edit("north", "set exam 1 course A1", "set exam 1 id 7");
        net.edit("pad", "set exam 1 grade A");
        net.cluster.host("pad").setOffline(false);
        net.cluster.runUntilQuiet();
        assertThat(net.rows("south", "exam")).contains("7 ada A1 A");
        assertThat(net.rows("pad", "exam")).isEmpty();
        assertThat(net.cluster.host("pad").engine().status().orphans().count()).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "3"})
    void unlessItsEditCrossesTheNews(String exam) {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), EXAMS, "read student");
        net.edit("pad", "put exam 3 ada L1 F");
        net.cluster.host("south").setOffline(true);
        net.edit("south", "set exam " + exam + " course A1");
        net.edit("north", "put sheet 1");
        net.cluster.host("pad").setOffline(true);
        net.cluster.runUntilQuiet();
        net.cluster.host("south").setOffline(false);
        net.cluster.runUntilQuiet();
        net.cluster.host("north").kill();
        net.cluster.host("north").start();
        net.edit("pad", "set exam " + exam + " grade A");

        net.cluster.host("pad").setOffline(false);
        net.cluster.runUntilQuiet();

        assertThat(net.rows("south", "exam")).contains(exam + " ada A1 A");
    }

    @ParameterizedTest
    @ValueSource(strings = {"set exam 3 grade A", "set exam 3 grade NULL", "delete exam 3", "set exam 3 id 4", "undo "})
    void norItsOwnRowWithAlteredFiles(String edit) {
        LimitedLaptop net = new LimitedLaptop(1, false, Map.of(), EXAMS, "read student");
        net.edit("pad", "put exam 3 ada L1");
        String grading = net.edit("pad", "set exam 3 grade F");
        net.edit("north", "set exam 3 course A1");
        String refused = assertThatItIsRefused(net, edit.replace("undo ", "undo " + grading));
        net.edit("pad", edit.startsWith("undo") ? "set exam 3 grade F" : "undo " + refused);
        assertThat(net.refused()).isEmpty();
        assertThat(net.rows("south", "exam")).endsWith("3 ada A1 F");
    }

    @Test
    void unlessItHasBeenOutOfTouchSince() {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), EXAMS, "read student");
        net.edit("pad", "put exam 3 ada L1 F");
        net.cluster.host("pad").setOffline(true);
        net.cluster.runUntilQuiet();
        net.edit("north", "set exam 3 course A1");
        net.edit("pad", "set exam 3 grade A");
        net.cluster.host("pad").setOffline(false);
        net.cluster.runUntilQuiet();
        assertThat(net.rows("south", "exam")).endsWith("3 ada A1 A");
        assertThatItIsForbidden(net, "set exam 3 grade B");
    }

    @Test
    void notAsTheParentOfARowThatIsMeantForARefusedOne() {
        LimitedLaptop net = new LimitedLaptop(1, true, LAW);
        net.edit("north", "set student ada faculty Art");
        String student = net.edit("pad", "put student ada Law Other");
        String exam = net.edit("pad", "put exam 3 ada L1 A");
        assertThat(net.refused()).containsExactly(student, exam);
        net.edit("pad", "delete exam 3", "set student ada id dee");
        assertThat(net.rows("south", "student")).contains("dee Law Other");
        assertThat(net.rows("south", "exam")).doesNotContain("3 ada");
    }

    @Test
    void notByANewKeyForItsOwnRowWhichTheCampusHasDeleted() {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), EXAMS, "read student");
        net.edit("pad", "put exam 3 ada L1 F");
        net.edit("north", "set exam 3 course A1");
        net.edit("north", "delete exam 3");
        assertThatItIsRefused(net, "set exam 3 id 4");
    }

    @Test
    void notByAnUpdateOfItsOwnRowWhoseKeyAnotherHasGot() {
        LimitedLaptop net = new LimitedLaptop(1, false, Map.of(), EXAMS, "read student");
        net.edit("pad", "put exam 3 ada L1 F");
        net.edit("north", "set exam 3 course A1");
        net.edit("north", "delete exam 3");
        net.edit("south", "put exam 3 cy A1 C");
        net.edit("pad", "set exam 3 grade A");
        assertThat(net.rows("north", "exam")).endsWith("3 cy A1 C");
    }

    @Test
    void notWhileItHoldsHerLeavingForAnExamOfItsOwn() {
        LimitedLaptop net = new LimitedLaptop(1, true, LAW);
        net.edit("pad", "put exam 3 ada L1 F");
        net.edit("north", "set student ada faculty Art");
        assertThat(net.rows("pad", "student")).contains("ada Law");
        for (String edit : List.of(
                "set student ada faculty Law",
                "set exam 1 grade A",
                "set exam 3 grade A",
                "delete exam 1",
                "put exam 4 ada L1 A")) {
            assertThat(net.submit("pad", edit)).as(edit).isInstanceOf(Outcome.Refused.class);
        }
    }

    @Test
    void norThatExamWithAlteredFiles() {
        LimitedLaptop net = new LimitedLaptop(1, false, LAW);
        net.edit("pad", "put exam 3 ada L1 F");
        net.edit("north", "set student ada faculty Art");

        assertThatItIsRefused(net, "set exam 3 grade A");
    }

    @Test
    void norWithAlteredFiles() {
        LimitedLaptop net = new LimitedLaptop(1, false, Map.of(), EXAMS, "read exam");
        net.edit("north", "set exam 1 course A1");
        assertThatItIsRefused(net, "set exam 1 grade A");
    }

    @Test
    void aNullInPlaceOfADefaultNeedsTheRightToItsColumn() {
        LimitedLaptop net = new LimitedLaptop(1, false, Map.of(), "write student(id, faculty, name)");
        net.edit("pad", "put student bo Law Bo NULL");
        assertThatItIsRefused(net, "put student dee Law Di NULL NULL");
    }

    @Test
    void norAPersonByUndoingWhatALaptopHasMovedIntoAnotherRow() {
        LimitedLaptop net = new LimitedLaptop(file -> file.replaceAll("mapping north_.*", ""), 1, true, LAW);
        String right = "write exam(grade) where id = '4'";
        net.edit("south", "put student bo Law Bo", "put exam 3 bo L1 C");
        net.cluster.host("south").setOffline(true);
        net.edit("south", "set exam 3 grade B");
        net.edit("pad", "set exam 3 id 4");
        net.cluster.host("south").setOffline(false);
        Outcome.Committed regrade = (Outcome.Committed) net.submitWith(right, "set exam 4 grade A");
        net.edit("pad", "set exam 4 id 3");
        String before = net.rows("north", "exam");

        net.submitWith(right, "undo " + regrade.transaction());

        assertThat(net.rows("north", "exam")).isEqualTo(before);
    }

    @Test
    void norByClearingARowThatALaptopHasMovedItsOwnAwayFrom() {
        LimitedLaptop net = new LimitedLaptop(file -> file.replaceAll("mapping north_.*", ""), 1, true, LAW);
        net.edit("pad", "put exam 3 ada L1 C");
        net.edit("south", "put student ada Law Ada", "put exam 3 ada L1 B");
        net.edit("pad", "set exam 3 id 4");

        assertThat(net.submitWith("write exam(grade) where id = '3'", "set exam 3 grade NULL"))
                .isInstanceOf(Outcome.Committed.class);

        assertThat(net.rows("north", "exam")).endsWith("3 ada L1 -, 4 ada L1 C");
    }

    @Test
    void norByMovingAnothersValueIntoAThirdRow() {
        LimitedLaptop net = new LimitedLaptop(
                file -> file.replaceAll("mapping north_.*", ""),
                1,
                true,
                Map.of(),
                "write exam(id, student, grade) where grade < 'F'",
                "read exam");
        net.edit("pad", "put exam 3 ada NULL A");
        net.edit("south", "put student ada Law Ada", "put exam 4 ada L4 A");
        net.edit("north", "set exam 3 course L3");
        net.edit("pad", "delete exam 4");

        net.edit("pad", "set exam 3 id 4");

        assertThat(net.refused()).hasSize(1);
        assertThat(net.rows("north", "exam")).endsWith("4 ada L4 A");
    }

    @Test
    void itsOwnExamKeepsItsRegradeWhenItsOwnStudentLeaves() {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), EXAMS, "write student where faculty = 'Law'");
        net.edit("pad", "put student bo Law Bo", "put exam 3 bo L1 F");
        net.edit("north", "set exam 3 grade A");

        net.edit("north", "set student bo faculty Art");

        assertThat(net.rows("pad", "exam")).endsWith("3 bo L1 A");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aRegradeReachesAnExamThatItHasRenamedOffline(boolean isRegradedFirst) {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), EXAMS, "read student");
        net.edit("pad", "put exam 3 ada L1 F");
        net.cluster.host("pad").setOffline(true);
        if (isRegradedFirst) {
            net.edit("north", "set exam 3 grade A");
        }
        net.edit("pad", "set exam 3 id 4");
        if (!isRegradedFirst) {
            net.edit("north", "set exam 3 grade A");
        }

        net.cluster.host("pad").setOffline(false);
        net.cluster.runUntilQuiet();

        assertThat(List.of("pad", "north", "south"))
                .allSatisfy(peer -> assertThat(net.rows(peer, "exam")).endsWith("4 ada L1 A"));
    }

    @Test
    void theNextRowUnderItsKeyIsWithinTheRightsAgain() {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), EXAMS, "read student");
        net.edit("pad", "put exam 3 ada L1", "put exam 4 ada L1");
        net.edit("south", "set exam 3 course A1", "set exam 4 course A1");
        net.edit("north", "delete exam 3", "delete exam 4");
        net.edit("north", "put exam 3 ada L1");

        net.edit("pad", "set exam 3 grade A");
        net.edit("pad", "delete exam 4");

        assertThat(net.rows("north", "exam")).endsWith("3 ada L1 A");
    }

    @Test
    void itIsToldThatItsOwnExamHasPassedToAnotherFacultysStudent() {
        LimitedLaptop net = new LimitedLaptop(1, true, LAW);
        net.edit("pad", "put exam 3 ada L1");
        net.edit("north", "set exam 3 student cy");

        assertThatItIsForbidden(net, "set exam 3 grade A");

        net.edit("south", "put student bo Law Bo", "set exam 3 student bo");
        net.edit("pad", "set exam 3 grade B");
        net.edit("south", "set student bo id dee");
        net.edit("pad", "set exam 3 grade C");
        assertThat(net.rows("south", "exam")).endsWith("3 dee L1 C");

        net.edit("north", "set exam 3 student cy");
        assertThatItIsForbidden(net, "set exam 3 grade A");
    }

    @Test
    void aMoveThatGoesOnFromARefusedOneIsRefusedUntilTheRowIsBack() {
        LimitedLaptop net = new LimitedLaptop(1, true, LAW);
        net.edit("pad", "put exam 3 ada L2 B");
        assertThatItIsRefused(net, "set exam 3 id 2");

        String second = net.edit("pad", "set exam 2 id 4");

        assertThat(net.refused()).contains(second);
        net.loseDisk("north");
        assertThat(net.refused()).contains(second);
        assertThat(net.rows("south", "exam")).isEqualTo("1 ada L1 B, 2 cy A1 C, 3 ada L2 B");

        net.edit("pad", "set exam 4 id 3");
        net.edit("pad", "set exam 3 id 4");

        assertThat(net.refused()).isEmpty();
        assertThat(net.rows("south", "exam")).isEqualTo("1 ada L1 B, 2 cy A1 C, 4 ada L2 B");
    }

    private static void assertThatItIsForbidden(LimitedLaptop net, String edit) {
        for (String lost : List.of("pad", "north", "pad")) {
            assertThat(net.submit("pad", edit))
                    .isInstanceOfSatisfying(
                            Outcome.Refused.class, no -> assertThat(no.code()).isEqualTo("forbidden"));
            net.loseDisk(lost);
        }
    }

    private static String assertThatItIsRefused(LimitedLaptop net, String edit) {
        List<String> before = net.all("north");
        String refused = net.edit("pad", edit);
        assertThat(net.refused()).containsExactly(refused);
        net.loseDisk("north");
        assertThat(net.refused()).containsExactly(refused);
        assertThat(net.all("north")).isEqualTo(before).isEqualTo(net.all("south"));
        return refused;
    }
}
