package org.crosswalk.lab.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.table;
import static org.crosswalk.lab.sim.Networks.update;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.List;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** South has north's students of Arts. A mapping is added where a later transaction is held. */
class AddedMappingTest implements Observer {
    private static final String ARTS = """
        mapping a: office.student(id: i, name: n, faculty: f) -> north.student(id: i, name: n, faculty: f).
        mapping arts: north.student(id: i, name: n, faculty: 'Arts') -> south.guest(id: i, name: n).
        """;
    private static final String BOTH =
            ARTS + "mapping law: north.student(id: i, name: n, faculty: 'Law') -> south.guest(id: i, name: n).";
    private static final String TOO_LONG = "Featherstonehaugh";

    private final StringBuilder sentSouth = new StringBuilder();
    private final Cluster cluster = new Cluster(
            network(ARTS + "mapping link: south.exam(guest: i) -> office.exam(guest: i)."), 1, Timing.USUAL, this);
    private final Table student = table(network(ARTS), "north", "student");

    AddedMappingTest() {
        define(ARTS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"north", "office"})
    void theOldTransactionStaysWholeWithoutTheNameThatIsHeld(String origin) {
        Table entered = table(network(ARTS), origin, "student");
        commit(origin, insert(entered, 1, "Ada", "Arts"), insert(entered, 2, "Bo", "Law"));
        commit("north", update(student, 2, 1, "Bob"));
        commit("north", update(student, 2, 1, TOO_LONG));

        define(BOTH);
        assertThatOnlyBosNameIsHeld();

        for (String peer : List.of("south", "north")) {
            loseDisk(peer);
            assertThatOnlyBosNameIsHeld();
        }
        commit("north", update(student, 2, 1, "Bobby"));
        assertThatSouthHasAdaAnd("Bobby");
    }

    @Test
    void noNameIsSentOfARowThatHadGone() {
        commit(
                "north",
                insert(student, 1, "Ada", "Arts"),
                insert(student, 2, "Bo", "Law"),
                insert(student, 3, "<<a>>", "Law"),
                insert(student, 4, "<<b>>", "Law"));
        commit("north", update(student, 2, 1, "Bob"), update(student, 3, 1, "<<c>>"), update(student, 4, 1, "<<d>>"));
        commit("north", delete(student, 3), update(student, 4, 2, "Medicine"));

        define(BOTH);
        List.of("north", "south", "north").forEach(this::loseDisk);
        assertThatSouthHasAdaAnd("Bob");
        assertThat(sentSouth).doesNotContain("<<a>>", "<<b>>", "<<c>>", "<<d>>");
    }

    @Test
    void norTheFormerNameOfOneThatIsThere() {
        commit("north", insert(student, 2, "<<former>>", "Law"));
        commit("north", update(student, 2, 1, "Bob"));
        define(BOTH);
        assertThat(sentSouth).doesNotContain("<<former>>");
    }

    @Test
    void aNewTargetHoldsTheEndOfAParentUntilItsChildrenAreDeleted() {
        addATargetAfterTheDeleteOfAda();
        assertThat(reasonsAt("office")).containsExactly("foreign_key");

        commit("south", delete(table(network(ARTS), "south", "exam"), 1));
        assertThat(cluster.host("office").tables().rows("exam")).containsOnlyKeys(List.of(List.of(value(2))));
        assertThat(reasonsAt("office")).isEmpty();
    }

    @Test
    void aNewTargetGetsAParentWhoseDeleteItsSourceHolds() {
        addATargetAfterTheDeleteOfAda();
        assertThat(cluster.host("office").tables().rows("exam")).hasSize(2);
        loseDisk("office");
        assertThat(cluster.host("office").tables().rows("exam")).hasSize(2);
        loseDisk("south");
        assertThat(cluster.host("office").tables().rows("exam")).hasSize(2);
    }

    @Test
    void aParentWhoseDeleteIsHeldStaysWhenItsMappingIsReplacedInTwoSteps() {
        holdTheDeleteOfAda();
        String again = "mapping again: north.student(id: i, name: n) -> south.guest(id: i, name: n).\n";
        define(ARTS + again);
        define(ARTS.replaceAll("mapping arts.*\n", again));
        assertThatSouthHasAdaAnd("Bo");
        assertThat(cluster.host("south").tables().rows("exam")).hasSize(2);
    }

    private void addATargetAfterTheDeleteOfAda() {
        holdTheDeleteOfAda();
        define(ARTS + """
                mapping guests: south.guest(id: i, name: n) -> office.guest(id: i, name: n).
                mapping exams: south.exam(guest: i) -> office.exam(guest: i).
                """);
    }

    private void holdTheDeleteOfAda() {
        Table exam = table(network(ARTS), "south", "exam");
        commit("north", insert(student, 1, "Ada", "Arts"), insert(student, 2, "Bo", "Arts"));
        commit("south", insert(exam, 1), insert(exam, 2));
        commit("north", delete(student, 1));
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        if (to.equals("south")) {
            sentSouth.append(new String(frame, ISO_8859_1));
        }
    }

    private void assertThatOnlyBosNameIsHeld() {
        assertThat(cluster.host("south").tables().rows("guest").values())
                .map(List::getLast)
                .satisfiesExactly(
                        name -> assertThat(name).isEqualTo(value("Ada")),
                        name -> assertThat(name).isInstanceOf(Value.Placeholder.class));
        assertThat(reasonsAt("south")).containsExactly("type");
    }

    private List<String> reasonsAt(String peer) {
        return cluster.host(peer).engine().held(null, 10).stream()
                .map(Hold::reason)
                .toList();
    }

    private void assertThatSouthHasAdaAnd(String name) {
        assertThat(cluster.host("south").tables().rows("guest").values())
                .containsExactly(List.of(value(1), value("Ada")), List.of(value(2), value(name)));
    }

    private void commit(String peer, Edit... edits) {
        assertThat(cluster.commit(peer, null, List.of(edits))).isInstanceOf(Outcome.Committed.class);
        cluster.runUntilQuiet();
    }

    private void define(String mappings) {
        for (Host host : cluster.hosts()) {
            host.redefine(network(mappings));
            host.start();
        }
        cluster.runUntilQuiet();
    }

    private void loseDisk(String peer) {
        cluster.host(peer).wipe();
        cluster.host(peer).start();
        cluster.runUntilQuiet();
    }

    private static Network network(String mappings) {
        return Networks.of("""
            CREATE TABLE student (id INTEGER PRIMARY KEY, name TEXT NOT NULL, faculty TEXT);
            CREATE TABLE guest (id INTEGER PRIMARY KEY, name VARCHAR(10) NOT NULL);
            CREATE TABLE exam (guest INTEGER PRIMARY KEY REFERENCES guest);
            """, mappings, "office", "north", "south");
    }
}
