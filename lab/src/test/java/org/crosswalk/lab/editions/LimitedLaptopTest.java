package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LimitedLaptopTest {
    private static final String GRADES = "write exam(grade) where course = 'L1'";
    private static final Map<String, String> LAW = Map.of("student", "faculty = 'Law'");

    @Test
    void itGetsAndChangesOnlyWhatItsRightsName() {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), GRADES);
        net.edit("north", "set student ada state old");
        assertThat(net.all("pad")).containsExactly("ada - - - new", "1 ada L1 B", "");
        for (String edit : List.of(
                "set exam 1 course A1",
                "set student ada name X",
                "put exam 3 ada L1 A",
                "delete exam 1",
                "put sheet s")) {
            assertThat(net.submit("pad", edit))
                    .as(edit)
                    .isInstanceOfSatisfying(
                            Outcome.Refused.class, no -> assertThat(no.code()).isEqualTo("forbidden"));
        }
        String regrade = net.edit("pad", "set exam 1 grade A");
        assertThat(net.all("south"))
                .containsExactly("ada Law Ada c1 old, cy Art Cy c3 new", "1 ada L1 A, 2 cy A1 C", "");
        net.edit("pad", "undo " + regrade);
        assertThat(net.rows("south", "exam")).startsWith("1 ada L1 B");
        assertThat(net.refused()).isEmpty();
    }

    @Test
    void eachRightGivesItsOwnColumnsOfItsOwnRows() {
        LimitedLaptop net =
                new LimitedLaptop(1, true, Map.of(), "read student(name)", "write student where faculty = 'Law'");
        assertThat(net.all("pad")).containsExactly("ada Law Ada c1 new, cy - Cy - new", "", "");
        net.edit("pad", "set student ada name Al", "put student bo Law Bo");
        assertThat(net.rows("south", "student")).isEqualTo("ada Law Al c1 new, bo Law Bo - new, cy Art Cy c3 new");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "put student cy Law FORGED",
                "put student dee Art FORGED",
                "set student ada faculty FORGED",
                "put exam 2 ada L1 FORGED",
                "put student dee Law FORGED c3"
            })
    void aForbiddenEditKeepsItsWholeTransactionOutUntilThatIsUndone(String edit) {
        LimitedLaptop net = new LimitedLaptop(1, false, LAW);
        List<String> before = net.all("north");
        String forged = net.edit("pad", "set exam 1 grade FORGED", edit);
        net.edit("pad", "put sheet later");
        for (String peer : List.of("north", "pad")) {
            net.loseDisk(peer);
            assertThat(net.refused()).containsExactly(forged);
            assertThat(net.all("north"))
                    .containsExactly(before.get(0), before.get(1), "later")
                    .isEqualTo(net.all("south"));
        }
        net.edit("pad", "undo " + forged);
        assertThat(net.refused()).isEmpty();
        net.edit("pad", "set exam 1 grade A");
        assertThat(net.all("south")).containsExactly(before.get(0), "1 ada L1 A, 2 cy A1 C", "later");
        assertThat(net.heardBySouth).doesNotContain("FORGED");
    }

    @Test
    void aRefusedValueDoesNotComeWhenItsRowMovesOrLeaves() {
        LimitedLaptop net = new LimitedLaptop(1, false, LAW);
        String forged = net.edit("pad", "set exam 1 grade FORGED", "put student dee Art FORGED");
        net.edit("north", "set exam 1 id 7");
        net.edit("north", "set student ada faculty Art");
        assertThat(net.rows("north", "exam")).isEqualTo("2 cy A1 C, 7 ada L1 B");
        assertThat(net.refused()).containsExactly(forged);
        assertThat(net.heardBySouth).doesNotContain("FORGED");
    }

    @Test
    void aLargeTransactionIsRefusedByItsLastRow() {
        LimitedLaptop net = new LimitedLaptop(1, false, LAW);
        long step = net.cluster.host("south").engine().lastStep();
        String forged = net.edit(
                "pad",
                Stream.concat(
                                IntStream.range(0, 3_000).mapToObj(i -> "put student s" + i + " Law S"),
                                Stream.of("put student z Art Z"))
                        .toArray(String[]::new));
        assertThat(net.refused()).containsExactly(forged);
        assertThat(net.all("north")).isEqualTo(net.all("south"));
        assertThat(net.cluster.host("south").engine().steps(step, 10).orElseThrow())
                .allMatch(each -> each.size() == 0);
    }

    @Test
    void anEditCountsThatWasMadeBeforeItHeardThatItsRowHadLeft() {
        LimitedLaptop net = new LimitedLaptop(1, true, LAW);
        net.cluster.host("pad").setOffline(true);
        net.edit("north", "set student ada faculty Art");
        net.edit("pad", "set exam 1 grade A", "put exam 3 ada L2 C", "set student ada name Al");
        net.cluster.host("pad").setOffline(false);
        net.cluster.runUntilQuiet();
        assertThat(net.all("south"))
                .containsExactly("ada Art Al c1 new, cy Art Cy c3 new", "1 ada L1 A, 2 cy A1 C, 3 ada L2 C", "");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anEarlierRowUnderItsKeyRefusesItWheneverThatArrives(boolean isLate) {
        LimitedLaptop net = new LimitedLaptop(1, true, LAW);
        net.cluster.host("south").setOffline(isLate);
        net.edit("south", "put student dee Art Dee");
        String clash = net.edit("pad", "put student dee Law Di", "put sheet s");
        String exam = net.edit("pad", "put exam 3 dee L1 A");
        net.cluster.host("south").setOffline(false);
        net.cluster.runUntilQuiet();
        assertThat(net.refused()).containsExactly(clash, exam);
        assertThat(net.all("south"))
                .containsExactly("ada Law Ada c1 new, cy Art Cy c3 new, dee Art Dee - new", "1 ada L1 B, 2 cy A1 C", "")
                .isEqualTo(net.all("north"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"put exam 3 cy L1 A", "set exam 1 student cy", "put exam 3 dee L1 A"})
    void aStudentThatItWasNotGivenDoesNotComeForAnExam(String edit) {
        LimitedLaptop net = new LimitedLaptop(1, false, Map.of("exam", "course = 'L1'"));
        net.dropForeignKeysOfPad();
        String forged = net.edit("pad", edit);
        net.edit("north", "put student dee Art Dee");
        net.edit("pad", "put exam 4 ada L1 D");
        net.loseDisk("north");
        assertThat(net.held("north"))
                .map(hold -> hold.transaction() + " " + hold.reason())
                .containsExactly(forged + " forbidden");
        assertThat(net.rows("pad", "student")).isEqualTo("ada Law Ada c1 new");
        assertThat(net.rows("south", "exam")).isEqualTo("1 ada L1 B, 2 cy A1 C, 4 ada L1 D");
    }

    @Test
    void aRightWithoutAConditionReachesNoStudentThatItWasNotGiven() {
        LimitedLaptop net = new LimitedLaptop(1, false, Map.of(), "write exam");
        net.dropForeignKeysOfPad();
        net.edit("north", "put student dee Art Dee c4");
        String forged = net.edit("pad", "put exam 3 dee L1 A");
        assertThat(net.held("north")).map(Hold::transaction).containsExactly(forged);
        assertThat(net.rows("pad", "student")).doesNotContain("dee");
    }

    @Test
    void itsStudentCannotTakeTheCardOfOneThatItWasNotGiven() {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of("exam", "course = 'L1'"));
        net.edit("north", "put student bo Law Bo c2", "put exam 3 bo L1 A");
        net.edit("pad", "set student ada card c2", "set student bo card c1");
        String taking = net.edit("pad", "set student ada card c3");
        assertThat(net.refused()).containsExactly(taking);
        assertThat(net.rows("south", "student")).isEqualTo("ada Law Ada c2 new, bo Law Bo c1 new, cy Art Cy c3 new");
    }

    @Test
    void aStudentThatItOnceHadCanStillGetAnExam() {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of("exam", "course = 'L1'"));
        net.cluster.host("pad").setOffline(true);
        net.edit("north", "set exam 1 student cy");
        net.edit("north", "delete exam 1");
        net.edit("pad", "put exam 3 ada L1 A", "set student ada name Al");
        net.cluster.host("pad").setOffline(false);
        net.cluster.runUntilQuiet();
        assertThat(net.refused()).isEmpty();
        assertThat(net.rows("south", "exam")).isEqualTo("2 cy A1 C, 3 ada L1 A");
    }

    @Test
    void droppingAColumnWhileItIsAwayRefusesNothingThatHadWrittenIt() {
        LimitedLaptop net = new LimitedLaptop(1, true, LAW);
        net.edit("pad", "set student ada state old", "set exam 1 grade A");
        net.cluster.host("pad").setOffline(true);
        net.dropState();
        assertThat(net.held("north")).isEmpty();
        assertThat(net.rows("south", "exam")).isEqualTo("1 ada L1 A, 2 cy A1 C");
    }

    @Test
    void aFurtherRightLetsItIn() {
        LimitedLaptop net = new LimitedLaptop(1, false, Map.of(), GRADES);
        String insert = net.edit("pad", "put exam 3 ada L1 C");
        String update = net.edit("pad", "set exam 3 grade A", "set exam 1 grade A");
        assertThat(net.refused()).containsExactly(insert, update);
        net.allowAlso("write exam where course = 'L1'");
        assertThat(net.refused()).isEmpty();
        assertThat(net.rows("south", "exam")).isEqualTo("1 ada L1 A, 2 cy A1 C, 3 ada L1 A");
    }

    @Test
    void aRowThatItKnowsToBeOutsideItsRightsIsNoLongerItsToChange() {
        LimitedLaptop net = new LimitedLaptop(1, true, LAW, GRADES);
        net.edit("north", "set exam 1 course A1");
        assertThat(net.rows("pad", "exam")).isEqualTo("1 ada A1 B");
        assertThat(net.submit("pad", "set exam 1 grade A")).isInstanceOf(Outcome.Refused.class);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void retiringItLetsNothingInThatWasRefused(boolean keepsRows) {
        LimitedLaptop net = new LimitedLaptop(1, false, Map.of(), GRADES);
        net.edit("pad", "set exam 1 grade A");
        net.edit("pad", "set exam 1 grade FORGED", "put exam 3 ada L1 FORGED");
        net.retire(keepsRows);
        assertThat(net.held("north")).isEmpty();
        List<String> left = net.all("north");
        assertThat(left.get(1)).isEqualTo("1 ada L1 " + (keepsRows ? "A" : "B") + ", 2 cy A1 C");
        net.loseDisk("north");
        assertThat(net.all("north")).isEqualTo(left);
    }

    @Test
    void aRenumberedStudentKeepsHerCardAlthoughSheHasLeftOrAnotherHasHerOldNumber() {
        LimitedLaptop net = new LimitedLaptop(1, true, LAW);
        net.edit("north", "set student ada id bo");
        net.edit("north", "put student ada Art Other");
        net.cluster.host("pad").setOffline(true);
        net.edit("north", "set student bo faculty Art");
        net.edit("pad", "set student bo id dee");
        net.cluster.host("pad").setOffline(false);
        net.cluster.runUntilQuiet();
        assertThat(net.refused()).isEmpty();
    }

    static IntStream seeds() {
        return IntStream.range(0, 16);
    }

    /** A lost disk brings all in another order. Each of the laptop's transactions enters a sheet of its own. */
    @ParameterizedTest
    @MethodSource("seeds")
    void randomEditsGetTheSameVerdictsAfterALostDisk(int seed) {
        Random random = new Random(seed);
        LimitedLaptop net = new LimitedLaptop(seed, false, seed % 2 == 0 ? LAW : Map.of("exam", "course = 'L1'"));
        List<String> peers = List.of("north", "south", "pad", "pad");
        Map<String, String> sheets = new HashMap<>();
        for (int i = 100; i < 160; i++) {
            String peer = peers.get(random.nextInt(peers.size()));
            net.cluster.host(peer).setOffline(random.nextInt(3) == 0);
            if (i % 7 == 0) {
                net.cluster.host(peer).cutPower();
                net.cluster.host(peer).start();
            }
            if (net.submit(peer, randomEdit(random, i), "put sheet " + i) instanceof Outcome.Committed done
                    && peer.equals("pad")) {
                if (i % 5 > 0 || !(net.submit(peer, "undo " + done.transaction()) instanceof Outcome.Committed)) {
                    sheets.put(done.transaction(), "" + i);
                }
            }
            net.cluster.runFor(random.nextInt(2_000));
        }
        peers.forEach(peer -> net.cluster.host(peer).setOffline(false));
        net.cluster.runUntilQuiet();
        List<String> held = net.held("north").stream().map(Hold::transaction).toList();
        sheets.forEach((txn, sheet) ->
                assertThat(net.rows("north", "sheet").contains(sheet)).as(txn).isNotEqualTo(held.contains(txn)));
        List<List<String>> before = List.of(net.refused(), net.all("north"), net.all("south"));
        for (String peer : List.of("pad", "north")) {
            net.loseDisk(peer);
            assertThat(List.of(net.refused(), net.all("north"), net.all("south")))
                    .as(peer)
                    .isEqualTo(before);
        }
    }

    /** It enters no key that others use, so the campus has nothing to refuse. */
    @ParameterizedTest
    @MethodSource("seeds")
    void whatAnHonestLaptopCommitsHasTheEffectThatItHasWithoutLimits(int seed) {
        Random random = new Random(seed);
        Map<String, String> where = seed % 2 == 0 ? LAW : Map.of("exam", "course = 'L1'");
        LimitedLaptop limited = new LimitedLaptop(seed, true, where);
        LimitedLaptop free = new LimitedLaptop(seed, true, where, (String[]) null);
        for (int i = 100; i <= 160; i++) {
            String peer = List.of("north", "south", "pad").get(random.nextInt(3));
            String edit = randomEdit(random, i);
            edit = peer.equals("pad")
                    ? edit.replaceFirst("^(put \\w+|set \\w+ \\w+ (?:id|card)) \\w+", "$1 " + i)
                    : edit;
            if (limited.submit(peer, edit) instanceof Outcome.Committed) {
                assertThat(free.submit(peer, edit)).isInstanceOf(Outcome.Committed.class);
            }
            boolean isOffline = i % 10 > 4;
            for (LimitedLaptop net : List.of(limited, free)) {
                net.cluster.runUntilQuiet();
                net.cluster.host("pad").setOffline(isOffline);
                net.cluster.runUntilQuiet();
            }
        }
        assertThat(limited.refused()).isEmpty();
        assertThat(limited.all("south")).isEqualTo(free.all("south"));
    }

    private static String randomEdit(Random random, int value) {
        String student = List.of("ada", "bo", "cy", "dee").get(random.nextInt(4));
        String faculty = random.nextBoolean() ? "Law" : "Art";
        String course = random.nextBoolean() ? "L1" : "A1";
        int exam = random.nextInt(5);
        return switch (random.nextInt(15)) {
            case 0, 1 -> "put student %s %s %d".formatted(student, faculty, value);
            case 2 -> "set student %s faculty %s".formatted(student, faculty);
            case 3 -> "set student %s name %d".formatted(student, value);
            case 4, 5, 6 -> "put exam %d %s %s %d".formatted(exam, student, course, value);
            case 7 -> "delete exam " + exam;
            case 8 -> "set exam %d id %d".formatted(exam, random.nextInt(5));
            case 9 -> "set exam %d grade NULL".formatted(exam);
            case 10 -> "delete student " + student;
            case 11 -> "set student %s id %s".formatted(student, random.nextBoolean() ? "bo" : "dee");
            case 12 -> "set student %s card c%d".formatted(student, exam);
            default -> "set exam %d grade %d".formatted(exam, value);
        };
    }
}
