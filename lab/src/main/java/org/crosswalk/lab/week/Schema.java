package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.ADVISER;
import static org.crosswalk.lab.week.Family.Trait.COURSE_IDS;
import static org.crosswalk.lab.week.Family.Trait.CREDITS_ON_EXAM;
import static org.crosswalk.lab.week.Family.Trait.EXAMINER;
import static org.crosswalk.lab.week.Family.Trait.FACULTY_ON_EXAM;
import static org.crosswalk.lab.week.Family.Trait.NO_BONUS;
import static org.crosswalk.lab.week.Family.Trait.SCALE_TABLE;
import static org.crosswalk.lab.week.Family.Trait.SECTIONS;
import static org.crosswalk.lab.week.Family.Trait.STUDENT_IDS;

import java.util.Arrays;
import java.util.stream.Collectors;

/** The schema.sql of a family. */
final class Schema {
    static final String CATALOGUE = "programme";
    static final String SECTION = "section";
    static final String SCALE = "grade_scale";

    private static final String FACULTY = "faculty VARCHAR(40) NOT NULL";
    private static final String CREDITS = "credits INTEGER NOT NULL CHECK (credits > 0)";

    private Schema() {}

    /** @param renumbers whether a student's enrolments and exams follow her to a new number */
    static String of(Family family, boolean renumbers) {
        Family.Words words = family.words();
        String student = "student " + reference(family.has(STUDENT_IDS), words.student(), words.number())
                + only(renumbers, " ON UPDATE CASCADE");
        boolean sections = family.has(SECTIONS);
        String id = only(sections, "id INTEGER PRIMARY KEY");
        String identifies = sections ? "UNIQUE" : "PRIMARY KEY";
        String course = "course " + reference(family.has(COURSE_IDS), words.course(), words.code());
        return "-- The " + family.name() + " family.\n"
                + table(CATALOGUE, key(sections, "code"), "title TEXT NOT NULL")
                + only(
                        family.has(SCALE_TABLE),
                        table(
                                SCALE,
                                id,
                                "letter VARCHAR(1) " + only(sections, "NOT NULL ") + identifies,
                                "points INTEGER NOT NULL UNIQUE"))
                + table(
                        words.student(),
                        key(family.has(STUDENT_IDS), words.number()),
                        "name VARCHAR(80) NOT NULL",
                        "email VARCHAR(80) NOT NULL" + only(!family.has(STUDENT_IDS), " UNIQUE"),
                        only(!family.has(FACULTY_ON_EXAM), FACULTY),
                        only(family.has(ADVISER), "adviser VARCHAR(80) NOT NULL"))
                + table(
                        words.course(),
                        key(family.has(COURSE_IDS), words.code()),
                        "title TEXT NOT NULL",
                        only(!family.has(CREDITS_ON_EXAM), CREDITS))
                + only(sections, table(SECTION, id, course, "term VARCHAR(12) NOT NULL", "UNIQUE (course, term)"))
                + table(
                        words.enrolment(),
                        id,
                        student,
                        "campus VARCHAR(12) NOT NULL",
                        identifies + " (student, campus)")
                + table(
                        words.exam(),
                        id,
                        student,
                        sections ? "section " + reference(true, SECTION, "id") : course,
                        grade(family),
                        "taken_on DATE NOT NULL",
                        only(family.has(FACULTY_ON_EXAM), FACULTY),
                        only(family.has(CREDITS_ON_EXAM), CREDITS),
                        only(family.has(EXAMINER), "examiner VARCHAR(80) NOT NULL"),
                        identifies + (sections ? " (student, section)" : " (student, course)"));
    }

    private static String grade(Family family) {
        String column = family.words().grade();
        if (family.scale() == Scale.LETTER) {
            return "%s VARCHAR(1) NOT NULL%s CHECK (%s IN ('A', 'B', 'C', 'D', 'F'))"
                    .formatted(column, only(family.has(SCALE_TABLE), " REFERENCES " + SCALE + " (letter)"), column);
        }
        String type = family.scale() == Scale.PERCENT ? "INTEGER" : "DECIMAL(3,1)";
        String highest = family.scale().literal(family.has(NO_BONUS) ? Scale.FULL_MARKS : Scale.WITH_BONUS);
        return "%s %s NOT NULL CHECK (%s >= 0 AND %s <= %s)".formatted(column, type, column, column, highest);
    }

    private static String key(boolean surrogate, String natural) {
        return surrogate
                ? "id INTEGER PRIMARY KEY,\n  " + natural + " VARCHAR(12) NOT NULL UNIQUE"
                : natural + " VARCHAR(12) PRIMARY KEY";
    }

    private static String reference(boolean surrogate, String table, String natural) {
        return "%s NOT NULL REFERENCES %s (%s)"
                .formatted(surrogate ? "INTEGER" : "VARCHAR(12)", table, surrogate ? "id" : natural);
    }

    private static String only(boolean wanted, String text) {
        return wanted ? text : "";
    }

    private static String table(String name, String... parts) {
        return Arrays.stream(parts)
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(",\n  ", "CREATE TABLE " + name + " (\n  ", "\n);\n"));
    }
}
