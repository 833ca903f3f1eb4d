package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.ADVISER;
import static org.crosswalk.lab.week.Family.Trait.COURSE_IDS;
import static org.crosswalk.lab.week.Family.Trait.CREDITS_ON_EXAM;
import static org.crosswalk.lab.week.Family.Trait.EXAMINER;
import static org.crosswalk.lab.week.Family.Trait.FACULTY_ON_EXAM;
import static org.crosswalk.lab.week.Family.Trait.SECTIONS;
import static org.crosswalk.lab.week.Family.Trait.STUDENT_IDS;

import com.google.common.base.CharMatcher;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** The model's facts in the shape of one campus: what its clerks enter, and what its tables should show. */
record Rows(Registers registers, Campus campus) {
    /** Stands for any placeholder, since their identities are the peers' own business. */
    static final String PLACEHOLDER = "<placeholder>";

    static final int MOST_NUMBER_CHANGES = 25;

    private static final List<String> FACULTIES =
            List.of("Law", "Medicine", "Engineering", "Humanities", "Economics", "Natural Sciences", "Music");
    private static final List<String> GIVEN_NAMES =
            List.of("Ada", "Bao", "Chidi", "Dagný", "Emil", "Farah", "Goran", "Hana", "Iñigo", "Jun", "Kofi");
    private static final List<String> SURNAMES = List.of(
            "Okafor",
            "Lindqvist",
            "O'Neill",
            "Tanaka",
            "Haddad",
            "Novák",
            "Silva",
            "Müller",
            "Rao",
            "Dubois",
            "Kim",
            "Petrov",
            "Mbeki");

    /** Of one width, so that numbers sort as their ids do. */
    static String number(int studentId) {
        return "S" + (100_000_000 + studentId);
    }

    /** A new number is the first one with a letter, so it sorts in the same place. */
    static String number(Student student) {
        return number(student.id) + (student.numberChanges == 0 ? "" : (char) ('A' + student.numberChanges - 1));
    }

    /** The number that she was registered under. */
    static String firstNumber(String number) {
        return CharMatcher.inRange('A', 'Z').trimTrailingFrom(number);
    }

    static String code(int courseId) {
        return "K" + (10_000_000 + courseId);
    }

    static String term(int sectionId) {
        return sectionId % Registers.TERMS == 0 ? "2025 autumn" : "2026 spring";
    }

    static String name(Student student) {
        return GIVEN_NAMES.get((student.id + student.nameChanges) % GIVEN_NAMES.size()) + " "
                + SURNAMES.get(student.id % SURNAMES.size());
    }

    static String faculty(Student student) {
        return FACULTIES.get((student.id + student.facultyChanges) % FACULTIES.size());
    }

    Family.Words words() {
        return campus.family().words();
    }

    Map<String, Object> programme(int index) {
        String title = "Joint programme " + index + ", edition " + (1 + registers.programmeEditions[index]);
        return withId(() -> ids().programme(index), Map.of("code", "P" + index, "title", title));
    }

    Map<String, Object> scale(int band) {
        return withId(
                () -> band, Map.of("letter", Scale.LETTER.show(Scale.middle(band)), "points", Scale.middle(band)));
    }

    Map<String, Object> courseKey(int courseId) {
        return Map.of(has(COURSE_IDS) ? "id" : words().code(), ids().course(courseId));
    }

    Map<String, Object> course(int courseId) {
        Map<String, Object> row = new LinkedHashMap<>(courseKey(courseId));
        row.put(words().code(), code(courseId));
        row.put("title", "Lectures and seminar " + courseId);
        if (!has(CREDITS_ON_EXAM)) {
            row.put("credits", credits(courseId));
        }
        return row;
    }

    Map<String, Object> section(int sectionId) {
        return Map.of(
                "id",
                ids().section(sectionId),
                "course",
                ids().course(sectionId / Registers.TERMS),
                "term",
                term(sectionId));
    }

    int credits(int courseId) {
        return 1 + (courseId + registers.creditChanges[courseId]) % 30;
    }

    Map<String, Object> studentKey(Student student) {
        return Map.of(has(STUDENT_IDS) ? "id" : words().number(), ids().student(student));
    }

    Map<String, Object> student(Student student) {
        int place = student.route.placeOf(campus.index());
        Map<String, Object> row = new LinkedHashMap<>(studentKey(student));
        row.put(words().number(), number(student));
        row.put("name", name(student));
        row.put("email", "s" + student.id + "@" + student.home().name() + ".example");
        if (!has(FACULTY_ON_EXAM)) {
            // No clerk deletes a student's last grade, so a deleted grade implies a live one.
            boolean known = !student.grades.isEmpty() || student.route.knowsFacultyWithoutGrades(place);
            row.put("faculty", known ? faculty(student) : PLACEHOLDER);
        }
        if (has(ADVISER)) {
            row.put("adviser", ids().isHomeOf(student) ? staff(student.id) : PLACEHOLDER);
        }
        return row;
    }

    Map<String, Object> enrolment(Student student, int place) {
        return withId(
                () -> ids().enrolment(student, place),
                Map.of(
                        "student",
                        ids().student(student),
                        "campus",
                        student.route.at(place).name()));
    }

    /** A placeholder in it is looked up before the transaction is sent. */
    Map<String, Object> examKey(Student student, Grade grade) {
        if (!has(SECTIONS)) {
            return examParents(student, grade);
        }
        Object id = ids().exam(student, grade);
        return Map.of("id", id.equals(PLACEHOLDER) ? Lookup.exam(campus.family(), student, grade) : id);
    }

    private Map<String, Object> examParents(Student student, Grade grade) {
        return has(SECTIONS)
                ? Map.of(
                        "student",
                        ids().student(student),
                        "section",
                        ids().section(Registers.sectionId(student, grade)))
                : Map.of(
                        "student",
                        ids().student(student),
                        "course",
                        ids().course(Registers.courseId(student.home(), grade.course())));
    }

    Map<String, Object> exam(Student student, Grade grade) {
        int place = student.route.placeOf(campus.index());
        Map<String, Object> row =
                new LinkedHashMap<>(withId(() -> ids().exam(student, grade), examParents(student, grade)));
        row.put(words().grade(), campus.family().scale().show(grade.scoreAt(student.route, place)));
        row.put("taken_on", "2026-06-" + (10 + grade.course() % 20));
        if (has(FACULTY_ON_EXAM)) {
            row.put("faculty", faculty(student));
        }
        if (has(CREDITS_ON_EXAM)) {
            row.put("credits", credits(Registers.courseId(student.home(), grade.course())));
        }
        if (has(EXAMINER)) {
            row.put("examiner", ids().isHomeOf(student) ? staff(grade.course()) : PLACEHOLDER);
        }
        return row;
    }

    Ids ids() {
        return new Ids(registers, campus);
    }

    /** In the surrogate week every row has an id. */
    private Map<String, Object> withId(Supplier<Object> id, Map<String, Object> row) {
        if (!has(SECTIONS)) {
            return row;
        }
        Map<String, Object> whole = new LinkedHashMap<>(row);
        whole.put("id", id.get());
        return whole;
    }

    private static String staff(int index) {
        return "Dr " + SURNAMES.get(index % SURNAMES.size());
    }

    boolean has(Family.Trait trait) {
        return campus.family().has(trait);
    }
}
