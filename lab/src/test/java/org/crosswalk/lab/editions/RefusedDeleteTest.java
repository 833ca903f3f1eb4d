package org.crosswalk.lab.editions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.TransactionId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A delete that the campus accepts cannot be undone, so a refused transaction that has one needs another way out. */
class RefusedDeleteTest {
    private final LimitedLaptop net = new LimitedLaptop(1, true, Map.of("student", "faculty = 'Law'"));
    private final List<String> atNorth = net.all("north");
    private final List<String> onThePad = net.all("pad");

    @Test
    void aKeyThatWasTakenIsTypedBack() {
        String refused = net.edit("pad", "set exam 1 id 2");
        assertThat(net.refused()).containsExactly(refused);
        net.edit("pad", "set exam 2 id 1");
        assertThatAllIsAsBefore();
    }

    @ParameterizedTest
    @ValueSource(strings = {"1", "3"})
    void orUndoneIfTheCampusAcceptsNoDeletes(String exam) {
        net.redefine("accept_deletes = [\"pad\"]", "");
        net.edit("pad", "put exam 3 ada L1 F");
        List<String> before = net.all("north");
        String refused = net.edit("pad", "set exam " + exam + " id 2");

        net.edit("pad", "undo " + refused);

        assertThat(net.refused()).isEmpty();
        assertThat(net.all("north")).isEqualTo(before);
    }

    @Test
    void itsReceiptSaysSoAfterItHasLeftTheList() {
        String refused = net.edit("pad", "put exam 2 ada L2 A");
        net.edit("pad", "delete exam 2");

        var search = net.cluster
                .host("north")
                .engine()
                .receipt(TransactionId.parse(refused).orElseThrow(), List.of());
        while (search.advance()) {}

        assertThat(search.result().orElseThrow().hold())
                .extracting(Hold::reason)
                .isEqualTo("forbidden");
    }

    @Test
    void aRowThatWasDeletedBesideARefusedOneIsEnteredAgain() {
        String refused = net.edit("pad", "delete exam 1", "put exam 2 ada L1 A");
        assertThat(net.refused()).containsExactly(refused);
        net.edit("pad", "delete exam 2", "put exam 1 ada L1 B");
        assertThatAllIsAsBefore();
    }

    @Test
    void aRowWhoseKeyWasTakenComesInUnderAFreeOne() {
        net.edit("pad", "put exam 2 ada L2 A");
        net.edit("pad", "set exam 2 id 3");
        net.edit("pad", "set exam 3 grade D");
        assertThat(net.refused()).isEmpty();
        assertThat(net.rows("south", "exam")).isEqualTo("1 ada L1 B, 2 cy A1 C, 3 ada L2 D");
    }

    @Test
    void alsoIfAnExamRefersToItOutsideItsKey() {
        net.edit("pad", "put student cy Law Other");
        net.edit("pad", "put exam 3 cy L1 A");
        net.edit("pad", "set student cy id dee");
        assertThat(net.rows("north", "exam")).endsWith("3 dee L1 A");
        assertThat(net.refused()).isEmpty();
    }

    @Test
    void thatExamKeepsItsCorrectionIfTheRefusalHasBeenLiftedMeanwhile() {
        LimitedLaptop net = new LimitedLaptop(1, false, Map.of(), "write student", "read exam");
        net.edit("pad", "put student bo Law Bo");
        net.edit("pad", "put exam 3 bo L1 A");
        net.cluster.host("pad").setOffline(true);
        net.allowAlso("write exam");
        net.edit("north", "set exam 3 grade B");

        net.edit("pad", "set student bo id dee");
        net.cluster.host("pad").setOffline(false);
        net.cluster.runUntilQuiet();

        assertThat(net.rows("south", "exam")).endsWith("3 dee L1 B");
    }

    private void assertThatAllIsAsBefore() {
        assertThat(net.all("north")).isEqualTo(atNorth);
        assertThat(net.all("pad")).isEqualTo(onThePad);
        net.edit("pad", "set exam 1 grade A");
        assertThat(net.rows("north", "exam")).startsWith("1 ada L1 A");
        assertThat(net.refused()).isEmpty();

        net.edit("north", "set exam 1 grade D");
        for (String lost : List.of("pad", "north")) {
            net.loseDisk(lost);
            assertThat(net.rows("pad", "exam")).isEqualTo("1 ada L1 D");
            assertThat(net.rows("south", "exam")).isEqualTo("1 ada L1 D, 2 cy A1 C");
            assertThat(net.refused()).isEmpty();
        }
    }
}
