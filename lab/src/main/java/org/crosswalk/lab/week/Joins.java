package org.crosswalk.lab.week;

import static org.crosswalk.lab.week.Family.Trait.COURSE_IDS;
import static org.crosswalk.lab.week.Family.Trait.SECTIONS;
import static org.crosswalk.lab.week.Family.Trait.STUDENT_IDS;

/**
 * How SQL gets from a table, which it calls {@code t}, along its surrogate ids to what they stand for.
 *
 * @param names the columns that say which student, course and term are meant, each after a comma
 */
record Joins(String table, String joins, String names) {
    static Joins none(String table) {
        return new Joins(table, "", "");
    }

    static Joins ofEnrolment(Family family) {
        return none(family.words().enrolment()).student(family);
    }

    static Joins ofSection(Family family) {
        return none(Schema.SECTION).course(family, "t");
    }

    static Joins ofExam(Family family) {
        Joins exam = none(family.words().exam()).student(family);
        if (family.has(SECTIONS)) {
            return exam.and(Schema.SECTION + " x ON x.id = t.section", "x.term").course(family, "x");
        }
        return family.has(COURSE_IDS) ? exam.course(family, "t") : exam;
    }

    /** The student's number, in the joins of an enrolment or an exam. */
    static String number(Family family) {
        return family.has(STUDENT_IDS) ? "s." + family.words().number() : "t.student";
    }

    String from() {
        return " FROM " + table + " t" + joins;
    }

    Joins course(Family family, String child) {
        Family.Words words = family.words();
        String key = family.has(COURSE_IDS) ? "id" : words.code();
        return and("%s c ON c.%s = %s.course".formatted(words.course(), key, child), "c." + words.code());
    }

    private Joins student(Family family) {
        return family.has(STUDENT_IDS)
                ? and(family.words().student() + " s ON s.id = t.student", number(family))
                : this;
    }

    Joins and(String join, String name) {
        return new Joins(table, joins + " JOIN " + join, names + ", " + name);
    }
}
