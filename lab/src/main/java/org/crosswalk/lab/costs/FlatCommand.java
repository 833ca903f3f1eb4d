package org.crosswalk.lab.costs;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.network.Network;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.value.Value;
import picocli.CommandLine.*;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The cost of the last thousand of something against that of the first, on the ring a, b, c. b invents course ids, c is strict, a has a laptop. */
@Command(name = "flat", description = "Measures whether hot rows, backlogs and standing holds have a flat cost.")
public final class FlatCommand implements Runnable {
    @Option(names = "-n")
    int n = 100_000;

    @Parameters
    List<String> cases = List.of(
            "updates",
            "away",
            "waiting",
            "course",
            "backlog",
            "late",
            "holds",
            "fanout",
            "gathered",
            "joins",
            "inherited",
            "blanks",
            "routes",
            "unread",
            "homes",
            "named");

    private Network network;
    private Bench bench;

    private void begin() {
        Map<String, String> files = new HashMap<>();
        String natural =
                "CREATE TABLE course (code INTEGER PRIMARY KEY, credits INTEGER); CREATE TABLE note (id INTEGER PRIMARY KEY, n INTEGER);"
                        + "CREATE TABLE exam (student INTEGER, course INTEGER REFERENCES course, grade INTEGER%s, PRIMARY KEY (student, course));";
        int port = 20_000;
        for (String peer : List.of("a", "b", "c", "laptop")) {
            files.put(
                    "peers/" + peer + "/schema.sql",
                    natural.formatted(peer.equals("c") ? " CHECK (grade >= 0), credits INTEGER" : "")
                            .replace(
                                    "code INTEGER PRIMARY KEY",
                                    peer.equals("b")
                                            ? "id INTEGER PRIMARY KEY, code INTEGER UNIQUE"
                                            : "code INTEGER PRIMARY KEY"));
            files.put(
                    "peers/" + peer + "/peer.toml",
                    "api = \"127.0.0.1:" + port++ + "\"\n"
                            + (peer.equals("laptop") ? "" : "link = \"127.0.0.1:" + port++ + "\"\n"));
        }
        String plain = "X.exam(student: s, course: k, grade: g), X.course(code: k, credits: cr)";
        String named = "b.exam(student: s, course: i, grade: g), b.course(id: i, code: k, credits: cr)";
        files.put(
                "mappings/all.map",
                "mapping la: %s -> %s. mapping al: %2$s -> %1$s. mapping ab: %2$s -> %3$s. mapping bc: %3$s -> %4$s. mapping ca: %5$s -> %2$s."
                                .formatted(
                                        plain.replace("X", "laptop"),
                                        plain.replace("X", "a"),
                                        named,
                                        plain.replace("X", "c").replace("grade: g", "grade: g, credits: cr"),
                                        plain.replace("X", "c"))
                        + " mapping notes: a.note(id: i, n: n) -> c.note(id: i, n: n).");
        bench = new Bench(network = NetworkReader.read(files), new byte[32]);
        commit("a", put("a", "course", 1, 5));
    }

    /** Two peers. a keeps credits on each exam, and b gathers its courses from those. a also joins in ways that no key serves. */
    private void beginPair() {
        String a =
                "CREATE TABLE exam (student INTEGER, course INTEGER, grade INTEGER, credits INTEGER, PRIMARY KEY (student, course));"
                        + "CREATE TABLE person (year INTEGER, id INTEGER, no INTEGER, PRIMARY KEY (year, id)); CREATE TABLE term (year INTEGER PRIMARY KEY, fee INTEGER, unread INTEGER);"
                        + "CREATE TABLE mark (id INTEGER PRIMARY KEY, year INTEGER, no INTEGER);";
        String b =
                "CREATE TABLE course (id INTEGER PRIMARY KEY, code INTEGER NOT NULL UNIQUE, credits INTEGER); CREATE TABLE found (mark INTEGER, way INTEGER, n INTEGER, PRIMARY KEY (mark, way));"
                        + "CREATE TABLE exam (student INTEGER, course INTEGER REFERENCES course, grade INTEGER, PRIMARY KEY (student, course));";
        String mappings = """
            mapping out: %s -> %s.
            mapping back: %2$s -> %1$s.
            mapping both: a.mark(id: m, year: y, no: s), a.person(year: y, id: p, no: s) -> b.found(mark: m, way: 1, n: p).
            mapping compared: a.mark(id: m, no: s), a.person(id: p, no: t), s = t -> b.found(mark: m, way: 2, n: p).
            mapping computed: a.mark(id: m, no: s), a.person(id: p, no: t), abs(s) = abs(t) -> b.found(mark: m, way: 3, n: p).
            mapping fees: a.mark(id: m, year: y), a.term(year: y, fee: f) -> b.found(mark: m, way: 4, n: f).
            """.formatted(
                        "a.exam(student: s, course: k, grade: g, credits: cr)",
                        "b.exam(student: s, course: i, grade: g), b.course(id: i, code: k, credits: cr)");
        network = NetworkReader.read(Map.of(
                "peers/a/schema.sql",
                a,
                "peers/b/schema.sql",
                b,
                "mappings/all.map",
                mappings,
                "peers/a/peer.toml",
                "api = \"127.0.0.1:20000\"\nlink = \"127.0.0.1:20001\"",
                "peers/b/peer.toml",
                "api = \"127.0.0.1:20002\"\nlink = \"127.0.0.1:20003\""));
        bench = new Bench(network, new byte[32]);
    }

    /** Peers whose names begin with m keep credits on each exam, and the others on the course. A mapping is "from to" and any more of its body. */
    private void beginAmong(List<String> links, String moreMappings) {
        Map<String, String> files = new HashMap<>();
        StringBuilder mappings = new StringBuilder(moreMappings);
        for (String link : links) {
            String[] words = (link + " ").split(" ", 3);
            String[] sides = new String[2];
            for (int i = 0; i < 2; i++) {
                boolean isFlat = words[i].startsWith("m");
                sides[i] = (isFlat
                                ? "X.exam(student: s, course: k, grade: g, credits: cr), X.course(code: k)"
                                : "X.exam(student: s, course: k, grade: g), X.course(code: k, credits: cr)")
                        .replace("X", words[i]);
                files.putIfAbsent(
                        "peers/" + words[i] + "/peer.toml",
                        "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\""
                                .formatted(20_000 + files.size(), 20_001 + files.size()));
                files.put(
                        "peers/" + words[i] + "/schema.sql",
                        ("CREATE TABLE course (code INTEGER PRIMARY KEY, %s room INTEGER); CREATE TABLE exam (student INTEGER,"
                                        + " course INTEGER REFERENCES course, grade INTEGER, %s PRIMARY KEY (student, course));")
                                .formatted(
                                        isFlat ? "" : "credits INTEGER NOT NULL,",
                                        isFlat ? "credits INTEGER NOT NULL," : ""));
            }
            mappings.append(" mapping %s_%s: %s%s -> %s.".formatted(words[0], words[1], sides[0], words[2], sides[1]));
        }
        files.put("mappings/all.map", mappings.toString());
        bench = new Bench(network = NetworkReader.read(files), new byte[32]);
        commit("a", put("a", "course", 1, 5));
    }

    /** A ring. x numbers its students, a has only exams, and c gathers courses from those. */
    private void beginHomes() {
        String exam =
                "CREATE TABLE exam (student INTEGER %s, course INTEGER %s, grade INTEGER, PRIMARY KEY (student, course));";
        Map<String, String> files = new HashMap<>(Map.of(
                "peers/a/schema.sql",
                exam.formatted("", ""),
                "peers/x/schema.sql",
                "CREATE TABLE student (id INTEGER PRIMARY KEY, no INTEGER NOT NULL UNIQUE);"
                        + exam.formatted("REFERENCES student", ""),
                "peers/c/schema.sql",
                "CREATE TABLE visit (student INTEGER PRIMARY KEY); CREATE TABLE course (id INTEGER PRIMARY KEY, code INTEGER NOT NULL UNIQUE);"
                        + exam.formatted("", "REFERENCES course"),
                "mappings/all.map",
                "mapping xa: %s -> %s. mapping ac: %2$s -> %s. mapping cx: %3$s, c.visit(student: s) -> %1$s."
                        .formatted(
                                "x.exam(student: i, course: k, grade: g), x.student(id: i, no: s)",
                                "a.exam(student: s, course: k, grade: g)",
                                "c.exam(student: s, course: j, grade: g), c.course(id: j, code: k)")));
        for (String peer : List.of("a", "c", "x")) {
            files.put(
                    "peers/" + peer + "/peer.toml",
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\""
                            .formatted(20_000 + files.size(), 20_010 + files.size()));
        }
        bench = new Bench(network = NetworkReader.read(files), new byte[32]);
    }

    private void addExams() {
        for (int i = 0; i < n; i += 100) {
            commit(
                    "a",
                    IntStream.range(i, i + 100)
                            .mapToObj(s -> put("a", "exam", s, 1, 0))
                            .toArray(Edit[]::new));
        }
        bench.report(1);
    }

    private Edit put(String peer, String table, long... values) {
        Map<Integer, Value> cells = new HashMap<>();
        Arrays.stream(values).forEach(value -> cells.put(cells.size(), new Value.Int(value)));
        return new Edit.Upsert(network.peer(peer).tables().get(table), cells);
    }

    private Edit drop(String peer, long student) {
        return new Edit.Delete(
                network.peer(peer).tables().get("exam"), List.of(new Value.Int(student), new Value.Int(1)));
    }

    private void submit(String peer, Edit... edits) {
        bench.submit(peer, null, List.of(edits), outcome -> {
            if (!(outcome instanceof Outcome.Committed)) {
                throw new AssertionError(outcome);
            }
        });
    }

    private void commit(String peer, Edit... edits) {
        submit(peer, edits);
        bench.settle();
    }

    private void series(String what, int count, IntConsumer each) {
        int window = Math.min(1000, count / 10);
        for (int i = 0; i < count; i++) {
            if (i == window / 2 || i == count - window) {
                bench.report(1);
            }
            each.accept(i);
            if (i == window / 2 + window - 1 || i == count - 1) {
                System.out.printf("%s, the %d up to no. %d, each: %s%n", what, window, i + 1, bench.report(window));
            }
        }
    }

    private void comeBack(String peer, int count) {
        System.out.println("  heap outside the stores: " + bench.heapOutsideStores() / 1_000_000 + " MB");
        bench.report(1);
        bench.setOnline(peer, true);
        bench.settle();
        System.out.println("  " + peer + " returns, for each of " + count + ": " + bench.report(count));
    }

    private void expect(int exams, long held) {
        var c = bench.engine("c");
        int found = c.rows(network.peer("c").tables().get("exam"), null, Integer.MAX_VALUE)
                .size();
        if (found != exams
                || c.status().held() != held
                || c.rows(network.peer("c").tables().get("course"), null, 9).size() != Math.min(1, exams)) {
            throw new AssertionError("c has " + found + " exams and " + c.status());
        }
    }

    @Override
    public void run() {
        List<Integer> shuffled = new ArrayList<>(IntStream.range(0, n).boxed().toList());
        Collections.shuffle(shuffled, new Random(1));
        for (String name : cases) {
            begin();
            switch (name) {
                case "updates" -> series("updates of one row", n, i -> commit("a", put("a", "exam", 1, 1, i)));
                case "away" -> {
                    bench.setOnline("c", false);
                    series("updates of one row, c away", n, i -> commit("a", put("a", "exam", 1, 1, i)));
                    comeBack("c", n);
                    expect(1, 0);
                }
                case "waiting" -> {
                    bench.setOnline("b", false);
                    series(
                            "updates of one row that wait at c for b",
                            n,
                            i -> commit("a", put("a", "exam", 1, 1, i), put("a", "note", 1, i)));
                    expect(0, n);
                    comeBack("b", n);
                    expect(1, 0);
                }
                case "course" -> {
                    series("exams of one course", n, i -> commit("a", put("a", "exam", i, 1, 7)));
                    expect(n, 0);
                    series("their deletes, in random order", n, i -> commit("a", drop("a", shuffled.get(i))));
                    expect(0, 0);
                }
                case "backlog" -> {
                    commit("a", put("a", "exam", n, 1, 7));
                    bench.setOnline("laptop", false);
                    for (int i = 0; i < n; i++) {
                        submit(
                                "laptop",
                                i % 4 == 3
                                        ? drop("laptop", -(i / 8 * 4 + i / 4 % 2) - 1)
                                        : put("laptop", "exam", -i - 1, 1, 7));
                        commit("a", put("a", "exam", i, 1, 7));
                        bench.skip(3 * 86_400_000L / n);
                    }
                    comeBack("laptop", n);
                    expect(n + n / 2 + 1, 0);
                }
                case "late" -> {
                    commit("a", put("a", "exam", 1, 1, 0));
                    bench.setOnline("laptop", false);
                    for (int i = 0; i < n; i++) {
                        commit("a", put("a", "exam", 1, 1, i));
                        if (i % (n / 20) == 0) {
                            commit("laptop", put("laptop", "exam", 1, 1, 7));
                        }
                    }
                    comeBack("laptop", 20);
                    expect(1, 0);
                }
                case "gathered" -> {
                    beginPair();
                    series("flat exams of one gathered course", n, i -> commit("a", put("a", "exam", i, 1, 7, 5)));
                    series("their deletes, in random order", n, i -> commit("a", drop("a", shuffled.get(i))));
                }
                case "joins" -> {
                    beginPair();
                    commit("a", put("a", "term", 1, 5, 0));
                    series(
                            "marks and persons, joined in three ways",
                            n,
                            i -> commit("a", put("a", "mark", i, 1, i + 1), put("a", "person", 1, i, i)));
                    commit(
                            "a",
                            new Edit.Update(
                                    network.peer("a").tables().get("term"),
                                    List.of(new Value.Int(1)),
                                    Map.of(2, new Value.Int(1))));
                    System.out.println("an update of an unread column of their term: " + bench.report(1) + "; b has "
                            + bench.engines()
                                    .get("b")
                                    .rows(network.peer("b").tables().get("found"), null, Integer.MAX_VALUE)
                                    .size()
                            + " rows");
                }
                case "inherited" -> {
                    beginAmong(List.of("a m", "m c", "c d"), "");
                    series(
                            "exams that carry their course's credits back into a course",
                            n,
                            i -> commit("a", put("a", "exam", i, 1, 7)));
                    commit("a", put("a", "course", 1, 6));
                    series(
                            "the same after an update of the credits",
                            n,
                            i -> commit("a", put("a", "exam", n + i, 1, 7)));
                }
                case "blanks" -> {
                    beginAmong(
                            List.of("m a", "a d"),
                            "mapping bare: a.exam(student: s, course: k, grade: g) -> m.exam(student: s, course: k, grade: g), m.course(code: k).");
                    series(
                            "exams whose credits are unknown where they are gathered from",
                            n,
                            i -> commit("a", put("a", "exam", i, 1, 7)));
                }
                case "routes" -> {
                    List<String> links = new ArrayList<>(List.of("c d", "d e"));
                    IntStream.range(0, 21)
                            .forEach(way -> links.addAll(List.of("a b" + way + " , g = " + way, "b" + way + " c")));
                    beginAmong(links, "");
                    addExams();
                    IntStream.range(1, 21).forEach(way -> commit("a", put("a", "exam", -way, 1, way)));
                    System.out.println("an exam that brings a course of " + n + " exams by one more route, each of 20: "
                            + bench.report(20));
                }
                case "unread" -> {
                    beginAmong(
                            List.of("a m"), "mapping rooms: a.course(code: k, room: r) -> m.course(code: k, room: r).");
                    addExams();
                    commit(
                            "a",
                            new Edit.Update(
                                    network.peer("a").tables().get("course"),
                                    List.of(new Value.Int(1)),
                                    Map.of(2, new Value.Int(1))));
                    System.out.println("an update of a column that a mapping reads, but none of its " + n + " exams: "
                            + bench.report(1));
                }
                case "homes" -> {
                    beginHomes();
                    series(
                            "numbered students with an exam of one gathered course",
                            n,
                            i -> commit("x", put("x", "student", i, i), put("x", "exam", i, 1, 7)));
                }
                case "named" -> {
                    beginPair();
                    commit("b", put("b", "course", 77, 1, 5));
                    for (int i = 0; i < n; i += 100) {
                        commit(
                                "b",
                                IntStream.range(i, i + 100)
                                        .mapToObj(s -> put("b", "exam", s, 77, 7))
                                        .toArray(Edit[]::new));
                    }
                    bench.report(1);
                    commit(
                            "a",
                            new Edit.Update(
                                    network.peer("a").tables().get("exam"),
                                    List.of(new Value.Int(0), new Value.Int(1)),
                                    Map.of(2, new Value.Int(8))));
                    System.out.println("the first correction that comes home to a numbered course of " + n + " exams: "
                            + bench.report(1));
                }
                case "holds" -> {
                    commit("a", put("a", "exam", -1, 1, 7));
                    series("standing holds in one course", n, i -> commit("a", put("a", "exam", i, 1, -1)));
                    expect(1, n);
                    System.out.println("  heap outside the stores: " + bench.heapOutsideStores() / 1_000_000 + " MB");
                    series(
                            "their lifting, in random order",
                            n,
                            i -> commit("a", put("a", "exam", shuffled.get(i), 1, 1)));
                    expect(n + 1, 0);
                }
                default -> {
                    for (int i = 0; i < n; i += 100) {
                        commit(
                                "a",
                                IntStream.range(i, i + 100)
                                        .mapToObj(s -> put("a", "exam", s, 1, 7))
                                        .toArray(Edit[]::new));
                    }
                    bench.report(1);
                    commit("a", put("a", "course", 1, 6));
                    System.out.println("a fan-out, for each of " + n + " exams: " + bench.report(n));
                    commit("b", put("b", "course", 77, 1));
                    System.out.println("a real id, for each of " + n + " exams: " + bench.report(n));
                    expect(n, 0);
                }
            }
        }
    }
}
