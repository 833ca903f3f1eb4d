package org.crosswalk.host.process;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;

/** What a {@link Rehearsal} plays: three registries in a ring, and the everyday edits and queries of each. */
@SuppressWarnings("InlineFormatString")
final class RehearsedNetwork {
    static final List<String> PEERS = List.of("a", "b", "c");

    private static final String SCHEMA = """
            CREATE TABLE student (number VARCHAR(12) PRIMARY KEY, name TEXT NOT NULL, email VARCHAR(80) NOT NULL UNIQUE, faculty TEXT NOT NULL);
            CREATE TABLE course (id INTEGER PRIMARY KEY, code VARCHAR(9) NOT NULL UNIQUE, credits INTEGER NOT NULL CHECK (credits > 0));
            CREATE TABLE enrolment (student VARCHAR(12) REFERENCES student, campus TEXT CHECK (campus IN ('a', 'b', 'c')),
                PRIMARY KEY (student, campus));
            CREATE TABLE exam (student VARCHAR(12) REFERENCES student, course INTEGER REFERENCES course,
                grade DECIMAL(4,1) NOT NULL CHECK (grade >= 0 AND grade <= %d), taken DATE NOT NULL, PRIMARY KEY (student, course));
            """;
    private static final String MAPPINGS = """
            mapping %1$s_students: %1$s.student(number: n, name: name, email: e), %1$s.enrolment(student: n, campus: '%2$s'),
                 %1$s.enrolment(student: n, campus: at)
              -> %2$s.student(number: n, name: name, email: e), %2$s.enrolment(student: n, campus: at).
            mapping %1$s_grades: %1$s.exam(student: n, course: c, grade: g, taken: t), %1$s.course(id: c, code: code, credits: k),
                 %1$s.student(number: n, faculty: f), %1$s.enrolment(student: n, campus: '%2$s')
              -> %2$s.course(id: d, code: code, credits: k), %2$s.student(number: n, faculty: f),
                 %2$s.exam(student: n, course: d, grade: CAST(g * 10 AS INTEGER) * 0.1, taken: t).
            mapping %2$s_corrections: %2$s.exam(student: n, course: c, grade: g), %2$s.course(id: c, code: code),
                 %2$s.enrolment(student: n, campus: '%1$s')
              -> %1$s.course(id: d, code: code), %1$s.exam(student: n, course: d, grade: CASE WHEN g >= 1 THEN round(g, 1) ELSE 1 END).
            """;

    /** A student's grades are revised so many transactions later, at home, and one later still at another campus. */
    private static final int REVISED_AFTER = 9;

    private static final int COURSES = 4;

    private RehearsedNetwork() {}

    /** The first peer takes no grade above 10, and so holds some transactions. */
    static Network write(Path folder) throws IOException {
        StringBuilder mappings = new StringBuilder();
        for (int i = 0; i < PEERS.size(); i++) {
            Path peer = Files.createDirectories(folder.resolve("peers").resolve(PEERS.get(i)));
            Files.writeString(peer.resolve("schema.sql"), SCHEMA.formatted(i == 0 ? 10 : 11));
            Files.writeString(
                    peer.resolve("peer.toml"),
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n"
                            .formatted(
                                    Rehearsal.freeAddress().port(),
                                    Rehearsal.freeAddress().port()));
            mappings.append(MAPPINGS.formatted(PEERS.get(i), PEERS.get(origin(i + 1))));
        }
        Files.writeString(Files.createDirectories(folder.resolve("mappings")).resolve("ring.map"), mappings);
        return NetworkReader.read(folder);
    }

    static int origin(int student) {
        return student % PEERS.size();
    }

    /** The bodies of the transactions that this student's home enters: the new student, and revisions of earlier ones. */
    static List<String> transactions(int student) {
        List<List<String>> all = new ArrayList<>(List.of(registration(student), grades(student)));
        int own = student - REVISED_AFTER;
        if (own > 0) {
            all.add(List.of(update("exam", exam(own, 0), "'grade': 8"), edit("delete", "exam", "key", exam(own, 1))));
            all.add(List.of(update("student", "'number': 's" + own + "'", "'name': 'Grace'")));
            all.add(List.of(update("course", "'id': " + course(own, 3), "'credits': " + student)));
            all.add(List.of(update("exam", exam(own - 1, 2), "'grade': 9")));
        }
        List<String> bodies = new ArrayList<>();
        for (List<String> edits : all) {
            bodies.add("{'id': '%d-%d', 'edits': %s}"
                    .formatted(student, bodies.size(), edits)
                    .replace('\'', '"'));
        }
        return bodies;
    }

    private static List<String> registration(int student) {
        List<String> edits = new ArrayList<>();
        for (int i = 0; student < PEERS.size() && i < COURSES; i++) {
            edits.add(edit(
                    "upsert",
                    "course",
                    "row",
                    "'id': %1$d, 'code': 'c%1$d', 'credits': 5".formatted(course(student, i))));
        }
        edits.add(insert(
                "student",
                "'number': 's%1$d', 'name': 'Ada', 'email': '%1$d@example.org', 'faculty': 'Arts'".formatted(student)));
        PEERS.forEach(campus ->
                edits.add(insert("enrolment", "'student': 's%d', 'campus': '%s'".formatted(student, campus))));
        return edits;
    }

    private static List<String> grades(int student) {
        List<String> edits = new ArrayList<>();
        for (int i = 0; i < COURSES; i++) {
            String grade = i == 0 && student % 12 == 1 ? "10.5" : "7.5";
            edits.add(insert("exam", exam(student, i) + ", 'taken': '2026-01-31', 'grade': " + grade));
        }
        return edits;
    }

    /** All campuses have the third course under one id, so that they can name each other's exams in it. */
    private static int course(int student, int place) {
        return place == 2 ? place : COURSES * origin(student) + place;
    }

    private static String exam(int student, int place) {
        return "'student': 's%d', 'course': %d".formatted(student, course(student, place));
    }

    private static String insert(String table, String cells) {
        return edit("insert", table, "row", cells);
    }

    private static String update(String table, String key, String cells) {
        return "{'op': 'update', 'table': '%s', 'key': {%s}, 'set': {%s}}".formatted(table, key, cells);
    }

    private static String edit(String operation, String table, String field, String cells) {
        return "{'op': '%s', 'table': '%s', '%s': {%s}}".formatted(operation, table, field, cells);
    }

    static List<String> queries(int student) {
        return List.of(
                "SELECT s.name, c.code, e.grade, e.taken FROM student s JOIN exam e ON e.student = s.number JOIN course c ON c.id = e.course"
                        + " WHERE s.number = 's" + student + "' ORDER BY e.taken, c.code",
                "SELECT count(*) FROM student");
    }
}
