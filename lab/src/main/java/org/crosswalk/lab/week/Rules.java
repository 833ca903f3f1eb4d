package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.ADVISER;
import static org.crosswalk.lab.week.Family.Trait.COURSE_IDS;
import static org.crosswalk.lab.week.Family.Trait.CREDITS_ON_EXAM;
import static org.crosswalk.lab.week.Family.Trait.EXAMINER;
import static org.crosswalk.lab.week.Family.Trait.FACULTY_ON_EXAM;
import static org.crosswalk.lab.week.Family.Trait.SCALE_TABLE;
import static org.crosswalk.lab.week.Family.Trait.SECTIONS;
import static org.crosswalk.lab.week.Family.Trait.STUDENT_IDS;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;
import org.crosswalk.lab.week.Rule.Invents;

/** The mappings from one campus to another. All but the catalogue select the students enrolled at the receiver. */
final class Rules {
    private final Side from;
    private final Side to;

    private Rules(Campus from, Campus to) {
        this.from = new Side(from, "from");
        this.to = new Side(to, "to");
    }

    /** A partnership sends students and grades one way, and corrections the other. */
    static List<Rule> ofPartnership(Campus from, Campus to) {
        Rules onward = new Rules(from, to);
        return List.of(onward.students(), onward.grades(), new Rules(to, from).corrections());
    }

    static Rule catalogue(Campus from, Campus to) {
        Rules rules = new Rules(from, to);
        String columns = "code: code, title: title";
        return new Rule(
                rules.name("catalogue"),
                List.of(rules.from.atom(Schema.CATALOGUE, columns)),
                List.of(rules.to.atom(Schema.CATALOGUE, rules.to.inventedId(), columns)),
                false,
                invents(rules.to.has(SECTIONS), false));
    }

    /** Every enrolment travels with the student, so that the receiver knows where the grades go next. */
    private Rule students() {
        boolean faculty = !from.has(FACULTY_ON_EXAM) && !to.has(FACULTY_ON_EXAM);
        String columns = "name: name, email: email" + (faculty ? ", faculty: faculty" : "");
        boolean unknown = to.has(ADVISER) || (!faculty && !to.has(FACULTY_ON_EXAM));
        return new Rule(
                name("students"),
                List.of(from.student(columns), enrolledAtReceiver(), from.enrolment("campus")),
                List.of(to.student(columns), to.enrolment("campus")),
                false,
                invents(to.has(STUDENT_IDS), unknown));
    }

    private Rule grades() {
        boolean faculty = from.has(FACULTY_ON_EXAM) || to.has(FACULTY_ON_EXAM);
        List<String> body = from.wholeExam("g", faculty);
        body.add(enrolledAtReceiver());
        List<String> head = to.wholeExam(convertedGrade(body), faculty);
        boolean keys = to.has(STUDENT_IDS) || to.has(COURSE_IDS);
        return new Rule(name("grades"), body, head, converts(), invents(keys, to.has(EXAMINER)));
    }

    private Rule corrections() {
        List<String> body = from.gradeAlone("g");
        body.add(enrolledAtReceiver());
        List<String> head = to.gradeAlone(convertedGrade(body));
        return new Rule(name("corrections"), body, head, converts(), Invents.NOTHING);
    }

    /** The grade on the receiver's scale. Adds the look-up table to the body if that is how the sender converts. */
    private String convertedGrade(List<String> body) {
        if (converts() && from.has(SCALE_TABLE)) {
            body.add(from.atom(Schema.SCALE, "letter: g, points: points"));
            return Scale.PERCENT.convert("points", to.scale());
        }
        return from.scale().convert("g", to.scale());
    }

    private boolean converts() {
        return from.scale() != to.scale();
    }

    private String enrolledAtReceiver() {
        return from.enrolment("'" + to.campus().name() + "'");
    }

    private String name(String what) {
        return from.campus().name() + "_" + what + "_to_" + to.campus().name();
    }

    private static Invents invents(boolean keys, boolean values) {
        if (keys) {
            return Invents.KEYS;
        }
        return values ? Invents.VALUES : Invents.NOTHING;
    }

    /** The atoms of one campus. Natural keys are shared variables; surrogate ids are each side's own. */
    private record Side(Campus campus, String role) {
        List<String> wholeExam(String grade, boolean faculty) {
            String credits = "credits: credits";
            String facultyColumn = faculty ? "faculty: faculty" : "";
            List<String> atoms = new ArrayList<>();
            atoms.add(exam(
                    grade,
                    "taken_on: taken",
                    has(FACULTY_ON_EXAM) ? facultyColumn : "",
                    has(CREDITS_ON_EXAM) ? credits : ""));
            atoms.addAll(section());
            atoms.add(course("title: title" + (has(CREDITS_ON_EXAM) ? "" : ", " + credits)));
            if (has(STUDENT_IDS) || (faculty && !has(FACULTY_ON_EXAM))) {
                atoms.add(student(has(FACULTY_ON_EXAM) ? "" : facultyColumn));
            }
            return atoms;
        }

        List<String> gradeAlone(String grade) {
            List<String> atoms = new ArrayList<>(List.of(exam(grade)));
            atoms.addAll(section());
            if (has(COURSE_IDS)) {
                atoms.add(course(""));
            }
            if (has(STUDENT_IDS)) {
                atoms.add(student(""));
            }
            return atoms;
        }

        String student(String more) {
            String id = has(STUDENT_IDS) ? "id: " + studentKey() : "";
            return atom(words().student(), id, words().number() + ": n", more);
        }

        String enrolment(String where) {
            return atom(words().enrolment(), inventedId(), "student: " + studentKey(), "campus: " + where);
        }

        private String course(String more) {
            return atom(words().course(), has(COURSE_IDS) ? "id: " + courseKey() : "", words().code() + ": code", more);
        }

        private List<String> section() {
            return has(SECTIONS)
                    ? List.of(atom(Schema.SECTION, "id: " + role + "_section", "course: " + courseKey(), "term: term"))
                    : List.of();
        }

        /** A head must name an id even if nothing refers to it. */
        String inventedId() {
            return has(SECTIONS) && role.equals("to") ? "id: _" : "";
        }

        private String exam(String grade, String... more) {
            String key = "student: " + studentKey()
                    + (has(SECTIONS) ? ", section: " + role + "_section" : ", course: " + courseKey());
            return atom(words().exam(), inventedId(), key, words().grade() + ": " + grade, join(more));
        }

        String atom(String table, String... columns) {
            return campus.name() + "." + table + "(" + join(columns) + ")";
        }

        private static String join(String... columns) {
            return Arrays.stream(columns).filter(column -> !column.isEmpty()).collect(Collectors.joining(", "));
        }

        private String studentKey() {
            return has(STUDENT_IDS) ? role + "_student" : "n";
        }

        private String courseKey() {
            return has(COURSE_IDS) ? role + "_course" : "code";
        }

        private Family.Words words() {
            return campus.family().words();
        }

        Scale scale() {
            return campus.family().scale();
        }

        boolean has(Family.Trait trait) {
            return campus.family().has(trait);
        }
    }
}
