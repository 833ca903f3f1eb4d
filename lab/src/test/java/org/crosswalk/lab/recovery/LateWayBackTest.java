package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sequential.Log;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** A correction stays at home when the enrolment ends, also if it is older than the way back. */
class LateWayBackTest {
    private static final int GRADE = 3;
    private static final int TITLE = 2;
    private static final Value LAW = new Value.Text("Law");
    private static final Value TORTS = new Value.Text("Torts");
    private static final String OUT = """
            mapping out: north.exam(student: s, code: k, title: t, grade: g), north.enrolment(student: s)
              -> south.course(id: c, code: k, title: t), south.exam(student: s, course: c, grade: g).
            """;
    private static final String BACK = """
            mapping back: south.course(id: c, code: k, title: t), south.exam(student: s, course: c, grade: g)
              -> north.exam(student: s, code: k, title: t, grade: g).
            """;

    private Network network;
    private Cluster cluster;

    @Test
    void aGradeAndATitleThatAreOlderThanTheWayBack() {
        start(OUT, 2);
        correctGradeAndTitle();
        redefine(OUT + BACK);
        assertThat(atHome(GRADE)).containsExactlyInAnyOrder(number(8), number(2));

        endEnrolments(2);

        assertThat(atHome(GRADE)).containsExactlyInAnyOrder(number(8), number(2));
        assertThat(atHome(TITLE)).containsExactly(TORTS, TORTS);
    }

    @Test
    void aGradeWhoseEnrolmentHasEndedBeforeTheWayBack() {
        start(OUT, 1);
        correctGradeAndTitle();
        endEnrolments(1);

        redefine(OUT + BACK);

        assertThat(atHome(GRADE)).containsExactly(number(8));
    }

    @Test
    void aTitleOfManyExams() {
        start(OUT + BACK, 1_100);
        correctGradeAndTitle();

        endEnrolments(1_100);

        assertThat(atHome(TITLE)).hasSize(1_100).containsOnly(TORTS);
    }

    @Test
    void anExamThatTheHostHasEnteredBeforeTheWayBack() {
        start(OUT, 1);
        commit(
                "south",
                List.of(new Edit.Insert(table("south", "exam"), Map.of(0, number(5), 1, course(), 2, number(9)))));
        redefine(OUT + BACK);

        commit("north", List.of(new Edit.Delete(table("north", "enrolment"), List.of(number(0)))));

        assertThat(atHome(GRADE)).containsExactlyInAnyOrder(number(2), number(9));
    }

    @Test
    void suchAnExamWhoseCourseIsNoPartOfItsKey() {
        start(OUT, 1);
        commit(
                "south",
                List.of(new Edit.Insert(table("south", "resit"), Map.of(0, number(5), 1, course(), 2, number(9)))));
        redefine(OUT + """
                mapping resits: south.course(id: c, code: k), south.resit(id: i, course: c, grade: g)
                  -> north.resit(id: i, code: k, grade: g).
                """);

        commit("north", List.of(new Edit.Delete(table("north", "enrolment"), List.of(number(0)))));

        assertThat(cluster.host("north").read().rows("resit").values())
                .containsExactly(List.of(number(5), new Value.Text("L1"), number(9)));
    }

    @Test
    void theHostLogsOnlyItsEdits() {
        start(OUT + BACK, 2);
        correctGradeAndTitle();
        endEnrolments(2);

        assertThat(Log.on(cluster.host("south").disk())).hasSize(2);
    }

    @Test
    void aGradeAndATitleWhoseWayOutIsDropped() {
        start(OUT + BACK, 2);
        correctGradeAndTitle();
        redefine(BACK);
        assertThat(atHome(GRADE)).containsExactlyInAnyOrder(number(8), number(2));
        assertThat(atHome(TITLE)).containsExactly(TORTS, TORTS);
    }

    private void start(String mappings, int students) {
        network = network(mappings);
        cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        commit(
                "north",
                IntStream.range(0, students)
                        .boxed()
                        .<Edit>mapMulti((student, edits) -> {
                            edits.accept(new Edit.Insert(table("north", "enrolment"), Map.of(0, number(student))));
                            edits.accept(new Edit.Insert(
                                    table("north", "exam"),
                                    Map.of(0, number(student), 1, new Value.Text("L1"), TITLE, LAW, GRADE, number(2))));
                        })
                        .toList());
    }

    private void correctGradeAndTitle() {
        List<Value> course = List.of(course());
        commit(
                "south",
                List.of(new Edit.Update(
                        table("south", "exam"), List.of(number(0), course.getFirst()), Map.of(2, number(8)))));
        commit("south", List.of(new Edit.Update(table("south", "course"), course, Map.of(TITLE, TORTS))));
    }

    private Value course() {
        return cluster.host("south")
                .read()
                .rows("course")
                .keySet()
                .iterator()
                .next()
                .getFirst();
    }

    private void endEnrolments(int students) {
        commit(
                "north",
                IntStream.range(0, students)
                        .<Edit>mapToObj(
                                student -> new Edit.Delete(table("north", "enrolment"), List.of(number(student))))
                        .toList());
        assertThat(cluster.host("south").read().rows("exam")).isEmpty();
    }

    private void redefine(String mappings) {
        network = network(mappings);
        cluster.hosts().forEach(host -> host.redefine(network));
        cluster.startAll();
        cluster.runUntilQuiet();
    }

    private void commit(String peer, List<Edit> edits) {
        cluster.commit(peer, null, edits);
        cluster.runUntilQuiet();
    }

    private Collection<Value> atHome(int column) {
        return cluster.host("north").read().rows("exam").values().stream()
                .map(row -> row.get(column))
                .toList();
    }

    private Table table(String peer, String name) {
        return network.peer(peer).tables().get(name);
    }

    private static Value number(int value) {
        return new Value.Int(value);
    }

    private static Network network(String mappings) {
        return NetworkReader.read(Map.of(
                "peers/north/schema.sql",
                """
                CREATE TABLE enrolment (student INTEGER PRIMARY KEY);
                CREATE TABLE resit (id INTEGER PRIMARY KEY, code TEXT, grade INTEGER);
                CREATE TABLE exam (student INTEGER, code TEXT, title TEXT, grade INTEGER, PRIMARY KEY (student, code));""",
                "peers/north/peer.toml",
                "api = 'north:1'\nlink = 'north:2'",
                "peers/south/schema.sql",
                """
                CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE, title TEXT);
                CREATE TABLE resit (id INTEGER PRIMARY KEY, course INTEGER NOT NULL REFERENCES course, grade INTEGER);
                CREATE TABLE exam (student INTEGER, course INTEGER REFERENCES course, grade INTEGER, PRIMARY KEY (student, course));""",
                "peers/south/peer.toml",
                "api = 'south:1'\nlink = 'south:2'",
                "mappings/all.map",
                mappings));
    }
}
