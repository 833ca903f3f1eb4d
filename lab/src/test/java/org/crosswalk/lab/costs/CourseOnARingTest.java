package org.crosswalk.lab.costs;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Grades go round a ring, and corrections the other way. So a new exam meets itself halfway, and what it says of its course changes once more
 * before the transaction is over. That is no news to the course's other exams.
 */
class CourseOnARingTest {
    private static final String BY_CODE = """
        CREATE TABLE course (code TEXT PRIMARY KEY, title TEXT NOT NULL);
        CREATE TABLE exam (student INTEGER, course TEXT REFERENCES course, grade INTEGER, PRIMARY KEY (student, course));
        """;
    private static final String BY_ID = """
        CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE, title TEXT NOT NULL);
        CREATE TABLE exam (student INTEGER, course INTEGER REFERENCES course, grade INTEGER, PRIMARY KEY (student, course));
        """;
    private static final Value ART = new Value.Text("ART1");
    private static final Value TITLE = new Value.Text("Art");
    private static final Value ID = new Value.Int(7);
    private static final int NEW_EXAMS = 5;

    /** So that an exam comes the other way first. */
    private static final long FORWARD_LAG_MS = 100;

    /** A campus with an i has ids for its courses. The first is home. */
    @ParameterizedTest
    @ValueSource(strings = {"cccccc", "ciicc", "ccciii", "cicici", "ciciii", "ciiiii", "ciiiiiii"})
    void aNewExamReadsNoOtherExam(String ring) {
        assertThat(readsForNewExams(ring, 300)).isLessThan(2 * readsForNewExams(ring, 20));
    }

    /** They give its code by their own route alone. Mixed with another, it would change on each lap of a ring. */
    @Test
    void anExamThatTakesAShortCutChangesNothingThatOthersSayOfItsCourse() {
        String ids = "iiiii";

        requireStudentZeroToCostTheSame(
                ids,
                Costs.Count.PUTS,
                grades(ids, 0, 1, "s > 0"),
                grades(ids, 1, 2, "s > 0"),
                grades(ids, 2, 3, "s > 0"),
                corrections(ids, 3, 4, "s > 0"),
                grades(ids, 0, 3, "s = 0"),
                corrections(ids, 3, 2, "s > 0"));
    }

    /** The last campuses of the ring have the course first without its title, and send a placeholder for that. */
    @ParameterizedTest
    @ValueSource(strings = {"iiiii", "cccci", "cccic"})
    void aBlankThatComesHomeWakesNoExam(String ring) {
        requireStudentZeroToCostTheSame(
                ring,
                Costs.Count.SCANNED_KEYS,
                grades(ring, 0, 1, "s >= 0"),
                grades(ring, 1, 2, "s = 0"),
                grades(ring, 2, 3, "s = 0"),
                grades(ring, 3, 4, "s = 0"),
                grades(ring, 4, 0, "s = 0"),
                corrections(ring, 0, 4, "s = 0"),
                corrections(ring, 4, 3, "s = 0"));
    }

    /** Each mapping is its source, its target, and perhaps the one student whom it selects. */
    @Test
    void aTitleThatComesAgainstTheSupportsComesToRest() {
        String ids = "iiiiiii";
        List<String> mappings = Stream.of("02 14 15 231 241 251 31 36 42 611 620 63 640 650".split(" "))
                .map(way -> grades(
                        ids,
                        way.charAt(0) - '0',
                        way.charAt(1) - '0',
                        way.length() == 2 ? "s >= 0" : "s = " + way.charAt(2)))
                .toList();
        SmallNetwork network = new SmallNetwork(schemas(ids), String.join("\n", mappings));
        commit(
                network,
                List.of(network.insert("p0", "course", ID, ART, TITLE), exam(network, 0, ID), exam(network, 1, ID)));
        network.bench.report(1);

        commit(network, "p6", List.of(network.insert("p6", "course", ID, ART, TITLE)));

        assertThat(network.bench.costs().of(Costs.Count.CLAIMS)).isLessThan(4L * mappings.size());
        assertThat(network.rows("p6", "course")).hasSize(1);
    }

    private static String grades(String ring, int from, int to, String filter) {
        return "mapping grades%d%d: %s, %s -> %s."
                .formatted(from, to, withCourse(ring, from, ", title: t"), filter, withCourse(ring, to, ", title: t"));
    }

    private static String corrections(String ring, int from, int to, String filter) {
        return "mapping corrections%d%d: %s, %s -> %s.".formatted(from, to, grade(ring, from), filter, grade(ring, to));
    }

    private static void requireStudentZeroToCostTheSame(String ring, Costs.Count count, String... mappings) {
        assertThat(costOfStudentZero(ring, String.join("\n", mappings), 300).of(count))
                .isLessThan(2
                        * costOfStudentZero(ring, String.join("\n", mappings), 20)
                                .of(count));
    }

    /** Of that student's exam, after so many others in its course. */
    private static Costs costOfStudentZero(String ring, String mappings, int exams) {
        SmallNetwork network = new SmallNetwork(schemas(ring), mappings);
        Value course = ring.charAt(0) == 'i' ? ID : ART;
        commit(
                network,
                List.of(
                        course.equals(ID)
                                ? network.insert("p0", "course", ID, ART, TITLE)
                                : network.insert("p0", "course", ART, TITLE)));
        commit(
                network,
                IntStream.rangeClosed(1, exams)
                        .mapToObj(student -> exam(network, student, course))
                        .toList());
        int before = network.rows("p3", "exam").size();
        network.bench.report(1);

        commit(network, List.of(exam(network, 0, course)));
        Costs costs = network.bench.costs();
        network.bench.report(1);
        assertThat(network.rows("p3", "exam")).hasSize(before + 1);
        assertThat(network.rows("p3", "course")).hasSize(1);
        return costs;
    }

    private static Map<String, String> schemas(String ring) {
        return IntStream.range(0, ring.length())
                .boxed()
                .collect(Collectors.toMap(at -> "p" + at, at -> ring.charAt(at) == 'i' ? BY_ID : BY_CODE));
    }

    private static long readsForNewExams(String ring, int exams) {
        SmallNetwork network = network(ring);
        commit(network, List.of(network.insert("p0", "course", ART, TITLE)));
        commit(
                network,
                IntStream.range(0, exams)
                        .mapToObj(student -> exam(network, student, ART))
                        .toList());
        network.bench.lag((from, to) -> from.compareTo(to) < 0 ? FORWARD_LAG_MS : 0);
        commit(network, List.of(exam(network, exams, ART)));
        network.bench.report(1);

        IntStream.rangeClosed(1, NEW_EXAMS).forEach(more -> commit(network, List.of(exam(network, exams + more, ART))));
        Costs costs = network.bench.costs();
        long reads = costs.of(Costs.Count.GETS) + costs.of(Costs.Count.SCANS) + costs.of(Costs.Count.SCANNED_KEYS);
        for (int at = 0; at < ring.length(); at++) {
            assertThat(network.rows("p" + at, "exam")).hasSize(exams + 1 + NEW_EXAMS);
            assertThat(network.rows("p" + at, "course")).hasSize(1);
        }
        return reads;
    }

    private static SmallNetwork network(String ring) {
        StringBuilder mappings = new StringBuilder();
        for (int at = 0; at < ring.length(); at++) {
            int next = (at + 1) % ring.length();
            mappings.append("mapping grades%d: %s -> %s.%n"
                    .formatted(at, withCourse(ring, at, ", title: t"), withCourse(ring, next, ", title: t")));
            mappings.append("mapping corrections%d: %s -> %s.%n".formatted(at, grade(ring, next), grade(ring, at)));
        }
        return new SmallNetwork(schemas(ring), mappings.toString());
    }

    private static String withCourse(String ring, int at, String more) {
        return (ring.charAt(at) == 'i'
                        ? "p%1$d.exam(student: s, course: i%1$d, grade: g), p%1$d.course(id: i%1$d, code: c%2$s)"
                        : "p%1$d.exam(student: s, course: c, grade: g), p%1$d.course(code: c%2$s)")
                .formatted(at, more);
    }

    private static String grade(String ring, int at) {
        return ring.charAt(at) == 'i'
                ? withCourse(ring, at, "")
                : "p%d.exam(student: s, course: c, grade: g)".formatted(at);
    }

    private static Edit exam(SmallNetwork network, int student, Value course) {
        return network.insert("p0", "exam", new Value.Int(student), course, new Value.Int(6));
    }

    private static void commit(SmallNetwork network, List<Edit> edits) {
        commit(network, "p0", edits);
    }

    private static void commit(SmallNetwork network, String peer, List<Edit> edits) {
        network.bench.submit(peer, null, edits, outcome -> assertThat(outcome).isInstanceOf(Outcome.Committed.class));
        network.bench.settle();
    }
}
