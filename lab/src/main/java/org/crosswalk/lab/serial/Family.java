package org.crosswalk.lab.serial;

/** The ways in which a registry keeps its exams. */
enum Family {
    CLASSIC,
    /** It keeps credits on exams, and refuses high grades. */
    STRICT,
    /** Its courses have surrogate ids. */
    SURROGATE,
    /** It has bands, by a look-up table, and an examiner whom no mapping gives. */
    BANDED;

    String schema() {
        return """
                CREATE TABLE student (id INTEGER PRIMARY KEY, name INTEGER NOT NULL, email INTEGER%s);
                CREATE TABLE enrolment (student INTEGER REFERENCES student ON DELETE CASCADE, campus TEXT, PRIMARY KEY (student, campus));
                CREATE TABLE course (%s, title INTEGER%s);
                CREATE TABLE exam (student INTEGER REFERENCES student ON DELETE CASCADE, course INTEGER REFERENCES course, grade INTEGER%s, PRIMARY KEY (student, course));
                %s""".formatted(
                        this == CLASSIC || this == STRICT ? " UNIQUE" : "",
                        this == SURROGATE
                                ? "id INTEGER PRIMARY KEY, code INTEGER NOT NULL UNIQUE"
                                : "code INTEGER PRIMARY KEY",
                        this == STRICT ? "" : ", credits INTEGER NOT NULL",
                        switch (this) {
                            case STRICT -> " CHECK (grade < 8), credits INTEGER";
                            case BANDED -> ", examiner INTEGER NOT NULL REFERENCES staff";
                            case CLASSIC, SURROGATE -> "";
                        },
                        this == BANDED
                                ? "CREATE TABLE staff (id INTEGER PRIMARY KEY); CREATE TABLE scale (band INTEGER PRIMARY KEY, points INTEGER);"
                                : "")
                .replace("\n", "");
    }

    /** The atoms of an exam with all of its course. {@code id} is the variable for a surrogate id. */
    String examWithCourse(String peer, String id, String grade) {
        return exam(peer, id, grade + (this == STRICT ? ", credits: cr" : ""))
                + course(peer, id, this == STRICT ? ", title: t" : ", title: t, credits: cr");
    }

    /** The atoms of an exam's grade alone. */
    String grade(String peer, String id) {
        return exam(peer, id, "g") + (this == SURROGATE ? course(peer, id, "") : "");
    }

    private String exam(String peer, String id, String rest) {
        return "%s.exam(student: s, course: %s, grade: %s)".formatted(peer, this == SURROGATE ? id : "c", rest);
    }

    private String course(String peer, String id, String rest) {
        return ", %s.course(%scode: c%s)".formatted(peer, this == SURROGATE ? "id: " + id + ", " : "", rest);
    }
}
