package org.crosswalk.lab.costs;

import java.util.HashMap;
import java.util.Map;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;

/** The small networks of the {@link FlatCase}s. All values are integers, and the edits begin at the peer a unless a case says otherwise. */
final class FlatNetworks {
    private static final String COURSE =
            "CREATE TABLE course (code INTEGER PRIMARY KEY, credits INTEGER, room INTEGER);";
    private static final String NUMBERED_COURSE =
            "CREATE TABLE course (id INTEGER PRIMARY KEY, code INTEGER NOT NULL UNIQUE, credits INTEGER);";
    private static final String NOTE = "CREATE TABLE note (id INTEGER PRIMARY KEY, n INTEGER);";
    private static final String REFERENCE = "REFERENCES course";

    // The atoms of an exam with its credits, where X stands for the peer.
    private static final String BY_CODE = "X.exam(student: s, course: k, grade: g), X.course(code: k, credits: cr)";
    private static final String BY_ID =
            "X.exam(student: s, course: i, grade: g), X.course(id: i, code: k, credits: cr)";
    private static final String FLAT = "X.exam(student: s, course: k, grade: g, credits: cr)";

    private final Map<String, String> files = new HashMap<>();
    private int count;

    private FlatNetworks() {}

    /** The ring a, b, c. b invents the ids of courses, c takes no negative grade, and a has a laptop. Notes go straight from a to c. */
    static Network ring() {
        String plain = COURSE + NOTE + exam(REFERENCE, "");
        return new FlatNetworks()
                .peer("a", plain)
                .peer("b", NUMBERED_COURSE + exam(REFERENCE, ""))
                .peer("c", COURSE + NOTE + exam(REFERENCE, " CHECK (grade >= 0), credits INTEGER"))
                .peer("laptop", plain)
                .map("laptop", BY_CODE, "a", BY_CODE)
                .map("a", BY_CODE, "laptop", BY_CODE)
                .map("a", BY_CODE, "b", BY_ID)
                .map("b", BY_ID, "c", FLAT + ", X.course(code: k, credits: cr)")
                .map("c", BY_CODE, "a", BY_CODE)
                .map("a", "X.note(id: i, n: n)", "c", "X.note(id: i, n: n)")
                .read();
    }

    /** a keeps credits on each exam. b gathers its courses from those, invents their ids, and sends corrections back. */
    static Network gathering() {
        return new FlatNetworks()
                .peer("a", exam("", ", credits INTEGER"))
                .peer("b", NUMBERED_COURSE + exam(REFERENCE, ""))
                .map("a", FLAT, "b", BY_ID)
                .map("b", BY_ID, "a", FLAT)
                .read();
    }

    /** a joins in ways that no key serves: on two columns, by a condition, by a function of a column, and by a UNIQUE column that is named last. */
    static Network joins() {
        String found = "X.found(mark: m, way: %d, n: p)";
        return new FlatNetworks()
                .peer("a", """
                    CREATE TABLE mark (id INTEGER PRIMARY KEY, year INTEGER, no INTEGER);
                    CREATE TABLE person (year INTEGER, id INTEGER, no INTEGER, PRIMARY KEY (year, id));
                    CREATE TABLE card (person INTEGER PRIMARY KEY, no INTEGER UNIQUE);
                    CREATE TABLE term (year INTEGER PRIMARY KEY, fee INTEGER, unread INTEGER);
                    """)
                .peer("b", "CREATE TABLE found (mark INTEGER, way INTEGER, n INTEGER, PRIMARY KEY (mark, way));")
                .map("a", "X.mark(id: m, year: y, no: s), X.person(year: y, id: p, no: s)", "b", found.formatted(1))
                .map("a", "X.mark(id: m, no: s), X.person(id: p, no: t), s = t", "b", found.formatted(2))
                .map("a", "X.mark(id: m, no: s), X.person(id: p, no: t), abs(s) = abs(t)", "b", found.formatted(3))
                .map("a", "X.mark(id: m, year: y), X.term(year: y, fee: p)", "b", found.formatted(4))
                .map(
                        "a",
                        "X.mark(id: m, year: y, no: s), X.person(year: y, id: p), X.card(person: p, no: s)",
                        "b",
                        found.formatted(5))
                .read();
    }

    /** A ring. x numbers its students, a has only exams, and c gathers courses from those. */
    static Network homes() {
        String atX = "X.exam(student: i, course: k, grade: g), X.student(id: i, no: s)";
        String atA = "X.exam(student: s, course: k, grade: g)";
        String atC = "X.exam(student: s, course: j, grade: g), X.course(id: j, code: k)";
        return new FlatNetworks()
                .peer(
                        "x",
                        "CREATE TABLE student (id INTEGER PRIMARY KEY, no INTEGER NOT NULL UNIQUE);"
                                + exam("", ", FOREIGN KEY (student) REFERENCES student"))
                .peer("a", exam("", ""))
                .peer("c", "CREATE TABLE visit (student INTEGER PRIMARY KEY);" + NUMBERED_COURSE + exam(REFERENCE, ""))
                .map("x", atX, "a", atA)
                .map("a", atA, "c", atC)
                .map("c", atC + ", X.visit(student: s)", "x", atX)
                .read();
    }

    /** Credits go from a's course into m's exams, and from those into the courses of c and d. Rooms go from a to m alone. */
    static Network inheriting() {
        String room = "X.course(code: k, room: r)";
        return new FlatNetworks()
                .link("a", "m", "")
                .link("m", "c", "")
                .link("c", "d", "")
                .map("a", room, "m", room)
                .read();
    }

    /** a's exams reach m without their credits, and come back with a placeholder for them. */
    static Network blanks() {
        String bare = "X.exam(student: s, course: k, grade: g)";
        return new FlatNetworks()
                .link("m", "a", "")
                .link("a", "d", "")
                .map("a", bare, "m", bare + ", X.course(code: k)")
                .read();
    }

    /** Exams go from a to c and on, by another relay for each grade from 0 to so many. */
    static Network routes(int lastGrade) {
        FlatNetworks network = new FlatNetworks().link("c", "d", "").link("d", "e", "");
        for (int grade = 0; grade <= lastGrade; grade++) {
            network.link("a", "b" + grade, ", g = " + grade).link("b" + grade, "c", "");
        }
        return network.read();
    }

    private static String exam(String ofCourse, String afterGrade) {
        return "CREATE TABLE exam (student INTEGER, course INTEGER %s, grade INTEGER%s, PRIMARY KEY (student, course));"
                .formatted(ofCourse, afterGrade);
    }

    /** The peer m keeps credits on each exam, and the others on the course. */
    private FlatNetworks link(String from, String to, String condition) {
        return map(from, linked(from) + condition, to, linked(to));
    }

    private String linked(String name) {
        String credits = ", credits INTEGER NOT NULL";
        boolean isFlat = name.equals("m");
        peer(name, COURSE.replace(", credits INTEGER", isFlat ? "" : credits) + exam(REFERENCE, isFlat ? credits : ""));
        return isFlat ? FLAT + ", X.course(code: k)" : BY_CODE;
    }

    private FlatNetworks peer(String name, String schema) {
        String address = "%s = \"127.0.0.1:%d\"%n";
        files.put("peers/" + name + "/schema.sql", schema);
        files.put(
                "peers/" + name + "/peer.toml",
                address.formatted("api", 20_000 + ++count)
                        + (name.equals("laptop") ? "" : address.formatted("link", 21_000 + count)));
        return this;
    }

    private FlatNetworks map(String from, String body, String to, String head) {
        files.merge(
                "mappings/all.map",
                "mapping m%d: %s -> %s.%n".formatted(++count, body.replace("X", from), head.replace("X", to)),
                String::concat);
        return this;
    }

    private Network read() {
        return NetworkReader.read(files);
    }
}
