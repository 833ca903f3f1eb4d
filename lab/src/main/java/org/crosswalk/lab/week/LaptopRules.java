package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.ADVISER;
import static org.crosswalk.lab.week.Family.Trait.CREDITS_ON_EXAM;
import static org.crosswalk.lab.week.Family.Trait.EXAMINER;
import static org.crosswalk.lab.week.Family.Trait.FACULTY_ON_EXAM;

import java.util.List;
import java.util.stream.Stream;

/**
 * The mappings between a campus and its lecturer's laptop, which copy whole rows with their ids. The laptop gets the
 * campus's own courses, and the students who are enrolled on it with all their exams. All that it enters goes back.
 */
record LaptopRules(Campus campus, Campus laptop) {
    List<Rule> all() {
        Family.Words words = campus.family().words();
        String student = "%s(id: s, %s: n, name: name, email: email%s%s)"
                .formatted(
                        words.student(),
                        words.number(),
                        column(!has(FACULTY_ON_EXAM), "faculty"),
                        column(has(ADVISER), "adviser"));
        String enrolment = words.enrolment() + "(id: i, student: s, campus: campus)";
        String course = "%s(id: c, %s: code, title: title%s)"
                .formatted(words.course(), words.code(), column(!has(CREDITS_ON_EXAM), "credits"));
        String section = Schema.SECTION + "(id: x, course: c, term: term)";
        String exam = "%s(id: e, student: s, section: x, %s: g, taken_on: taken%s%s%s)"
                .formatted(
                        words.exam(),
                        words.grade(),
                        column(has(FACULTY_ON_EXAM), "faculty"),
                        column(has(CREDITS_ON_EXAM), "credits"),
                        column(has(EXAMINER), "examiner"));
        String enrolled = "%s.%s(student: s, campus: '%s')".formatted(campus.name(), words.enrolment(), laptop.name());
        String taught = "code BETWEEN '%s' AND '%s'"
                .formatted(
                        Rows.code(Registers.courseId(campus, 0)),
                        Rows.code(Registers.courseId(campus, Registers.COURSES - 1)));
        return List.of(
                copy("students", campus, laptop, List.of(student, enrolment), enrolled),
                copy("courses", campus, laptop, List.of(course, section), taught),
                copy("grades", campus, laptop, List.of(exam, section, course), enrolled),
                copy("students", laptop, campus, List.of(student)),
                copy("courses", laptop, campus, List.of(course)),
                copy("sections", laptop, campus, List.of(section)),
                copy("grades", laptop, campus, List.of(exam)));
    }

    private static Rule copy(String what, Campus from, Campus to, List<String> rows, String... conditions) {
        return new Rule(
                from.name() + "_" + what + "_to_" + to.name(),
                Stream.concat(at(from, rows), Stream.of(conditions)).toList(),
                at(to, rows).toList(),
                false,
                Rule.Invents.NOTHING);
    }

    private static Stream<String> at(Campus peer, List<String> rows) {
        return rows.stream().map(row -> peer.name() + "." + row);
    }

    private static String column(boolean wanted, String name) {
        return wanted ? ", " + name + ": " + name : "";
    }

    private boolean has(Family.Trait trait) {
        return campus.family().has(trait);
    }
}
