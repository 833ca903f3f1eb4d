package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;
import static org.crosswalk.lab.sim.Wiretap.FACULTY;
import static org.crosswalk.lab.sim.Wiretap.NOTE;

import java.util.Set;
import org.crosswalk.network.Table;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** South is sent only what its mapping selects. Each story is told twice: without the step that makes it leak, and with it. */
class UnselectedValuesTest {
    @Test
    void aNewMappingSendsNoHistoryFromOutsideItsFilter() {
        assertThat(newMappingAfterAPastIn("Arts")).containsExactly("<<present>>");
    }

    @Test
    @ExpectedToFail("a new mapping is run on the whole history of each row")
    void norFromInsideIt() {
        assertThat(newMappingAfterAPastIn("Law")).containsExactly("<<present>>");
    }

    @Test
    void aValueThatIsEnteredAsItsRowLeavesTheFilterStays() {
        assertThat(rowIsMovedAndNotedAt("north")).containsExactly("<<public>>");
    }

    @Test
    @ExpectedToFail("another origin's new value is joined with the filter's value that the same transaction replaces")
    void alsoIfAnotherPeerEntersIt() {
        assertThat(rowIsMovedAndNotedAt("office")).containsExactly("<<public>>");
    }

    @Test
    void aDeletedRowStaysWhenAJoinOpens() {
        assertThat(joinOpensOnADeletedRowCorrectedAt("north")).containsExactly("<<public>>");
    }

    @Test
    @ExpectedToFail("another origin's correction outlives its row, and a later match carries it")
    void alsoIfAnotherPeerHadCorrectedIt() {
        assertThat(joinOpensOnADeletedRowCorrectedAt("office")).containsExactly("<<public>>");
    }

    @Test
    void aReplacedValueStaysWhenAFilterOpens() {
        assertThat(filterOpensOnAValueReplacedAt("north")).containsExactly("<<public>>");
    }

    @Test
    @ExpectedToFail("a value that has lost to another origin's travels on, since each receiver ranks for itself")
    void alsoIfAnotherPeerHadReplacedIt() {
        assertThat(filterOpensOnAValueReplacedAt("office")).containsExactly("<<public>>");
    }

    private static Set<String> newMappingAfterAPastIn(String faculty) {
        Wiretap net = new Wiretap(Wiretap.NOBODY, 1);
        Table student = net.table("north", "student");
        net.commit(
                "north",
                insert(student, 1, "<<deleted>>", faculty),
                insert(student, 2, "<<moved>>", faculty),
                insert(student, 3, "<<former>>", faculty));
        net.commit(
                "north",
                delete(student, 1),
                update(student, 2, FACULTY, "Medicine"),
                update(student, 3, NOTE, "<<present>>"),
                update(student, 3, FACULTY, "Law"));
        net.select(Wiretap.LAW);
        return net.sentToSouth;
    }

    private static Set<String> rowIsMovedAndNotedAt(String editor) {
        Wiretap net = new Wiretap(Wiretap.LAW, 1);
        Table edited = net.table(editor, "student");
        net.commit("north", insert(net.table("north", "student"), 1, "<<public>>", "Law"));
        net.commit(editor, update(edited, 1, FACULTY, "Medicine"), update(edited, 1, NOTE, "<<private>>"));
        return net.sentToSouth;
    }

    private static Set<String> joinOpensOnADeletedRowCorrectedAt(String editor) {
        Wiretap net = new Wiretap("north.student(id: s, note: n), north.visit(student: s)", 1);
        Table student = net.table("north", "student");
        Table visit = net.table("north", "visit");
        net.commit("north", insert(student, 1, "<<first>>", "Law"), insert(student, 2, "<<public>>", "Law"));
        net.commit(editor, update(net.table(editor, "student"), 1, NOTE, "<<private>>"));
        net.commit("north", delete(student, 1));
        net.commit("north", insert(visit, 1), insert(visit, 2));
        return net.sentToSouth;
    }

    private static Set<String> filterOpensOnAValueReplacedAt(String editor) {
        Wiretap net = new Wiretap(Wiretap.LAW, 1);
        Table student = net.table("north", "student");
        net.commit("north", insert(student, 1, "<<private>>", "Medicine"));
        net.commit(editor, update(net.table(editor, "student"), 1, NOTE, "<<public>>"));
        net.commit("north", update(student, 1, FACULTY, "Law"));
        return net.sentToSouth;
    }
}
