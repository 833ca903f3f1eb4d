package org.crosswalk.lab.term;

/** How a campus keys its tables. A student's {@code born} and an exam's {@code seat} say who it is, and nobody edits them. */
enum Keys {
    CODES,
    /** Students and courses have ids, and grades are ten times the others'. */
    IDS,
    ALL_IDS;

    int scale() {
        return this == IDS ? 10 : 1;
    }

    String schema() {
        return """
                CREATE TABLE student (%s, born INTEGER NOT NULL, name TEXT NOT NULL); \
                CREATE TABLE course (%s); \
                CREATE TABLE enrolment (%s, campus TEXT NOT NULL, %s (student, campus)); \
                CREATE TABLE exam (%s, course %s, seat INTEGER NOT NULL, grade INTEGER NOT NULL CHECK (grade >= 0), %s (student, course));""".formatted(key("no"), key("code"), child(), naming(), child(), reference("course"), naming());
    }

    private String key(String column) {
        return this == CODES
                ? column + " TEXT PRIMARY KEY"
                : "id INTEGER PRIMARY KEY, " + column + " TEXT NOT NULL UNIQUE";
    }

    private String child() {
        return (this == ALL_IDS ? "id INTEGER PRIMARY KEY, " : "") + "student " + reference("student");
    }

    private String naming() {
        return this == ALL_IDS ? "UNIQUE" : "PRIMARY KEY";
    }

    private String reference(String parent) {
        return (this == CODES ? "TEXT" : "INTEGER") + " NOT NULL REFERENCES " + parent
                + " ON DELETE CASCADE ON UPDATE CASCADE";
    }

    /** Atoms of a mapping. Each peer's ids are variables of its own, which end in {@code side}. */
    String student(String peer, String side, boolean isWhole) {
        return "%s.student(%sno: n%s)"
                .formatted(peer, this == CODES ? "" : "id: s" + side + ", ", isWhole ? ", born: b, name: a" : "");
    }

    String enrolment(String peer, String side, String id, String campus) {
        return "%s.enrolment(%sstudent: %s, campus: %s)"
                .formatted(
                        peer,
                        this == ALL_IDS ? "id: " + id + side + ", " : "",
                        this == CODES ? "n" : "s" + side,
                        campus);
    }

    String course(String peer, String side) {
        return "%s.course(%scode: k)".formatted(peer, this == CODES ? "" : "id: c" + side + ", ");
    }

    String exam(String peer, String side, String grade) {
        return "%s.exam(%s%s, seat: t, grade: %s)"
                .formatted(
                        peer,
                        this == ALL_IDS ? "id: x" + side + ", " : "",
                        this == CODES ? "student: n, course: k" : "student: s" + side + ", course: c" + side,
                        grade);
    }
}
