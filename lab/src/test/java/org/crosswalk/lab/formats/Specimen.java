package org.crosswalk.lab.formats;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.math.BigDecimal;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;

/** One fixed run, in which a diamond of peers stores and sends a little of everything. */
final class Specimen {
    private static final String SCHEMA = """
            CREATE TABLE course (id SERIAL PRIMARY KEY, code TEXT NOT NULL UNIQUE);
            CREATE TABLE exam (student INTEGER PRIMARY KEY, course INTEGER REFERENCES course, grade INTEGER %s,
                weight REAL, fee DECIMAL(6,2), passed BOOLEAN, day DATE, entered TIMESTAMP);
            CREATE TABLE thesis (student INTEGER PRIMARY KEY, topic TEXT);
            CREATE TABLE topic (name TEXT PRIMARY KEY);
            CREATE TABLE enrolment (student INTEGER, campus TEXT, PRIMARY KEY (student, campus));
            CREATE TABLE tally (n INTEGER PRIMARY KEY);
            """;
    private static final String MAPPING = """
            mapping %1$s_%2$s: %1$s.course(id: c, code: code),
                 %1$s.exam(student: s, course: c, grade: g, weight: w, fee: f, passed: p, day: d, entered: e)%3$s
              -> %2$s.course(id: k, code: code),
                 %2$s.exam(student: s, course: k, grade: g, weight: w, fee: f, passed: p, day: d, entered: e).
            """;

    /** A guarded mapping that gathers rows, and a chase that has to be stopped. */
    private static final String RARER_MAPPINGS = """
            mapping theses: north.thesis(student: s, topic: t), north.enrolment(student: s, campus: 'east')
              -> east.thesis(student: s, topic: t), east.topic(name: t).
            mapping counting: west.tally(n: n) -> west.tally(n: n + 1).
            """;

    private final Network network = network(", s > 0");
    final Cluster cluster;
    private int transactions;

    Specimen(Observer observer) {
        cluster = new Cluster(network, 1, Timing.USUAL, observer);
    }

    /** The course's id is invented at each hop. West takes no grade above 10. */
    private static Network network(String filter) {
        Map<String, String> files = new TreeMap<>();
        for (String peer : List.of("north", "east", "south", "west")) {
            int port = 7001 + files.size();
            files.put(
                    "peers/" + peer + "/schema.sql",
                    SCHEMA.formatted(peer.equals("west") ? "CHECK (grade <= 10)" : ""));
            files.put(
                    "peers/" + peer + "/peer.toml",
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n".formatted(port, port + 1));
        }
        files.put(
                "mappings/all.map",
                MAPPING.formatted("north", "east", ", s < 100")
                        + MAPPING.formatted("north", "south", filter)
                        + MAPPING.formatted("east", "west", "")
                        + MAPPING.formatted("south", "west", "")
                        + MAPPING.formatted("south", "north", "")
                        + RARER_MAPPINGS);
        return NetworkReader.read(files);
    }

    void play() {
        cluster.startAll();
        commit(
                "north",
                new Edit.Insert(table("north", "course"), Map.of(0, number(1), 1, new Value.Text("LAW1"))),
                exam(1, 7),
                exam(2, 8));
        commit("north", new Edit.Insert(table("north", "course"), Map.of(1, new Value.Text("Żółć 学"))));
        commit("south", new Edit.Insert(table("south", "course"), Map.of(0, number(501), 1, new Value.Text("LAW1"))));

        // A hold that lifts, an override that is undone, a cleared cell and a hidden row.
        commit("north", grade("north", 1, number(11)));
        commit("north", grade("north", 1, number(9)));
        String override = commit("east", grade("east", 1, number(3)));
        commit("east", new Edit.Undo(override, null, List.of()));
        commit("south", grade("south", 2, new Value.Null()));
        commit("west", new Edit.Delete(table("west", "exam"), List.of(number(2))));

        // Two origins insert different rows under one key.
        commit("east", insert("east", "thesis", number(1), new Value.Text("Trusts")));
        commit(
                "north",
                insert("north", "enrolment", number(1), new Value.Text("east")),
                insert("north", "thesis", number(1), new Value.Text("Torts")));
        commit("west", insert("west", "tally", number(1)));

        // West waits for a part that is stuck behind south.
        cluster.host("south").kill();
        commit("north", exam(3, 5), exam(300, 6));
        commit("north", grade("north", 3, number(6)));
        cluster.host("south").start();
        cluster.runUntilQuiet();

        cluster.host("north").wipe();
        cluster.startAll();
        cluster.runUntilQuiet();
        commit("north", new Edit.Delete(table("north", "exam"), List.of(number(1))));

        Network narrower = network(", s > 2");
        cluster.hosts().forEach(host -> host.redefine(narrower));
        cluster.startAll();
        cluster.runUntilQuiet();
    }

    private String commit(String peer, Edit... edits) {
        Outcome outcome = cluster.commit(peer, "id " + ++transactions, List.of(edits));
        assertThat(outcome).isInstanceOf(Outcome.Committed.class);
        cluster.runUntilQuiet();
        return ((Outcome.Committed) outcome).transaction();
    }

    private Edit exam(int student, int grade) {
        return insert(
                "north",
                "exam",
                number(student),
                number(1),
                number(grade),
                new Value.Real(0.1),
                new Value.Decimal(new BigDecimal("-12.50")),
                new Value.Bool(student % 2 == 0),
                new Value.Date(LocalDate.of(2024, 2, 29)),
                new Value.Timestamp(LocalDateTime.of(2026, 6, 30, 14, 5, 0, 123_456_000)));
    }

    private Edit insert(String peer, String table, Value... row) {
        Map<Integer, Value> cells = new TreeMap<>();
        List.of(row).forEach(value -> cells.put(cells.size(), value));
        return new Edit.Insert(table(peer, table), cells);
    }

    private Edit grade(String peer, int student, Value grade) {
        return new Edit.Update(table(peer, "exam"), List.of(number(student)), Map.of(2, grade));
    }

    private Table table(String peer, String name) {
        return requireNonNull(network.peer(peer).tables().get(name));
    }

    private static Value number(long number) {
        return new Value.Int(number);
    }
}
