package org.crosswalk.lab.scenario;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import org.crosswalk.lab.simulation.LimitedWork;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What visits and regrades cost among four campuses that all map to each other, while one of them is offline. */
class VisitsDuringAnOutageTest {
    private static final List<String> CAMPUSES = List.of("home", "east", "west", "far");

    private static final String SCHEMA = """
        peers home, east, west and far: CREATE TABLE student (no TEXT PRIMARY KEY, name TEXT);
          CREATE TABLE course (code TEXT PRIMARY KEY);
          CREATE TABLE enrolment (student TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, campus TEXT, PRIMARY KEY (student, campus));
          CREATE TABLE exam (student TEXT REFERENCES student ON UPDATE CASCADE ON DELETE CASCADE, course TEXT REFERENCES course, grade INTEGER, PRIMARY KEY (student, course));
        """;

    private static final String ROAD = """
        mapping students_A_B: A.student(no: n, name: a), A.enrolment(student: n, campus: 'B') -> B.student(no: n, name: a).
        mapping enrolments_A_B: A.student(no: n), A.enrolment(student: n, campus: 'B'), A.enrolment(student: n, campus: w) -> B.student(no: n), B.enrolment(student: n, campus: w).
        mapping exams_A_B: A.student(no: n), A.enrolment(student: n, campus: 'B'), A.course(code: k), A.exam(student: n, course: k, grade: g)
          -> B.student(no: n), B.course(code: k), B.exam(student: n, course: k, grade: g).
        """;

    @Test
    void studentsWhoShareCoursesCostLittleMoreThanThoseWhoDoNot() {
        long shared = costOfOneVisitEach(_ -> "C");
        long own = costOfOneVisitEach(student -> "C" + student);
        assertThat(shared).isLessThan(3 * own);
    }

    @Test
    void twiceTheVisitsOfOneStudentCostLessThanTheSquare() {
        assertThat(costOfVisits(12)).isLessThan(4 * costOfVisits(6));
    }

    @Test
    @ExpectedToFail("each late message runs the speakers within the peer up to the present")
    void twiceTheVisitsOfOneStudentCostLittleMoreThanTwiceAsMuch() {
        assertThat(2 * costOfVisits(12)).isLessThan(5 * costOfVisits(6));
    }

    private static long costOfOneVisitEach(IntFunction<String> courses) {
        List<String> before = new ArrayList<>();
        List<String> during = new ArrayList<>();
        for (int student = 0; student < 20; student++) {
            String course = courses.apply(student);
            if (student == 0 || !course.equals(courses.apply(0))) {
                before.add("home commits: insert course ('%s1') ('%<s2')".formatted(course));
            }
            before.add(registration(student, course));
            during.addAll(visit(student, course, 2));
        }
        return cost(before, during, "home, east and far show 40 rows in exam");
    }

    private static long costOfVisits(int visits) {
        List<String> during = new ArrayList<>();
        for (int visit = 1; visit <= visits; visit++) {
            during.addAll(visit(0, "C", visit));
        }
        return cost(
                List.of("home commits: insert course ('C1') ('C2')", registration(0, "C")),
                during,
                "home, east and far show exam: ('R0', 'C1', %d) ('R0', 'C2', %<d)".formatted(visits));
    }

    private static String registration(int student, String course) {
        return ("home commits: insert student ('R%d', 'Ada'); insert enrolment ('R%<d', 'home') ('R%<d', 'east') ('R%<d', 'far');"
                        + " insert exam ('R%<d', '%2$s1', 0) ('R%1$d', '%2$s2', 0)")
                .formatted(student, course);
    }

    private static List<String> visit(int student, String course, int grade) {
        return """
            home commits: insert enrolment ('R%1$d', 'west')
            east commits: update exam ('R%1$d', '%2$s1') set (grade: %3$d)
            far commits: update exam ('R%1$d', '%2$s2') set (grade: %3$d)
            home commits: delete enrolment ('R%1$d', 'west')
            """.formatted(student, course, grade).lines().toList();
    }

    private static long cost(List<String> before, List<String> during, String end) {
        List<String> lines = new ArrayList<>(SCHEMA.lines().toList());
        for (String from : CAMPUSES) {
            CAMPUSES.stream()
                    .filter(to -> !to.equals(from))
                    .forEach(to -> lines.addAll(
                            ROAD.replace("A", from).replace("B", to).lines().toList()));
        }
        lines.addAll(before);
        lines.addAll(List.of("things settle", "far goes offline", "things settle"));
        lines.addAll(during);
        lines.addAll(List.of("things settle", "far goes online", "home, east, west and far hold nothing", end));
        return LimitedWork.iterations(() -> {
            try {
                new Scenario(Path.of("visits"), lines).playInVirtualTime(0, 1);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
