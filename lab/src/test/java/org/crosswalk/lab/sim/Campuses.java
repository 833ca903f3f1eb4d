package org.crosswalk.lab.sim;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;

/** A ring of campuses with a few shortcuts, which route students and grades by enrolment. Notices go straight to everyone. */
final class Campuses {
    static final List<String> NAMES =
            IntStream.range(0, 6).mapToObj(i -> "c" + i).toList();

    private record Campus(String name, boolean hasIds, boolean hasCreditsOnExams) {
        String schema() {
            String student = hasIds
                    ? "student INTEGER NOT NULL REFERENCES student (id)"
                    : "student TEXT NOT NULL REFERENCES student (number)";
            return """
                    CREATE TABLE notice (id INTEGER PRIMARY KEY);
                    CREATE TABLE student (%s, name TEXT);
                    CREATE TABLE course (code TEXT PRIMARY KEY, title TEXT%s);
                    CREATE TABLE enrolment (%s, campus TEXT, PRIMARY KEY (student, campus));
                    CREATE TABLE exam (%3$s, course TEXT REFERENCES course (code), grade INTEGER%s, PRIMARY KEY (student, course));
                    """.formatted(
                            hasIds ? "id INTEGER PRIMARY KEY, number TEXT NOT NULL UNIQUE" : "number TEXT PRIMARY KEY",
                            hasCreditsOnExams ? "" : ", credits INTEGER",
                            student,
                            hasCreditsOnExams ? ", credits INTEGER" : "");
        }

        String student(String more) {
            return "%s.student(%snumber: n%s)".formatted(name, hasIds ? "id: " + key() + ", " : "", more);
        }

        String enrolment(String where) {
            return "%s.enrolment(student: %s, campus: %s)".formatted(name, key(), where);
        }

        String exam() {
            return "%s.exam(student: %s, course: c, grade: g%s), %1$s.course(code: c, title: t%s)%s"
                    .formatted(
                            name,
                            key(),
                            hasCreditsOnExams ? ", credits: k" : "",
                            hasCreditsOnExams ? "" : ", credits: k",
                            hasIds ? ", " + student("") : "");
        }

        private String key() {
            return hasIds ? "id_" + name : "n";
        }
    }

    private Campuses() {}

    static Network drawn(RandomGenerator random) {
        List<Campus> campuses = NAMES.stream()
                .map(name -> new Campus(name, random.nextInt(3) == 0, random.nextBoolean()))
                .toList();
        Map<String, String> files = new TreeMap<>();
        List<String> mappings = new ArrayList<>();
        for (int i = 0; i < campuses.size(); i++) {
            Campus from = campuses.get(i);
            files.put("peers/" + from.name() + "/schema.sql", from.schema());
            files.put(
                    "peers/" + from.name() + "/peer.toml",
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n".formatted(7001 + i, 8001 + i));
            for (int ahead = 1; ahead < campuses.size(); ahead++) {
                Campus to = campuses.get((i + ahead) % campuses.size());
                String pair = from.name() + "_" + to.name();
                String guard = from.enrolment("'" + to.name() + "'");
                mappings.add("mapping notices_%s: %s.notice(id: i) -> %s.notice(id: i)."
                        .formatted(pair, from.name(), to.name()));
                if (ahead == 1 || random.nextInt(6) == 0) {
                    mappings.add("mapping students_%s: %s, %s, %s -> %s, %s."
                            .formatted(
                                    pair,
                                    from.student(", name: m"),
                                    guard,
                                    from.enrolment("w"),
                                    to.student(", name: m"),
                                    to.enrolment("w")));
                    mappings.add("mapping grades_%s: %s, %s -> %s.".formatted(pair, from.exam(), guard, to.exam()));
                }
            }
        }
        files.put("mappings/all.map", String.join("\n", mappings));
        return NetworkReader.read(files);
    }
}
