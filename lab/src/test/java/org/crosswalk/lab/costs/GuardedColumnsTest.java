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

/** Of the two campuses that a student may visit, only one has her faculty on each exam. */
class GuardedColumnsTest {
    private static final int EXAMS = 500;
    private static final Value ADA = new Value.Int(1);
    private static final String COPY = "CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER, faculty TEXT);";

    private final SmallNetwork network = new SmallNetwork(Map.of("north", """
        CREATE TABLE student (id INTEGER PRIMARY KEY, faculty TEXT);
        CREATE TABLE visit (student INTEGER REFERENCES student, campus TEXT, PRIMARY KEY (student, campus));
        CREATE TABLE exam (id INTEGER PRIMARY KEY, student INTEGER REFERENCES student);
        """, "east", COPY, "west", COPY), """
        mapping east: north.exam(id: i, student: s), north.student(id: s), north.visit(student: s, campus: 'east')
            -> east.exam(id: i, student: s).
        mapping west: north.exam(id: i, student: s), north.student(id: s, faculty: f), north.visit(student: s, campus: 'west')
            -> west.exam(id: i, student: s, faculty: f).
        """);

    @Test
    void aNewFacultyReadsHerExamsOnlyOnceSheVisitsThatOne() {
        commit(List.of(network.insert("north", "student", ADA, new Value.Text("art")), visit("east")));
        commit(IntStream.range(0, EXAMS)
                .mapToObj(id -> network.insert("north", "exam", new Value.Int(id), ADA))
                .toList());
        network.bench.report(1);

        setFaculty("law");
        assertThat(network.bench.costs().of(Costs.Count.GETS)).isLessThan(EXAMS / 10);

        commit(List.of(visit("west")));
        setFaculty("music");
        assertThat(network.rows("west", "exam"))
                .hasSize(EXAMS)
                .allSatisfy(exam -> assertThat(exam.row()).contains(new Value.Text("music")));
    }

    private Edit visit(String campus) {
        return network.insert("north", "visit", ADA, new Value.Text(campus));
    }

    private void setFaculty(String faculty) {
        Step.Change ada = network.rows("north", "student").getFirst();
        commit(List.of(new Edit.Update(ada.table(), ada.key(), Map.of(1, new Value.Text(faculty)))));
    }

    private void commit(List<Edit> edits) {
        network.bench.submit(
                "north", null, edits, outcome -> assertThat(outcome).isInstanceOf(Outcome.Committed.class));
        network.bench.settle();
    }
}
