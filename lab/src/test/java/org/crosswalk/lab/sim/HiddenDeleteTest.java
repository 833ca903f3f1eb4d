package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** South's own mapping gives each exam of an open course a result. North closes the course, and that is still hidden at south. */
class HiddenDeleteTest implements Observer {
    private final Network network = Networks.of("""
        CREATE TABLE course (code INTEGER PRIMARY KEY, state TEXT);
        CREATE TABLE notice (id INTEGER PRIMARY KEY);
        CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER);
        CREATE TABLE result (exam INTEGER PRIMARY KEY);
        """, """
        mapping a: north.course(code: c, state: s) -> south.course(code: c, state: s).
        mapping b: north.notice(id: i) -> west.notice(id: i).
        mapping c: west.notice(id: i) -> south.notice(id: i).
        mapping d: south.exam(id: i, course: c), south.course(code: c, state: 'open') -> south.result(exam: i).
        """, "north", "south", "west");
    private final Cluster cluster = new Cluster(network, 1, Timing.USUAL, this);
    private final List<String> wrongReads = new ArrayList<>();

    @BeforeEach
    void openTheCourse() {
        cluster.startAll();
        cluster.commit("north", null, List.of(insert(at("north", "course"), 1, "open")));
        cluster.runUntilQuiet();
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2_000})
    void examsAreAnsweredAtOnceAndEndWithoutResults(int exams) {
        cluster.host("west").lag(1_500);
        close(delete(at("north", "course"), 1), 300);
        assertThat(msToEnterExams(exams)).isLessThan(200);
        assertThat(atSouth("course")).isOne();
        requireNoResultsInTheEnd(exams);
    }

    @Test
    void soTheyAreIfAnUpdateClosesTheCourse() {
        cluster.host("west").lag(1_500);
        close(update(at("north", "course"), 1, 1, "closed"), 300);
        assertThat(msToEnterExams(1)).isLessThan(200);
        requireNoResultsInTheEnd(1);
    }

    @Test
    void andIfTheDeleteWaitsForAPeer() {
        cluster.host("west").kill();
        close(delete(at("north", "course"), 1), 3_000);
        assertThat(msToEnterExams(1)).isLessThan(200);
        cluster.host("west").start();
        requireNoResultsInTheEnd(1);
    }

    @Test
    @ExpectedToFail("an own edit leaves out what an earlier transaction ends that is still hidden")
    void anExamHasItsResultWhileItsCourseShows() {
        cluster.host("west").lag(1_500);
        close(delete(at("north", "course"), 1), 300);
        msToEnterExams(1);
        assertThat(atSouth("result")).isEqualTo(atSouth("course"));
    }

    @Test
    void andWhileItsCourseShowsOnlyByItsSecondNotice() {
        Network gathered = Networks.of("""
            CREATE TABLE course (code INTEGER PRIMARY KEY);
            CREATE TABLE notice (id INTEGER PRIMARY KEY CHECK (id < 100), course INTEGER);
            CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER);
            CREATE TABLE result (exam INTEGER PRIMARY KEY);
            """, """
            mapping a: north.notice(id: i, course: c) -> south.course(code: c), south.notice(id: i * 10).
            mapping d: south.exam(id: i, course: c), south.course(code: c) -> south.result(exam: i).
            """, "north", "south");
        Cluster two = new Cluster(gathered, 1, Timing.USUAL, new Observer() {});
        two.startAll();
        two.commit("south", null, List.of(insert(Networks.table(gathered, "south", "exam"), 7, 1)));
        for (int notice : List.of(10, 1)) {
            two.runUntilQuiet();
            two.commit("north", null, List.of(insert(Networks.table(gathered, "north", "notice"), notice, 1)));
        }
        two.runUntilQuiet();
        assertThat(two.host("south").read().rows("result")).hasSize(1);
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        boolean isOpen = tables.rows("course").values().stream().anyMatch(row -> row.contains(Networks.value("open")));
        if (tables.rows("result").size() > (isOpen ? tables.rows("exam").size() : 0)) {
            wrongReads.add(peer + " in step " + step.number());
        }
    }

    private void requireNoResultsInTheEnd(int exams) {
        cluster.runUntilQuiet();
        assertThat(atSouth("exam")).isEqualTo(exams);
        assertThat(atSouth("notice")).isOne();
        assertThat(atSouth("result")).isZero();
        assertThat(wrongReads).isEmpty();
    }

    private int atSouth(String table) {
        return cluster.host("south").read().rows(table).size();
    }

    private void close(Edit edit, long agoMs) {
        cluster.commit("north", null, List.of(edit, insert(at("north", "notice"), 1)));
        cluster.runFor(agoMs);
    }

    private long msToEnterExams(int count) {
        List<Edit> exams = IntStream.range(0, count)
                .mapToObj(id -> insert(at("south", "exam"), id, 1))
                .toList();
        long startMs = cluster.nowMs();
        assertThat(cluster.commit("south", null, exams)).isInstanceOf(Outcome.Committed.class);
        return cluster.nowMs() - startMs;
    }

    private Table at(String peer, String table) {
        return Networks.table(network, peer, table);
    }
}
