package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.protocol.Step;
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

    @Test
    void anExamWaitsForTheDelete() {
        cluster.host("west").lag(1_500);
        close(delete(at("north", "course"), 1), 300);
        assertThat(msToEnterAnExam()).isLessThan(3_000);
        assertThat(wrongReads).isEmpty();
    }

    @Test
    void andForAnUpdateAndLaterEditsKeepTheirPlace() {
        cluster.host("west").lag(1_500);
        close(update(at("north", "course"), 1, 1, "closed"), 300);
        cluster.submit("south", null, List.of(insert(at("south", "exam"), 7, 1)), _ -> {});
        assertThat(cluster.commit("south", null, List.of(delete(at("south", "exam"), 7))))
                .isInstanceOf(Outcome.Committed.class);
        assertThat(wrongReads).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {1_500, 60_000})
    void aLargeImportWaitsInTheSameWay(int lagMs) {
        cluster.host("west").lag(lagMs);
        cluster.host("north").engine().took(3_000);
        close(delete(at("north", "course"), 1), 300);
        List<Edit> exams = IntStream.range(0, 2_000)
                .mapToObj(id -> insert(at("south", "exam"), id, 1))
                .toList();
        long startMs = cluster.nowMs();

        assertThat(cluster.commit("south", null, exams)).isInstanceOf(Outcome.Committed.class);
        assertThat(cluster.nowMs() - startMs).isBetween(Math.min(lagMs - 500L, 4_000), 6_000L);
        assertThat(lagMs < 4_000 ? wrongReads : List.of()).isEmpty();
    }

    @Test
    void itWaitsFourSecondsAtMost() {
        cluster.host("west").lag(60_000);
        cluster.host("north").engine().took(3_000);
        close(delete(at("north", "course"), 1), 300);
        assertThat(msToEnterAnExam()).isBetween(4_000L, 4_200L);
    }

    @Test
    void norWithNoConnection() {
        cluster.host("west").lag(60_000);
        cluster.host("north").engine().took(3_000);
        close(delete(at("north", "course"), 1), 300);
        cluster.host("south").setOffline(true);
        cluster.runFor(50);
        assertThat(msToEnterAnExam()).isLessThan(200);
    }

    @Test
    void andNotAtAllForWhatWaitsForAPeer() {
        cluster.host("west").kill();
        close(delete(at("north", "course"), 1), 3_000);
        assertThat(msToEnterAnExam()).isLessThan(200);
    }

    @Test
    @ExpectedToFail("an own edit leaves out what a delete would end that waits for an absent peer")
    void inAnOutageItStillGetsItsResult() {
        andNotAtAllForWhatWaitsForAPeer();
        assertThat(wrongReads).isEmpty();
    }

    @Override
    public void stepped(String peer, Step step, Tables tables) {
        boolean isOpen = tables.rows("course").values().stream().anyMatch(row -> row.contains(Networks.value("open")));
        if (tables.rows("result").size() != (isOpen ? tables.rows("exam").size() : 0)) {
            wrongReads.add(peer + " in step " + step.number());
        }
    }

    private void close(Edit edit, long agoMs) {
        cluster.commit("north", null, List.of(edit, insert(at("north", "notice"), 1)));
        cluster.runFor(agoMs);
    }

    private long msToEnterAnExam() {
        long startMs = cluster.nowMs();
        assertThat(cluster.commit("south", null, List.of(insert(at("south", "exam"), 7, 1))))
                .isInstanceOf(Outcome.Committed.class);
        return cluster.nowMs() - startMs;
    }

    private Table at(String peer, String table) {
        return Networks.table(network, peer, table);
    }
}
