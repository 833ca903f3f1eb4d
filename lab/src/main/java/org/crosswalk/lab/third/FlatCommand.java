package org.crosswalk.lab.third;

import java.util.*;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.network.*;
import org.crosswalk.protocol.*;
import org.crosswalk.value.Value;
import picocli.CommandLine.*;

/** The cost of the last thousand of something against that of the first, on the ring a, b, c. b invents course ids, c is strict, a has a laptop. */
@Command(name = "flat", description = "Measures whether hot rows, backlogs and standing holds have a flat cost.")
public final class FlatCommand implements Runnable {
    @Option(names = "-n") int n = 100_000;
    @Parameters List<String> cases = List.of("updates", "away", "waiting", "course", "backlog", "late", "holds", "joins", "gathered", "routes", "fanout");

    private Network network;
    private Bench bench;

    private void begin() {
        Map<String, String> files = new HashMap<>();
        String natural = "CREATE TABLE course (code INTEGER PRIMARY KEY, credits INTEGER); CREATE TABLE note (id INTEGER PRIMARY KEY, n INTEGER);"
                + "CREATE TABLE quiz (term INTEGER, id INTEGER, student INTEGER, PRIMARY KEY (term, id));"
                + "CREATE TABLE account (id INTEGER PRIMARY KEY, term INTEGER, student INTEGER); CREATE TABLE term (id INTEGER PRIMARY KEY, n INTEGER, memo INTEGER);"
                + "CREATE TABLE hit (kind INTEGER, id INTEGER, n INTEGER, PRIMARY KEY (kind, id));"
                + "CREATE TABLE sitting (id INTEGER PRIMARY KEY, code INTEGER, credits INTEGER);"
                + "CREATE TABLE exam (student INTEGER, course INTEGER REFERENCES course, grade INTEGER%s, PRIMARY KEY (student, course));";
        int port = 20_000;
        for (String peer : List.of("a", "b", "c", "laptop")) {
            files.put("peers/" + peer + "/schema.sql", natural.formatted(peer.equals("c") ? " CHECK (grade >= 0), credits INTEGER" : "")
                    .replace("code INTEGER PRIMARY KEY", peer.equals("b") ? "id INTEGER PRIMARY KEY, code INTEGER UNIQUE" : "code INTEGER PRIMARY KEY"));
            files.put("peers/" + peer + "/peer.toml", "api = \"127.0.0.1:" + port++ + "\"\n" + (peer.equals("laptop") ? "" : "link = \"127.0.0.1:" + port++ + "\"\n"));
        }
        String plain = "X.exam(student: s, course: k, grade: g), X.course(code: k, credits: cr)";
        String named = "b.exam(student: s, course: i, grade: g), b.course(id: i, code: k, credits: cr)";
        files.put("mappings/all.map", "mapping la: %s -> %s. mapping al: %2$s -> %1$s. mapping ab: %2$s -> %3$s. mapping bc: %3$s -> %4$s. mapping ca: %5$s -> %2$s."
                .formatted(plain.replace("X", "laptop"), plain.replace("X", "a"), named, plain.replace("X", "c").replace("grade: g", "grade: g, credits: cr"), plain.replace("X", "c"))
                + " mapping notes: a.note(id: i, n: n) -> c.note(id: i, n: n)."
                + " mapping on_two: a.quiz(term: t, id: i, student: s), a.account(id: n, term: t, student: s) -> c.hit(kind: 1, id: n, n: i)."
                + " mapping equated: a.quiz(id: i, student: s), a.account(id: n, student: t), s = t -> c.hit(kind: 2, id: n, n: i)."
                + " mapping computed: a.quiz(id: i, student: s), a.account(id: n, student: abs(s)) -> c.hit(kind: 3, id: n, n: i)."
                + " mapping terms: a.quiz(term: t, id: i), a.term(id: t, n: n) -> c.quiz(term: t, id: i, student: n)."
                + " mapping sittings: laptop.sitting(id: i, code: k, credits: cr) -> a.sitting(id: i, code: k, credits: cr)."
                + " mapping split: a.sitting(id: i, code: k, credits: cr) -> b.term(id: k, n: cr), b.note(id: i, n: k)."
                + " mapping flatten: b.term(id: k, n: cr), b.note(id: i, n: k) -> a.sitting(id: i, code: k, credits: cr).");
        bench = new Bench(network = NetworkReader.read(files), new byte[32]);
        commit("a", put("a", "course", 1, 5));
    }

    private Edit put(String peer, String table, long... values) {
        Map<Integer, Value> cells = new HashMap<>();
        Arrays.stream(values).forEach(value -> cells.put(cells.size(), new Value.Int(value)));
        return new Edit.Upsert(network.peer(peer).tables().get(table), cells);
    }

    private Edit drop(String peer, long student) {
        return new Edit.Delete(network.peer(peer).tables().get("exam"), List.of(new Value.Int(student), new Value.Int(1)));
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
        var c = bench.engines.get("c");
        int found = c.rows(network.peer("c").tables().get("exam"), null, Integer.MAX_VALUE).size();
        if (found != exams || c.status().held() != held || c.rows(network.peer("c").tables().get("course"), null, 9).size() != Math.min(1, exams)) {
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
                    series("updates of one row that wait at c for b", n, i -> commit("a", put("a", "exam", 1, 1, i), put("a", "note", 1, i)));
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
                        submit("laptop", i % 4 == 3 ? drop("laptop", -(i / 8 * 4 + i / 4 % 2) - 1) : put("laptop", "exam", -i - 1, 1, 7));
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
                case "holds" -> {
                    commit("a", put("a", "exam", -1, 1, 7));
                    series("standing holds in one course", n, i -> commit("a", put("a", "exam", i, 1, -1)));
                    expect(1, n);
                    System.out.println("  heap outside the stores: " + bench.heapOutsideStores() / 1_000_000 + " MB");
                    series("their lifting, in random order", n, i -> commit("a", put("a", "exam", shuffled.get(i), 1, 1)));
                    expect(n + 1, 0);
                }
                case "joins" -> {
                    commit("a", put("a", "term", 1, 1, 0));
                    series("both sides of joins on two columns, an equation and a computed value", n,
                            i -> commit("a", put("a", "quiz", 1, i, i), put("a", "account", i, 1, i)));
                    series("saves of their parent that change only a column which is not read", 1000, i -> commit("a", put("a", "term", 1, 1, i)));
                }
                case "gathered" -> series("flat exams that state one course, both ways", n, i -> commit("a", put("a", "sitting", i, 1, 5)));
                case "routes" -> {
                    for (int i = 0; i < n; i += 100) {
                        commit("a", IntStream.range(i, i + 100).mapToObj(s -> put("a", "sitting", s, 1, 5)).toArray(Edit[]::new));
                    }
                    for (int i = 0; i < 2; i++) {
                        bench.report(1);
                        commit("laptop", put("laptop", "sitting", n + i, 1, 5));
                        System.out.println("exam no. " + (i + 1) + " by a new route, in a course of " + n + ": " + bench.report(1));
                    }
                }
                default -> {
                    for (int i = 0; i < n; i += 100) {
                        commit("a", IntStream.range(i, i + 100).mapToObj(s -> put("a", "exam", s, 1, 7)).toArray(Edit[]::new));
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
