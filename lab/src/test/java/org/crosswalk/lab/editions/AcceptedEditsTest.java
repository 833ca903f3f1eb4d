package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A limited laptop's edit is accepted if it was within its rights by what it had been sent, and nothing takes that back. */
class AcceptedEditsTest {
    private static final Map<String, String> LAW = Map.of("student", "faculty = 'Law'");
    private static final String NORTHS_TRUST = "accept_deletes = [\"pad\"]";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void notANewDefault(boolean isOffline) {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of("student", "state = 'new'"));
        net.cluster.host("pad").setOffline(isOffline);
        net.edit("pad", "put student bo Law Bo", "put exam 3 bo L1 A");
        net.redefine("DEFAULT 'new'", "DEFAULT 'applied'");
        assertThatExamsStay(net, "1 ada L1 B, 2 cy A1 C, 3 bo L1 A");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void notNewRanks(boolean isOffline) {
        LimitedLaptop net = new LimitedLaptop(1, true, LAW);
        net.cluster.host("south").setOffline(true);
        net.edit("south", "put student bo Art Bo");
        net.edit("north", "put student bo Law Bo", "put exam 4 bo L1 D");
        net.cluster.host("south").setOffline(false);
        net.cluster.runUntilQuiet();
        net.cluster.host("pad").setOffline(isOffline);
        net.edit("pad", "put exam 3 bo L1 A", "set exam 1 grade A", "set exam 4 grade A");
        net.redefine(NORTHS_TRUST, NORTHS_TRUST + "\nrank = { south = 5 }");
        assertThat(net.rows("north", "student")).contains("bo Art");
        assertThatExamsStay(net, "1 ada L1 A, 2 cy A1 C, 3 bo L1 A, 4 bo L1 A");
    }

    @Test
    void notALateEditByWhichItsStudentNeverWasSelected() {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of("student", "faculty = 'Law' AND state = 'new'"));
        net.cluster.host("south").setOffline(true);
        net.edit("south", "set student cy state old");
        net.edit("north", "set student cy faculty Law");
        net.edit("pad", "put exam 3 cy L1 A", "set exam 1 grade A");
        net.cluster.host("south").setOffline(false);
        assertThatExamsStay(net, "1 ada L1 A, 2 cy A1 C, 3 cy L1 A");
    }

    @Test
    void notAnothersLateValueThatItsRowCarriesAlong() {
        LimitedLaptop net = new LimitedLaptop(
                1, true, Map.of(), "write exam(id, student, course) where course = 'L1'", "read exam", "read student");
        net.edit("pad", "put exam 3 ada L1");
        net.cluster.host("south").setOffline(true);
        net.edit("south", "set exam 3 grade A");
        net.edit("pad", "set exam 3 id 4");
        net.cluster.host("south").setOffline(false);
        assertThatExamsStay(net, "1 ada L1 B, 2 cy A1 C, 4 ada L1 A");
    }

    @Test
    void whatItCommitsIsAcceptedAlsoIfItsCampusRanksARivalValueHigher() {
        LimitedLaptop net = new LimitedLaptop(1, true, Map.of(), "write exam where course = 'L1'", "read exam");
        net.redefine(NORTHS_TRUST, NORTHS_TRUST + "\nrank = { south = 5 }");
        net.cluster.host("south").setOffline(true);
        net.edit("south", "put exam 3 ada A1 C");
        net.edit("north", "put exam 3 ada L1 C");
        net.cluster.host("south").setOffline(false);
        net.cluster.runUntilQuiet();
        net.submit("pad", "set exam 3 grade A");
        net.cluster.runUntilQuiet();
        assertThat(net.refused()).isEmpty();
    }

    @Test
    void notAStrangerWhoHasGotItsStudentsFormerNumber() {
        LimitedLaptop net = new LimitedLaptop(1, true, LAW);
        net.cluster.host("pad").setOffline(true);
        net.edit("pad", "set exam 1 grade C");
        net.edit("north", "set student ada id al", "set exam 1 id 3");
        net.edit("south", "put student ada Art Other");

        net.edit("pad", "set exam 1 grade A");

        assertThatExamsStay(net, "2 cy A1 C, 3 al L1 A");
    }

    private static void assertThatExamsStay(LimitedLaptop net, String exams) {
        net.cluster.host("pad").setOffline(false);
        net.cluster.runUntilQuiet();
        assertThat(net.rows("north", "exam")).isEqualTo(exams);
        for (String peer : List.of("north", "pad", "north")) {
            net.loseDisk(peer);
            assertThat(net.refused()).isEmpty();
            assertThat(net.rows("south", "exam")).as(peer).isEqualTo(exams);
        }
    }
}
