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

import java.util.EnumSet;
import java.util.List;
import java.util.Set;

/** A kind of schema. The traits say how it differs from the classic one. */
record Family(String name, Words words, Scale scale, Set<Trait> traits) {
    enum Trait {
        /** Students have a local surrogate id, and their number is UNIQUE. */
        STUDENT_IDS,
        /** Courses have a local surrogate id, and their code is UNIQUE. */
        COURSE_IDS,
        /** Every table has a local surrogate id, and an exam belongs to a section of its course. */
        SECTIONS,
        FACULTY_ON_EXAM,
        CREDITS_ON_EXAM,
        /** A CHECK refuses more than full marks. */
        NO_BONUS,
        /** Letters are converted by a look-up table, not by CASE. */
        SCALE_TABLE,
        /** Each exam needs an examiner, whom no other campus names. */
        EXAMINER,
        /** Each student needs an adviser, whom no other campus names. */
        ADVISER
    }

    /** The names of the tables and columns that campuses disagree on. */
    record Words(
            String student, String number, String course, String code, String exam, String grade, String enrolment) {}

    private static final Words PLAIN =
            new Words("student", "student_no", "course", "code", "exam", "grade", "enrolment");
    private static final Words MODERN =
            new Words("learner", "matric", "subject", "subject_code", "assessment", "mark", "registration");
    private static final Words OLD =
            new Words("scholar", "reg_no", "paper", "paper_code", "attainment", "score", "attendance");

    static final Family CLASSIC = new Family("classic", PLAIN, Scale.PERCENT, Set.of());
    static final List<Family> ALL = List.of(
            CLASSIC,
            new Family("transcript", MODERN, Scale.PERCENT, Set.of(FACULTY_ON_EXAM, CREDITS_ON_EXAM, NO_BONUS)),
            new Family("decimal", OLD, Scale.TENTHS, Set.of(CREDITS_ON_EXAM, NO_BONUS)),
            new Family("lettered", PLAIN, Scale.LETTER, Set.of(CREDITS_ON_EXAM, SCALE_TABLE)),
            new Family("numbered", MODERN, Scale.PERCENT, Set.of(STUDENT_IDS, CREDITS_ON_EXAM)),
            new Family("modular", OLD, Scale.TENTHS, Set.of(COURSE_IDS, FACULTY_ON_EXAM)),
            new Family("examined", MODERN, Scale.LETTER, Set.of(CREDITS_ON_EXAM, EXAMINER)),
            new Family("advised", PLAIN, Scale.PERCENT, Set.of(CREDITS_ON_EXAM, NO_BONUS, ADVISER)));

    boolean has(Trait trait) {
        return traits.contains(trait);
    }

    /** The same family as the surrogate week has it. */
    Family withSurrogates() {
        Set<Trait> more = EnumSet.of(STUDENT_IDS, COURSE_IDS, SECTIONS);
        more.addAll(traits);
        return new Family(name, words, scale, more);
    }

    /** Whether its clerks correct visitors' exams. Only those of the surrogate week look up placeholders to do so. */
    boolean correctsVisitors() {
        return has(SECTIONS) || (!has(STUDENT_IDS) && !has(COURSE_IDS));
    }
}
