package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.COURSE_IDS;
import static org.crosswalk.lab.week.Family.Trait.SCALE_TABLE;
import static org.crosswalk.lab.week.Family.Trait.SECTIONS;
import static org.crosswalk.lab.week.Family.Trait.STUDENT_IDS;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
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
    private final Tables tables;
    private final Report report;

    Checker(Registers registers, Tables tables, Report report) {
        this.registers = registers;
        this.tables = tables;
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
        List<Student> students = registers.known(campus).stream()
                .sorted(Comparator.comparingInt(student -> student.id))
                .toList();
        for (Page<Student> page : Page.split(students, STUDENTS_IN_A_PAGE, student -> Rows.number(student))) {
            students(rows, page);
        }
        courses(rows, census);
        compare(
                rows,
                Joins.none(Schema.CATALOGUE),
                "",
                IntStream.range(0, Registers.PROGRAMMES).mapToObj(rows::programme));
        if (rows.has(SCALE_TABLE)) {
            compare(
                    rows,
                    Joins.none(Schema.SCALE),
                    "",
                    IntStream.range(0, Scale.BANDS).mapToObj(rows::scale));
        }
        count(
                rows,
                rows.words().enrolment(),
                students.stream().mapToLong(student -> student.route.size()).sum());
        count(
                rows,
                rows.words().exam(),
                students.stream()
                        .mapToLong(student -> student.liveGrades().size())
                        .sum());
        holds(campus, students);
    }

    private void courses(Rows rows, Census census) throws IOException {
        Family.Words words = rows.words();
        int first = Registers.courseId(rows.campus(), 0);
        List<Integer> courses = ids(first, Registers.COURSES, census.visitingCourses(rows.campus()));
        List<Integer> sections = ids(
                first * Registers.TERMS, Registers.COURSES * Registers.TERMS, census.visitingSections(rows.campus()));
        for (Page<Integer> page : Page.split(courses, COURSES_IN_A_PAGE, Rows::code)) {
            String where = page.where(words.code());
            compare(
                    rows,
                    Joins.none(words.course()),
                    where,
                    page.items().stream().map(rows::course));
            if (rows.has(SECTIONS)) {
                Set<Integer> parents = Set.copyOf(page.items());
                compare(
                        rows,
                        Joins.ofSection(rows.campus().family()),
                        where,
                        sections.stream()
                                .filter(id -> parents.contains(id / Registers.TERMS))
                                .map(id -> joined(
                                        rows.section(id), Map.of(words.code(), Rows.code(id / Registers.TERMS)))));
            }
        }
        if (rows.has(SECTIONS)) {
            count(rows, Schema.SECTION, sections.size());
        }
    }

    private static List<Integer> ids(int firstOwn, int own, BitSet visiting) {
        return IntStream.concat(IntStream.range(firstOwn, firstOwn + own), visiting.stream())
                .sorted()
                .boxed()
                .toList();
    }

    private void students(Rows rows, Page<Student> page) throws IOException {
        Family.Words words = rows.words();
        List<Map<String, Object>> enrolments = new ArrayList<>();
        List<Map<String, Object>> exams = new ArrayList<>();
        for (Student student : page.items()) {
            Map<String, Object> number =
                    rows.has(STUDENT_IDS) ? Map.of(words.number(), Rows.number(student)) : Map.of();
            for (int place = 0; place < student.route.size(); place++) {
                enrolments.add(joined(rows.enrolment(student, place), number));
            }
            for (Grade grade : student.liveGrades()) {
                Map<String, Object> exam = joined(rows.exam(student, grade), number);
                if (rows.has(COURSE_IDS)) {
                    exam.put(words.code(), Rows.code(Registers.courseId(student.home(), grade.course())));
                }
                if (rows.has(SECTIONS)) {
                    exam.put("term", Rows.term(Registers.sectionId(student, grade)));
                }
                exams.add(exam);
            }
        }
        compare(
                rows,
                Joins.none(words.student()),
                page.where(words.number()),
                page.items().stream().map(rows::student));
        Family family = rows.campus().family();
        String where = page.where(Joins.number(family));
        compare(rows, Joins.ofEnrolment(family), where, enrolments.stream());
        compare(rows, Joins.ofExam(family), where, exams.stream());
    }

    private static Map<String, Object> joined(Map<String, Object> row, Map<String, Object> more) {
        Map<String, Object> all = new HashMap<>(row);
        all.putAll(more);
        return all;
    }

    private void compare(Rows rows, Joins joins, String where, Stream<Map<String, Object>> model) throws IOException {
        List<Map<String, Object>> expected = model.toList();
        JsonNode result = query(rows, "SELECT t.*" + joins.names() + joins.from() + where);
        for (String difference : Comparison.differences(expected, result)) {
            report.fault(rows.campus().name() + "." + joins.table() + " " + difference);
        }
        checkedRows.add(expected.size());
    }

    /** A row that no range or join finds, such as an orphan, still shows in its table's count. */
    private void count(Rows rows, String table, long expected) throws IOException {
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
        tables.held(campus.index()).forEach((transaction, hold) -> {
            if (!expected.remove(transaction) || !hold.path("reason").asText().equals("check")) {
                report.fault(campus.name() + " holds " + hold);
            }
        });
        expected.forEach(transaction -> report.fault(campus.name() + " does not hold " + transaction));
    }

    private JsonNode query(Rows rows, String sql) throws IOException {
        return tables.query(rows.campus().index(), sql);
    }
}
