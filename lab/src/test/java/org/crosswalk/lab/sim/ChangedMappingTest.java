package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.UnselectedValuesTest.notesAt;
import static org.crosswalk.lab.sim.UnselectedValuesTest.withAPast;
import static org.crosswalk.lab.sim.Wiretap.FACULTY;
import static org.crosswalk.lab.sim.Wiretap.LAPTOP;
import static org.crosswalk.lab.sim.Wiretap.LAW;
import static org.crosswalk.lab.sim.Wiretap.NOTE;
import static org.crosswalk.lab.sim.Wiretap.VISITORS;

import java.util.List;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Of all that has ended, a changed mapping sends only what its target had before. That it does send, since the target may hold its end. */
class ChangedMappingTest {
    private static final String ARTS = LAW.replace("'Law'", "'Arts'");
    private static final String BOTH = LAW.replace("faculty: 'Law')", "faculty: f), f <> 'Medicine'");
    private static final String ALL = LAW.replace(", faculty: 'Law'", "");

    @ParameterizedTest
    @ValueSource(strings = {"north", "office"})
    void aWiderFilterSendsNothingThatHasEnded(String origin) {
        Wiretap net = withAPast(origin, ARTS, BOTH);
        net.define(BOTH);
        assertThat(net.sentTo("south")).containsExactly("<<present>>");
    }

    @Test
    void norDoesAFurtherChangeOrALostDisk() {
        Wiretap net = withAPast("office", ARTS, BOTH);
        net.define(BOTH);
        net.define(BOTH.replace("law:", "jurists:"));
        List.of("south", "north", "south", "office", "north").forEach(net::loseDisk);
        net.define(LAW);
        assertThat(net.sentTo("south")).containsExactly("<<present>>");
        assertThat(notesAt("south", net)).containsExactly("<<present>>");
    }

    @Test
    @ExpectedToFail("a target with an empty disk cannot say what it has had, and may have held a delete")
    void norIfTheTargetHasLostItsDiskBeforeItHears() {
        Wiretap net = withAPast("north", ARTS, BOTH);
        net.host("south").wipe();
        net.define(BOTH);
        assertThat(net.sentTo("south")).containsExactly("<<present>>");
    }

    @Test
    void norAJoinThatIsDropped() {
        String open = VISITORS.replace(", north.visit(student: s)", "");
        Wiretap net = withAPast("office", VISITORS, open);
        net.define(open);
        assertThat(net.sentTo("west")).containsExactly("<<c>>", "<<moved>>", "<<present>>");
    }

    @Test
    void norAFilterOnAnotherColumn() {
        Wiretap net = withAPast("office", LAW.replace("note: n, faculty: 'Law')", "note: n), s = 'nobody'"), LAW);
        net.define(LAW);
        assertThat(net.sentTo("south")).containsExactly("<<present>>");
    }

    @Test
    void aDeleteThatIsQueuedForALaptopReachesItWithItsTransaction() {
        Wiretap net = new Wiretap(LAPTOP);
        net.insert("north", "student", "ada", "first", "Law");
        net.insert("north", "student", "bo", "first", "Law");
        net.setOffline("laptop", true);
        net.commit("north", net.delete("north", "student", "ada"), net.update("north", "bo", NOTE, "second"));
        net.define(LAPTOP.replace("f = 'Law'", "f <> 'Medicine'"));
        net.host("laptop").setOffline(false);
        net.runUntil(() -> notesAt("laptop", net).contains("second"));
        assertThat(notesAt("laptop", net)).containsExactly("second");
    }

    @Test
    void norAMappingThatIsPutBack() {
        Wiretap net = new Wiretap(LAW);
        net.insert("north", "student", "bo", "<<present>>", "Law");
        net.define("");
        net.insert("north", "student", "<<deleted>>", "<<a>>", "Law");
        net.commit("north", net.delete("north", "student", "<<deleted>>"));
        net.define(LAW);
        assertThat(net.sentTo("south")).containsExactly("<<present>>");
    }

    @Test
    void norTheFilterOfALaptopThatIsAway() {
        Wiretap net = withAPast("office", LAPTOP.replace("'Law'", "'Arts'"), LAPTOP);
        net.setOffline("laptop", true);
        net.define(LAPTOP);
        net.setOffline("laptop", false);
        assertThat(net.sentTo("laptop")).containsExactly("<<present>>");
        assertThat(notesAt("laptop", net)).containsExactly("<<present>>");
    }

    @Test
    void norAWiderFilterFurtherUp() {
        String up = "mapping up: west.student(id: s, note: n, faculty: 'Arts') -> north.student(id: s, note: n).\n";
        Wiretap net = new Wiretap(up + ALL);
        net.insert("west", "student", "<<deleted>>", "<<a>>", "Law");
        net.insert("west", "student", "ada", "<<former>>", "Law");
        net.commit(
                "west", net.delete("west", "student", "<<deleted>>"), net.update("west", "ada", NOTE, "<<present>>"));
        net.define(up.replace("'Arts'", "'Law'") + ALL);
        assertThat(net.sentTo("south")).containsExactly("<<present>>");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aChangeFurtherUpSendsANewTargetNoPastAndKeepsItWaitingForNobody(boolean isOfficeAway) {
        String up = "mapping up: west.student(id: s, note: n) -> north.student(id: s, note: n).\n";
        Wiretap net = new Wiretap(up, up + ALL, 1);
        net.insert("west", "student", "<<deleted>>", "<<a>>", "Law");
        net.insert("west", "student", "ada", "<<former>>", "Law");
        net.commit(
                "west", net.delete("west", "student", "<<deleted>>"), net.update("west", "ada", NOTE, "<<present>>"));
        net.define(up + ALL);
        net.setOffline("office", isOfficeAway);
        net.define(up.replace("note: n)", "note: n, faculty: f)") + ALL);
        net.commit("west", net.update("west", "ada", NOTE, "<<next>>"));
        assertThat(net.sentTo("south")).containsExactly("<<next>>", "<<present>>");
        assertThat(notesAt("south", net)).containsExactly("<<next>>");
        assertThat(net.host("south").engine().held(null, 2)).isEmpty();
    }

    @Test
    void aFurtherColumnComesWithoutItsFormerValues() {
        Wiretap net = new Wiretap(ALL);
        net.insert("office", "student", "ada", "note", "<<former>>");
        net.insert("office", "student", "bo", "note", "<<deleted>>");
        net.commit(
                "office", net.update("office", "ada", FACULTY, "<<present>>"), net.delete("office", "student", "bo"));
        net.define(ALL.replace("note: n)", "note: n, faculty: f)"));
        assertThat(net.sentTo("south")).containsExactly("<<present>>");
    }

    @Test
    void aRowThatHadLeftTheFilterComesWithoutWhatHappenedOutside() {
        Wiretap net = new Wiretap(LAW);
        net.insert("north", "student", "ada", "<<inside>>", "Law");
        net.commit("north", net.update("north", "ada", FACULTY, "Arts"));
        net.commit("north", net.update("north", "ada", NOTE, "<<outside>>"));
        net.commit("north", net.update("north", "ada", NOTE, "<<present>>"));
        net.define(BOTH);
        assertThat(net.sentTo("south")).containsExactly("<<inside>>", "<<present>>");
    }

    @ParameterizedTest
    @ValueSource(strings = {"nobody", "north", "south"})
    void aHeldDeleteKeepsItsRowThroughChangesAndLostDisks(String losesItsDiskFirst) {
        Wiretap net = withAHeldDelete();
        net.host("south").kill();
        net.host("north").redefine(Wiretap.network(BOTH));
        net.host("north").start();
        if (!losesItsDiskFirst.equals("nobody")) {
            net.host(losesItsDiskFirst).wipe();
        }
        for (Runnable event : List.<Runnable>of(
                () -> net.define(BOTH),
                () -> net.loseDisk("south"),
                () -> net.loseDisk("north"),
                () -> net.define(ALL.replace("law:", "all:")),
                () -> net.loseDisk("south"))) {
            event.run();
            assertThat(notesAt("south", net)).containsExactly("<<kept>>");
            assertThat(net.host("south").tables().rows("card")).hasSize(1);
        }
    }

    @Test
    void andGetsItBackAfterTheMappingWasAway() {
        Wiretap net = withAHeldDelete();
        net.define("");
        net.define(BOTH);
        assertThat(notesAt("south", net)).containsExactly("<<kept>>");
    }

    @Test
    void soDoesADeleteFromBeforeTheChangeThatComesAfterIt() {
        Wiretap net = new Wiretap(ARTS);
        net.insert("office", "student", "ada", "<<kept>>", "Law");
        net.setOffline("office", true);
        net.commit("office", net.delete("office", "student", "ada"));
        net.insert("north", "student", "bo", "<<later>>", "Medicine");
        net.define(BOTH);
        net.insert("south", "card", "ada");
        net.setOffline("office", false);
        for (String peer : List.of("south", "north", "south")) {
            net.loseDisk(peer);
            assertThat(notesAt("south", net)).containsExactly("<<kept>>");
        }
    }

    @Test
    void aRowWhoseDeleteIsHeldGetsAValueThatItCannotDoWithout() {
        String cards = "mapping cards: north.student(id: s) -> south.student(id: s).\n";
        String schema = """
            CREATE TABLE student (id TEXT PRIMARY KEY, note TEXT NOT NULL DEFAULT 'none');
            CREATE TABLE card (student TEXT PRIMARY KEY REFERENCES student);
            """;
        Cluster cluster = new Cluster(Networks.of(schema, cards, "north", "south"), 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        Network network = Networks.of(schema, cards.replace("id: s)", "id: s, note: n)"), "north", "south");
        Table student = Networks.table(network, "north", "student");
        cluster.commit("north", null, List.of(Networks.insert(student, "1", "kept")));
        cluster.runUntilQuiet();
        cluster.commit("south", null, List.of(Networks.insert(Networks.table(network, "south", "card"), "1")));
        cluster.commit("north", null, List.of(new Edit.Delete(student, List.of(new Value.Text("1")))));
        cluster.runUntilQuiet();
        for (Host host : cluster.hosts()) {
            host.redefine(network);
            host.start();
        }
        cluster.runUntilQuiet();
        assertThat(cluster.host("south").tables().rows("student").values())
                .containsExactly(List.of(new Value.Text("1"), new Value.Text("kept")));
    }

    private static Wiretap withAHeldDelete() {
        Wiretap net = new Wiretap(LAW);
        net.insert("office", "student", "ada", "<<kept>>", "Law");
        net.insert("south", "card", "ada");
        net.commit("office", net.delete("office", "student", "ada"));
        return net;
    }
}
