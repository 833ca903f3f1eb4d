package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.COURSE_IDS;
import static org.crosswalk.lab.week.Family.Trait.SCALE_TABLE;
import static org.crosswalk.lab.week.Family.Trait.STUDENT_IDS;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Compares every row and every hold at every peer with the model. Tables are read in ranges of their natural keys, and
 * surrogate ids are followed by a join, since only the peer knows which placeholder is which.
 */
final class Checker {
    /** A student has at most 400 exams, which keeps a page within the limit of an answer. */
    private static final int STUDENTS_IN_A_PAGE = 240;

    private static final int COURSES_IN_A_PAGE = 20_000;

    final LongAdder checkedRows = new LongAdder();
    final LongAdder checkedHolds = new LongAdder();

    private final Registers registers;
    private final Peers peers;
    private final Report report;

    Checker(Registers registers, Peers peers, Report report) {
        this.registers = registers;
        this.peers = peers;
        this.report = report;
    }

    void check(Census census) throws IOException, InterruptedException {
        Parallel jobs = new Parallel();
        for (Campus campus : registers.consortium.campuses()) {
            jobs.add(() -> campus(new Rows(registers, campus), census));
        }
        jobs.run(2 * Runtime.getRuntime().availableProcessors());
    }

    private void campus(Rows rows, Census census) throws IOException {
        Campus campus = rows.campus();
        List<Student> students = Stream.concat(registers.own(campus).stream(), registers.visitors(campus).stream())
                .sorted(Comparator.comparingInt(student -> student.id))
                .toList();
        for (Page<Student> page : Page.split(students, STUDENTS_IN_A_PAGE, student -> Rows.number(student.id))) {
            students(rows, page);
        }
        List<Integer> courses = IntStream.concat(
                        IntStream.range(0, Registers.COURSES).map(course -> Registers.courseId(campus, course)),
                        census.visitingCourses(campus).stream())
                .sorted()
                .boxed()
                .toList();
        for (Page<Integer> page : Page.split(courses, COURSES_IN_A_PAGE, Rows::code)) {
            compare(
                    rows,
                    rows.words().course(),
                    "",
                    "",
                    page.where(rows.words().code()),
                    page.items().stream().map(rows::course).toList());
        }
        compare(
                rows,
                Schema.CATALOGUE,
                "",
                "",
                "",
                IntStream.range(0, Registers.PROGRAMMES)
                        .mapToObj(rows::programme)
                        .toList());
        if (rows.has(SCALE_TABLE)) {
            compare(
                    rows,
                    Schema.SCALE,
                    "",
                    "",
                    "",
                    IntStream.range(0, Scale.BANDS).mapToObj(rows::scale).toList());
        }
        count(rows, rows.words().enrolment(), students, student -> student.route.size());
        count(
                rows,
                rows.words().exam(),
                students,
                student -> student.liveGrades().size());
        holds(campus, students);
    }

    private void students(Rows rows, Page<Student> page) throws IOException {
        Family.Words words = rows.words();
        List<Map<String, Object>> enrolments = new ArrayList<>();
        List<Map<String, Object>> exams = new ArrayList<>();
        for (Student student : page.items()) {
            Map<String, Object> number =
                    rows.has(STUDENT_IDS) ? Map.of(words.number(), Rows.number(student.id)) : Map.of();
            for (int place = 0; place < student.route.size(); place++) {
                enrolments.add(joined(rows.enrolment(student, place), number));
            }
            for (Grade grade : student.liveGrades()) {
                Map<String, Object> exam = joined(rows.exam(student, grade), number);
                if (rows.has(COURSE_IDS)) {
                    exam.put(words.code(), Rows.code(Registers.courseId(student.home(), grade.course())));
                }
                exams.add(exam);
            }
        }
        compare(
                rows,
                words.student(),
                "",
                "",
                page.where(words.number()),
                page.items().stream().map(rows::student).toList());

        String columns = rows.has(STUDENT_IDS) ? ", s." + words.number() : "";
        String joins = rows.has(STUDENT_IDS) ? " JOIN " + words.student() + " s ON s.id = t.student" : "";
        String where = page.where(rows.has(STUDENT_IDS) ? "s." + words.number() : "t.student");
        compare(rows, words.enrolment(), columns, joins, where, enrolments);
        if (rows.has(COURSE_IDS)) {
            columns += ", c." + words.code();
            joins += " JOIN " + words.course() + " c ON c.id = t.course";
        }
        compare(rows, words.exam(), columns, joins, where, exams);
    }

    private static Map<String, Object> joined(Map<String, Object> row, Map<String, Object> more) {
        Map<String, Object> all = new HashMap<>(row);
        all.putAll(more);
        return all;
    }

    private void compare(
            Rows rows, String table, String moreColumns, String joins, String where, List<Map<String, Object>> expected)
            throws IOException {
        JsonNode result = query(rows, "SELECT t.*" + moreColumns + " FROM " + table + " t" + joins + where);
        for (String difference : Comparison.differences(expected, result)) {
            report.fault(rows.campus().name() + "." + table + " " + difference);
        }
        checkedRows.add(expected.size());
    }

    /** A row that no range or join finds, such as an orphan, still shows in its table's count. */
    private void count(Rows rows, String table, List<Student> students, Function<Student, Integer> rowsOfOne)
            throws IOException {
        long expected = students.stream().mapToLong(rowsOfOne::apply).sum();
        long found =
                query(rows, "SELECT count(*) FROM " + table).at("/rows/0/0").asLong();
        if (found != expected) {
            report.fault(rows.campus().name() + "." + table + " has " + found + " rows, not " + expected);
        }
    }

    private void holds(Campus campus, List<Student> students) throws IOException {
        Set<String> expected = new HashSet<>();
        for (Student student : students) {
            for (Grade grade : student.grades) {
                if (grade.held != null && student.route.refuses(grade.score(), student.route.placeOf(campus.index()))) {
                    expected.add(grade.held.transaction);
                }
            }
        }
        checkedHolds.add(expected.size());
        peers.held(campus.index()).forEach((transaction, hold) -> {
            if (!expected.remove(transaction) || !hold.path("reason").asText().equals("check")) {
                report.fault(campus.name() + " holds " + hold);
            }
        });
        expected.forEach(transaction -> report.fault(campus.name() + " does not hold " + transaction));
    }

    private JsonNode query(Rows rows, String sql) throws IOException {
        return peers.at(rows.campus().index()).query(List.of(sql)).path(0);
    }
}
