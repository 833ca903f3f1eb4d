package org.crosswalk.lab.costs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** South gives its visitors real ids as fast as it answers. Each sheet wakes more exams than fit into a turn. */
class FanOutsInARowTest {
    private static final int SHEETS = 16;
    private static final int STUDENTS = 100;
    private static final int EXAMS = 20;
    private static final int MOST_TICKS = 10_000;
    private static final String FLAT = "CREATE TABLE exam (no INT, course INT, PRIMARY KEY (no, course));";
    private static final String NOTES = "CREATE TABLE note (id INT PRIMARY KEY);";

    private final SmallNetwork peers =
            new SmallNetwork(Map.of("north", FLAT, "archive", FLAT + NOTES, "south", NOTES + """
        CREATE TABLE student (id INT PRIMARY KEY, no INT NOT NULL UNIQUE);
        CREATE TABLE exam (student INT REFERENCES student, course INT, PRIMARY KEY (student, course));
        """), """
        mapping visits: north.exam(no: n, course: c) -> south.student(id: s, no: n), south.exam(student: s, course: c).
        mapping files: south.student(id: s, no: n), south.exam(student: s, course: c) -> archive.exam(no: n, course: c).
        mapping notes: south.note(id: i) -> archive.note(id: i).
        """);
    private int answered;

    @Test
    void theyDoNotPileUp() {
        for (int sheet = 0; sheet < SHEETS; sheet++) {
            List<Edit> exams = IntStream.range(sheet * STUDENTS * EXAMS, (sheet + 1) * STUDENTS * EXAMS)
                    .mapToObj(n -> peers.insert("north", "exam", new Value.Int(n / EXAMS), new Value.Int(n % EXAMS)))
                    .toList();
            peers.bench.submit("north", null, exams, FanOutsInARowTest::assertCommitted);
        }
        peers.bench.settle();

        for (int tick = 0, sent = 0; tick < MOST_TICKS && shown() < SHEETS; tick++) {
            if (sent == answered && sent < SHEETS) {
                number(sent++);
            }
            peers.bench.tick();
            assertThat(answered - shown()).as("sheets under way").isLessThan(SHEETS / 2);
        }
        assertThat(shown()).isEqualTo(SHEETS);
    }

    private void number(int sheet) {
        Stream<Edit> students = IntStream.range(sheet * STUDENTS, (sheet + 1) * STUDENTS)
                .mapToObj(n -> peers.insert("south", "student", new Value.Int(n), new Value.Int(n)));
        Edit note = peers.insert("south", "note", new Value.Int(sheet));
        peers.bench.submit(
                "south", null, Stream.concat(students, Stream.of(note)).toList(), outcome -> {
                    assertCommitted(outcome);
                    answered++;
                });
    }

    private int shown() {
        return peers.rows("archive", "note").size();
    }

    private static void assertCommitted(Outcome outcome) {
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    }
}
