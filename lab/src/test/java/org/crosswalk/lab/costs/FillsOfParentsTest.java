package org.crosswalk.lab.costs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** B has a's results under placeholders. It sends those of open courses on to c without ids, and those of listed courses to d with them. */
class FillsOfParentsTest {
    private static final Value ID = new Value.Int(7);
    private static final String FLAT =
            "CREATE TABLE result (student INTEGER, code TEXT, grade INTEGER, PRIMARY KEY (student, code));";

    private final SmallNetwork network = new SmallNetwork(
            Map.of(
                    "a",
                    FLAT + "CREATE TABLE offer (id INTEGER PRIMARY KEY, course INTEGER, campus TEXT);",
                    "c",
                    FLAT,
                    "b",
                    """
                CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT UNIQUE);
                CREATE TABLE section (id INTEGER PRIMARY KEY, course INTEGER REFERENCES course (id), term TEXT, UNIQUE (course, term));
                CREATE TABLE exam (student INTEGER, section INTEGER REFERENCES section (id), grade INTEGER, PRIMARY KEY (student, section));
                CREATE TABLE offer (id INTEGER PRIMARY KEY, course INTEGER REFERENCES course (id), campus TEXT);
                """,
                    "d",
                    "CREATE TABLE seat (student INTEGER PRIMARY KEY, course INTEGER);"),
            """
            mapping come: a.result(student: s, code: c, grade: g)
                -> b.course(id: k, code: c), b.section(id: x, course: k, term: 'spring'), b.exam(student: s, section: x, grade: g).
            mapping offers: a.result(student: 0, code: c) -> b.course(id: k, code: c), b.offer(id: 0, course: k, campus: 'a').
            mapping typed: a.offer(id: i, course: k, campus: c) -> b.offer(id: i, course: k, campus: c).
            mapping go: b.exam(student: s, section: x, grade: g), b.section(id: x, course: k), b.course(id: k, code: c), b.offer(course: k, campus: 'c')
                -> c.result(student: s, code: c, grade: g).
            mapping seats: b.exam(student: s, section: x, grade: 1), b.section(id: x, course: k) -> d.seat(student: s, course: k).
            """);

    @Test
    void aCoursesIdAndItsUndoReadNoneOfItsExams() {
        enter(500);
        commit("b", offerAt("b", course().key().getFirst()));
        network.bench.report(1);

        String fill = fill();
        assertThat(network.rows("d", "seat"))
                .singleElement()
                .satisfies(seat -> assertThat(seat.row()).contains(ID));
        commit("b", new Edit.Undo(fill, null, List.of()));

        assertThat(network.bench.costs().of(Costs.Count.GETS)).isLessThan(300);
        assertThat(network.rows("d", "seat"))
                .singleElement()
                .satisfies(seat -> assertThat(seat.row()).doesNotContain(ID));
        assertThat(network.rows("c", "result")).hasSize(500);
    }

    @Test
    void examsThatHaveNotHeardOfTheIdMeetARowThatComesUnderIt() {
        enter(5);
        fill();

        commit("a", offerAt("a", ID));

        assertThat(network.rows("c", "result")).hasSize(5);
    }

    /** Only the first student has a seat. */
    private void enter(int exams) {
        commit(
                "a",
                IntStream.range(0, exams)
                        .mapToObj(student -> network.insert(
                                "a",
                                "result",
                                new Value.Int(student),
                                new Value.Text("ART1"),
                                new Value.Int(student == 0 ? 1 : 2)))
                        .toArray(Edit[]::new));
    }

    private Step.Change course() {
        return network.rows("b", "course").getFirst();
    }

    private String fill() {
        return commit("b", new Edit.Update(course().table(), course().key(), Map.of(0, ID)));
    }

    private Edit offerAt(String peer, Value course) {
        return network.insert(peer, "offer", new Value.Int(1), course, new Value.Text("c"));
    }

    private String commit(String peer, Edit... edits) {
        Outcome[] answer = new Outcome[1];
        network.bench.submit(peer, null, List.of(edits), outcome -> answer[0] = outcome);
        network.bench.settle();
        assertThat(answer[0]).isInstanceOf(Outcome.Committed.class);
        return ((Outcome.Committed) answer[0]).transaction();
    }
}
