package org.crosswalk.lab.sim;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One transaction of several messages enters grades, and closes the filter that would let them through at a relay. */
class RelayedHalfTest implements Observer {
    private static final int STUDENTS = 500;

    private final Network network =
            network("mapping b: office.visit(student: s, campus: c) -> north.visit(student: s, campus: c).");
    private final Table exam = Networks.table(network, "office", "exam");
    private final Table visit = Networks.table(network, "office", "visit");
    private final Cluster cluster = new Cluster(network, 1, Timing.USUAL, this);
    private final StringBuilder toSouth = new StringBuilder();

    @BeforeEach
    void enrol() {
        cluster.startAll();
        commit("office", List.of(id -> insert(visit, id, "south")));
    }

    @Test
    void newExamsDoNotMeetDeletedVisits() {
        commit("office", List.of(id -> insert(exam, id, "private"), id -> delete(visit, id)));
        assertThat(cluster.host("north").tables().rows("exam")).hasSize(STUDENTS);
        assertThat(toSouth.indexOf("private")).isNegative();
    }

    @Test
    void correctedExamsDoNotMeetMovedVisits() {
        commit("office", List.of(id -> insert(exam, id, "public")));
        assertThat(toSouth.indexOf("public")).isPositive();
        commit("office", List.of(id -> update(exam, id, 1, "private"), id -> update(visit, id, 1, "west")));
        assertThat(cluster.host("south").tables().rows("exam")).isEmpty();
        assertThat(toSouth.indexOf("private")).isNegative();
    }

    @Test
    void aRowDoesNotEnterTheFilterBetweenAnEndAndItsReplacement() {
        Table home = Networks.table(network, "north", "visit");
        commit("office", List.of(id -> delete(visit, id)));
        commit("north", List.of(id -> insert(home, id, "south")));
        commit("office", List.of(id -> insert(visit, id, "west")));
        commit("office", List.of(id -> insert(exam, id, "private")));
        commit("office", List.of(id -> update(visit, id, 1, "east")));
        assertThat(toSouth.indexOf("private")).isNegative();
    }

    @Test
    @ExpectedToFail("a relay runs its mappings on what has come, and cannot know of an end that takes another route")
    void norDoExamsMeetVisitsWhoseEndsTakeAnotherRoute() {
        Cluster detour = new Cluster(network("""
            mapping b: office.visit(student: s, campus: c) -> east.visit(student: s, campus: c).
            mapping d: east.visit(student: s, campus: c) -> north.visit(student: s, campus: c).
            """), 1, Timing.USUAL, this);
        detour.startAll();
        Table visits = detour.host("office").tables().peer().tables().get("visit");
        Table exams = detour.host("office").tables().peer().tables().get("exam");
        detour.commit("office", null, List.of(insert(visits, 1, "south")));
        detour.runUntilQuiet();
        detour.host("east").kill();
        detour.commit("office", null, List.of(insert(exams, 1, "private"), delete(visits, 1)));
        detour.runUntilQuiet();
        assertThat(toSouth.indexOf("private")).isNegative();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void norVisitsThatEndInALaterSliceOfAFanOut(boolean byUpdate) {
        Network joined = network(
                "mapping b: office.visit(student: s, campus: c), office.campus(name: c, state: 'open') -> north.visit(student: s, campus: c).");
        Cluster fanning = new Cluster(joined, 1, Timing.USUAL, this);
        fanning.startAll();
        Table campus = Networks.table(joined, "office", "campus");
        List<Edit> visits = IntStream.range(0, 4 * STUDENTS)
                .mapToObj(id -> insert(visit, id, "south"))
                .toList();
        fanning.commit("office", null, visits);
        fanning.commit("office", null, List.of(insert(campus, "south", "open")));
        fanning.runUntilQuiet();
        assertThat(fanning.host("north").tables().rows("visit")).hasSize(4 * STUDENTS);
        List<Value> south = List.of(Networks.value("south"));
        List<Edit> edits = new ArrayList<>(List.of(
                byUpdate
                        ? new Edit.Update(campus, south, Map.of(1, Networks.value("closed")))
                        : new Edit.Delete(campus, south)));
        IntStream.range(0, STUDENTS / 10).forEach(id -> edits.add(insert(exam, 40 * id, "private")));
        fanning.commit("office", null, edits);
        fanning.runUntilQuiet();
        assertThat(toSouth.indexOf("private")).isNegative();
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        if (to.equals("south")) {
            toSouth.append(new String(frame, ISO_8859_1));
        }
    }

    private void commit(String origin, List<IntFunction<Edit>> forEachStudent) {
        Stream<Edit> edits = forEachStudent.stream()
                .flatMap(edit -> IntStream.range(0, STUDENTS).mapToObj(edit));
        cluster.commit(origin, null, edits.toList());
        cluster.runUntilQuiet();
    }

    private static Network network(String routeOfVisits) {
        return Networks.of("""
            CREATE TABLE exam (student INTEGER PRIMARY KEY, grade TEXT);
            CREATE TABLE visit (student INTEGER PRIMARY KEY, campus TEXT);
            CREATE TABLE campus (name TEXT PRIMARY KEY, state TEXT);
            """, """
            mapping a: office.exam(student: s, grade: g) -> north.exam(student: s, grade: g).
            mapping c: north.exam(student: s, grade: g), north.visit(student: s, campus: 'south') -> south.exam(student: s, grade: g).
            """ + routeOfVisits, "office", "north", "south", "east");
    }
}
