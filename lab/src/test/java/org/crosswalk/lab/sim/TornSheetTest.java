package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Exams, each with a course of its own, take many messages. The line to the relay is cut between two of them. */
class TornSheetTest implements Observer {
    private static final int EXAMS = 6;
    private static final Value STUDENT = new Value.Int(1);
    private static final Limits ONE_BY_ONE = new Limits(2_000, 1, 256);

    private final Network network = network();

    static IntStream moments() {
        return IntStream.range(0, 30).map(step -> 20 * step);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void aSheetShowsBeyondTheRelayInOneStep(int cutAtMs) {
        assertOneStep(enrolment(), exams(), cutAtMs);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void soDoesOneEditThatLetsManyRowsThrough(int cutAtMs) {
        assertOneStep(exams(), enrolment(), cutAtMs);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void andOneThatEndsManyRows(int cutAtMs) {
        List<Edit> earlier =
                Stream.concat(enrolment().stream(), exams().stream()).toList();
        Edit withdrawal = new Edit.Delete(
                network.peer("home").tables().get("enrolment"), List.of(STUDENT, new Value.Text("far")));
        assertSteps(earlier, List.of(withdrawal), cutAtMs, 2);
    }

    private void assertOneStep(List<Edit> earlier, List<Edit> torn, int cutAtMs) {
        assertSteps(earlier, torn, cutAtMs, 1);
    }

    private void assertSteps(List<Edit> earlier, List<Edit> torn, int cutAtMs, int count) {
        Cluster cluster = new Cluster(network, 1, new Timing(2, 10, 10, 10, 8_000, ONE_BY_ONE), this);
        cluster.startAll();
        cluster.commit("home", null, forEachCourse(course -> insert("course", Map.of(0, course))));
        cluster.commit("home", null, earlier);
        cluster.runUntilQuiet();

        cluster.commit("home", null, torn);
        cluster.runFor(cutAtMs);
        cluster.setCut("home", "relay", true);
        cluster.runFor(20_000);
        cluster.setCut("home", "relay", false);
        cluster.runUntilQuiet();

        assertThat(cluster.host("far").engine().steps(0, EXAMS).orElseThrow())
                .map(step -> step.changes().size())
                .isEqualTo(Collections.nCopies(count, 2 * EXAMS));
    }

    private List<Edit> enrolment() {
        return List.of(insert("enrolment", Map.of(0, STUDENT, 1, new Value.Text("far"))));
    }

    private List<Edit> exams() {
        return forEachCourse(course -> insert("exam", Map.of(0, STUDENT, 1, course)));
    }

    private static List<Edit> forEachCourse(Function<Value, Edit> edit) {
        return IntStream.range(0, EXAMS)
                .mapToObj(id -> edit.apply(new Value.Int(id)))
                .toList();
    }

    private Edit insert(String table, Map<Integer, Value> row) {
        return new Edit.Insert(network.peer("home").tables().get(table), row);
    }

    private static Network network() {
        Map<String, String> files = new TreeMap<>();
        for (String peer : List.of("home", "relay", "far")) {
            files.put("peers/" + peer + "/schema.sql", """
                CREATE TABLE enrolment (student INTEGER, campus TEXT, PRIMARY KEY (student, campus));
                CREATE TABLE course (id INTEGER PRIMARY KEY);
                CREATE TABLE exam (student INTEGER, course INTEGER REFERENCES course (id), PRIMARY KEY (student, course));
                """);
            files.put("peers/" + peer + "/peer.toml", "api = \"%s:7001\"\nlink = \"%s:8001\"\n".formatted(peer, peer));
        }
        files.put("mappings/all.map", """
            mapping unused: home.exam(student: s, course: c), home.course(id: c), home.enrolment(student: s, campus: 'both')
              -> far.exam(student: s, course: c), far.course(id: c).
            mapping enrolments: home.enrolment(student: s, campus: k) -> relay.enrolment(student: s, campus: k).
            mapping out: home.exam(student: s, course: c), home.course(id: c), home.enrolment(student: s, campus: 'far')
              -> relay.exam(student: s, course: c), relay.course(id: c).
            mapping onward: relay.exam(student: s, course: c), relay.course(id: c), relay.enrolment(student: s, campus: 'far')
              -> far.exam(student: s, course: c), far.course(id: c).
            """);
        return NetworkReader.read(files);
    }
}
