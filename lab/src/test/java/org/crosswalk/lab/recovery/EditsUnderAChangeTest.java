package org.crosswalk.lab.recovery;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** South edits a row that it has from north, and then the mapping changes. The edit shows, or is listed; it never just goes. */
class EditsUnderAChangeTest {
    private static final String JOIN = "m: north.pupil(id: p), north.enrolment(id: p) -> south.desk(id: p)";
    private static final String INVENTS = "m: north.pupil(id: p) -> south.desk(id: d, pupil: p)";
    private static final String RENUMBERS = JOIN.replace("desk(id: p)", "desk(id: p + 100)");
    private static final String INVENTS_OTHERS = INVENTS.replace("north.pupil", "north.enrolment");
    private static final Value ROOM = new Value.Text("B2");

    private Cluster cluster;

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                JOIN + "| m: north.enrolment(id: p), north.pupil(id: p) -> south.desk(id: p)",
                JOIN + "| m: north.enrolment(id: p) -> south.desk(id: p)",
                INVENTS + "| m: north.pupil(id: p, name: n) -> south.desk(id: d, pupil: p, room: n)",
                INVENTS + "| other: north.pupil(id: p) -> south.desk(id: d, pupil: p)",
                INVENTS + "| m: north.pupil(id: p) -> south.desk(id: desk, pupil: p)",
            })
    void anEditStaysInARowThatIsGivenInAnotherWay(String before, String after) {
        editUnder(before);
        for (Runnable event : List.<Runnable>of(() -> redefine(after), this::loseDisk, () -> redefine(before))) {
            event.run();
            assertThat(rooms()).containsExactly(ROOM);
            assertThat(orphans()).isZero();
        }
    }

    @Test
    void anEditThatTheNewRowLacksIsAnOrphanUntilTheMappingIsPutBack() {
        editUnder(JOIN);

        redefine(RENUMBERS);
        assertThat(rooms()).containsExactly(Value.NULL);
        assertThat(orphans()).isEqualTo(1);
        loseDisk();
        assertThat(orphans()).isEqualTo(1);

        redefine(JOIN);
        assertThat(rooms()).containsExactly(ROOM);
        assertThat(orphans()).isZero();
    }

    @Test
    void soIsAnIdThatWasFilledIn() {
        begin(INVENTS);
        String fill = commit("south", new Edit.Update(table("south", "desk"), desk(), Map.of(0, new Value.Int(50))));
        assertThat(orphans()).isZero();

        redefine(INVENTS_OTHERS);
        assertThat(desk().getFirst().isReal()).isFalse();
        assertThat(south().engine().status().orphans().rows())
                .singleElement()
                .asString()
                .startsWith("the fill of");
        loseDisk();
        assertThat(orphans()).isEqualTo(1);

        redefine(INVENTS);
        assertThat(desk()).containsExactly(new Value.Int(50));
        assertThat(orphans()).isZero();

        redefine(INVENTS_OTHERS);
        commit("south", new Edit.Undo(fill, null, List.of()));
        assertThat(orphans()).isZero();
    }

    @Test
    void aFillWhoseRowWasDeletedIsNoOrphan() {
        begin(INVENTS);
        commit("south", new Edit.Update(table("south", "desk"), desk(), Map.of(0, new Value.Int(50))));
        commit("north", new Edit.Delete(table("north", "pupil"), List.of(new Value.Int(1))));
        loseDisk();
        assertThat(orphans()).isZero();
    }

    @Test
    void anUndoTakesItOffTheList() {
        String edit = editUnder(JOIN);
        redefine(RENUMBERS);
        assertThat(orphans()).isEqualTo(1);

        commit("south", new Edit.Undo(edit, null, List.of()));
        assertThat(orphans()).isZero();
    }

    @Test
    void anEditThatStaysOrWhoseRowWasDeletedIsNoOrphan() {
        editUnder(JOIN);
        redefine("other: north.pupil(id: p), north.enrolment(id: p), p > 0 -> south.desk(id: p)");
        assertThat(rooms()).containsExactly(ROOM);
        assertThat(orphans()).isZero();

        commit("north", new Edit.Delete(table("north", "enrolment"), List.of(new Value.Int(1))));
        assertThat(orphans()).isZero();
        redefine(JOIN);
        assertThat(orphans()).isZero();
        loseDisk();
        assertThat(orphans()).isZero();
    }

    private String editUnder(String mapping) {
        begin(mapping);
        return commit("south", new Edit.Update(table("south", "desk"), desk(), Map.of(2, ROOM)));
    }

    private void begin(String mapping) {
        cluster = new Cluster(network(mapping), 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        commit("north", new Edit.Insert(table("north", "pupil"), Map.of(0, new Value.Int(1))));
        commit("north", new Edit.Insert(table("north", "enrolment"), Map.of(0, new Value.Int(1))));
    }

    private List<Value> desk() {
        return south().tables().rows("desk").keySet().iterator().next();
    }

    private void loseDisk() {
        south().wipe();
        south().start();
        cluster.runUntilQuiet();
    }

    private String commit(String peer, Edit edit) {
        Outcome outcome = cluster.commit(peer, null, List.of(edit));
        cluster.runUntilQuiet();
        return ((Outcome.Committed) outcome).transaction();
    }

    private void redefine(String mapping) {
        for (Host host : cluster.hosts()) {
            host.redefine(network(mapping));
            host.start();
        }
        cluster.runUntilQuiet();
    }

    private List<Value> rooms() {
        return south().tables().rows("desk").values().stream()
                .map(List::getLast)
                .toList();
    }

    private long orphans() {
        return south().engine().status().orphans().count();
    }

    private Host south() {
        return cluster.host("south");
    }

    private Table table(String peer, String name) {
        return requireNonNull(cluster.host(peer).tables().peer().tables().get(name));
    }

    private static Network network(String mapping) {
        return NetworkReader.read(Map.of(
                "peers/north/schema.sql",
                        "CREATE TABLE pupil (id INT PRIMARY KEY, name TEXT); CREATE TABLE enrolment (id INT PRIMARY KEY);",
                "peers/north/peer.toml", "api = \"north:7001\"\nlink = \"north:8001\"",
                "peers/south/schema.sql", "CREATE TABLE desk (id INT PRIMARY KEY, pupil INT, room TEXT);",
                "peers/south/peer.toml", "api = \"south:7001\"\nlink = \"south:8001\"",
                "mappings/m.map", "mapping " + mapping + "."));
    }
}
