package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** South's edit of a course that north's exams state stays for as long as any exam has that course. */
class GatheredRowsTest {
    private static final String SCHEMA = """
            CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER, course INTEGER, credits INTEGER);
            CREATE TABLE course (id INTEGER PRIMARY KEY, credits INTEGER, room TEXT);
            CREATE TABLE student (id INTEGER PRIMARY KEY);""";
    private static final String LINK = "mapping link: south.student(id: s) -> north.student(id: s).";
    private static final String COURSES =
            LINK + "mapping courses: north.exam(course: c, credits: n) -> south.course(id: c, credits: n).";
    private static final String STUDENTS = "mapping students: north.exam(student: s) -> south.student(id: s).";

    private Network network;
    private Cluster cluster;

    @ParameterizedTest
    @ValueSource(ints = {1, 2_500})
    void afterALostDisk(int exams) {
        start(COURSES + STUDENTS, exams);
        giveARoom();
        cluster.host("north").wipe();
        cluster.host("north").start();
        cluster.runUntilQuiet();
        replaceTheExams(exams);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void whereTheMappingIsYoungerThanTheExams(int exams) {
        start(LINK, exams);
        define(COURSES);
        giveARoom();
        replaceTheExams(exams);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void afterTheExamsAreGatheredInAnotherWayToo(int exams) {
        start(COURSES, exams);
        giveARoom();
        define(COURSES + STUDENTS);
        replaceTheExams(exams);
    }

    private void start(String mappings, int exams) {
        network = Networks.of(SCHEMA, mappings, "north", "south");
        cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        commit(
                "north",
                IntStream.range(0, exams)
                        .mapToObj(id -> insert(exam(), id, id, 7, 5))
                        .toList());
    }

    private void define(String mappings) {
        network = Networks.of(SCHEMA, mappings, "north", "south");
        cluster.hosts().forEach(host -> host.redefine(network));
        cluster.startAll();
        cluster.runUntilQuiet();
    }

    private void giveARoom() {
        commit("south", List.of(update(Networks.table(network, "south", "course"), 7, 2, "B2")));
    }

    private void replaceTheExams(int exams) {
        commit("north", List.of(insert(exam(), exams, exams, 7, 5)));
        commit(
                "north",
                IntStream.range(0, exams).mapToObj(id -> delete(exam(), id)).toList());
        assertThat(cluster.host("south").tables().rows("course").values())
                .containsExactly(List.of(value(7), value(5), value("B2")));
    }

    private Table exam() {
        return Networks.table(network, "north", "exam");
    }

    private void commit(String peer, List<Edit> edits) {
        assertThat(cluster.commit(peer, null, edits)).isInstanceOf(Outcome.Committed.class);
        cluster.runUntilQuiet();
    }
}
