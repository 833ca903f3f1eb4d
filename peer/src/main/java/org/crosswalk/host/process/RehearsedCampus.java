package org.crosswalk.host.process;

import java.util.Set;

/** One peer of a {@link Rehearsal}: its schema, and how a mapping names its rows. */
@SuppressWarnings("InlineFormatString")
record RehearsedCampus(String name, Scale scale, Set<Trait> traits) {
    /** How schemas differ. */
    enum Trait {
        STUDENT_IDS,
        COURSE_IDS,
        /** Each exam repeats its course's credits, so one edit elsewhere changes many rows here. */
        CREDITS_ON_EXAMS,
        /** A column that no other campus has, and which therefore gets placeholders. */
        TUTORS
    }

    /** Grades travel as points out of 200. */
    enum Scale {
        POINTS("INTEGER NOT NULL CHECK (grade >= 0 AND grade <= 250)", "g", "%s"),
        /** It takes no more than full marks, and so holds some transactions. */
        TWENTIETHS("DECIMAL(4,1) NOT NULL CHECK (grade >= 0 AND grade <= 20)", "CAST(g * 10 AS INTEGER)", "%s * 0.1"),
        WORDS(
                "VARCHAR(9) NOT NULL CHECK (grade IN ('merit', 'pass', 'fail'))",
                "CASE WHEN g = 'merit' THEN 180 WHEN g = 'pass' THEN 130 ELSE 50 END",
                "CASE WHEN %1$s >= 160 THEN 'merit' WHEN %1$s >= 100 THEN 'pass' ELSE 'fail' END");

        private final String type;
        private final String toPoints;
        private final String fromPoints;

        Scale(String type, String toPoints, String fromPoints) {
            this.type = type;
            this.toPoints = toPoints;
            this.fromPoints = fromPoints;
        }

        /** The expression for a grade {@code g} of the other scale. */
        String from(Scale other) {
            return this == other ? "g" : fromPoints.formatted(other.toPoints);
        }

        Object grade(int points) {
            return switch (this) {
                case POINTS -> points;
                case TWENTIETHS -> points / 10.0;
                case WORDS -> points >= 160 ? "merit" : points >= 100 ? "pass" : "fail";
            };
        }
    }

    private static final String SCHEMA = """
            CREATE TABLE room (code TEXT PRIMARY KEY, seats INTEGER);
            CREATE TABLE student (%1$s, name TEXT NOT NULL, email VARCHAR(80) NOT NULL UNIQUE%2$s);
            CREATE TABLE course (%3$s, title TEXT NOT NULL%4$s);
            CREATE TABLE visit (student %5$s REFERENCES student ON UPDATE CASCADE, campus TEXT, PRIMARY KEY (student, campus));
            CREATE TABLE exam (student %5$s REFERENCES student ON UPDATE CASCADE, course %6$s REFERENCES course,
                grade %7$s, taken DATE NOT NULL%8$s, PRIMARY KEY (student, course));
            """;
    private static final String CREDITS = ", credits INTEGER NOT NULL CHECK (credits > 0)";

    RehearsedCampus(String name, Scale scale, Trait... traits) {
        this(name, scale, Set.of(traits));
    }

    boolean has(Trait trait) {
        return traits.contains(trait);
    }

    private String either(Trait trait, String with, String without) {
        return has(trait) ? with : without;
    }

    String schema() {
        return SCHEMA.formatted(
                either(Trait.STUDENT_IDS, "id INTEGER PRIMARY KEY, number TEXT NOT NULL UNIQUE", "number TEXT PRIMARY KEY"),
                either(Trait.TUTORS, ", tutor TEXT NOT NULL", ""),
                either(Trait.COURSE_IDS, "id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE", "code TEXT PRIMARY KEY"),
                either(Trait.CREDITS_ON_EXAMS, "", CREDITS),
                either(Trait.STUDENT_IDS, "INTEGER", "TEXT"),
                either(Trait.COURSE_IDS, "INTEGER", "TEXT"),
                scale.type,
                either(Trait.CREDITS_ON_EXAMS, CREDITS, ""));
    }

    /** The student with the number {@code n}, and more of her columns. */
    String student(String columns) {
        return "%s.student(%snumber: n%s)".formatted(name, either(Trait.STUDENT_IDS, "id: " + studentKey() + ", ", ""), columns);
    }

    String visit(String campus) {
        return "%s.visit(student: %s, campus: %s)".formatted(name, studentKey(), campus);
    }

    /** Her exam and its course, with all their columns. */
    String wholeExam(String grade) {
        return exam(
                grade + ", taken: t" + either(Trait.CREDITS_ON_EXAMS, ", credits: k", ""),
                ", title: title" + either(Trait.CREDITS_ON_EXAMS, "", ", credits: k"));
    }

    /** Her exam with its grade alone, and only those other rows that its key needs. */
    String grade(String grade) {
        return exam(grade, "") + either(Trait.STUDENT_IDS, ", " + student(""), "");
    }

    private String exam(String grade, String ofCourse) {
        String courseKey = either(Trait.COURSE_IDS, "course_" + name, "code");
        String exam = "%s.exam(student: %s, course: %s, grade: %s)".formatted(name, studentKey(), courseKey, grade);
        String course = ", %s.course(%scode: code%s)".formatted(name, either(Trait.COURSE_IDS, "id: " + courseKey + ", ", ""), ofCourse);
        return exam + (ofCourse.isEmpty() && !has(Trait.COURSE_IDS) ? "" : course);
    }

    private String studentKey() {
        return either(Trait.STUDENT_IDS, "student_" + name, "n");
    }

    String transcript(String number) {
        return ("SELECT s.name, c.title, e.grade, e.taken FROM student s JOIN exam e ON e.student = s.%s JOIN course c ON c.%s = e.course"
                        + " WHERE s.number = '%s' ORDER BY e.taken, c.code")
                .formatted(either(Trait.STUDENT_IDS, "id", "number"), either(Trait.COURSE_IDS, "id", "code"), number);
    }
}
