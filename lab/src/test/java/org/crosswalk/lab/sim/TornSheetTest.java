package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.completion.Limits;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.value.Value;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A sheet of exams, each with a course of its own, takes many messages. The line to the relay is cut between two of them. */
class TornSheetTest implements Observer {
    private static final int EXAMS = 6;
    private static final Limits ONE_BY_ONE = new Limits(1, 600, 2_000, 1, 64, 30_000);

    static IntStream moments() {
        return IntStream.range(0, 30).map(step -> 20 * step);
    }

    @ParameterizedTest
    @MethodSource("moments")
    void itShowsBeyondTheRelayInOneStep(int cutAtMs) {
        Network network = network();
        Map<String, Table> tables = network.peer("home").tables();
        Cluster cluster = new Cluster(network, 1, new Timing(2, 10, 10, 10, 8_000, ONE_BY_ONE), this);
        cluster.startAll();
        cluster.commit("home", null, inserts(tables.get("course"), 0));
        cluster.commit("home", null, inserts(tables.get("enrolment"), 0));
        cluster.runUntilQuiet();

        cluster.commit("home", null, inserts(tables.get("exam"), 0, 1));
        cluster.runFor(cutAtMs);
        cluster.setCut("home", "relay", true);
        cluster.runFor(20_000);
        cluster.setCut("home", "relay", false);
        cluster.runUntilQuiet();

        assertThat(cluster.host("far").engine().steps(0, EXAMS).orElseThrow())
                .map(step -> step.changes().size())
                .containsExactly(2 * EXAMS);
    }

    private static List<Edit> inserts(Table table, int... columns) {
        return IntStream.range(0, EXAMS)
                .<Edit>mapToObj(id -> {
                    Map<Integer, Value> row = new TreeMap<>();
                    IntStream.of(columns).forEach(column -> row.put(column, new Value.Int(id)));
                    return new Edit.Insert(table, row);
                })
                .toList();
    }

    private static Network network() {
        Map<String, String> files = new TreeMap<>();
        for (String peer : List.of("home", "relay", "far")) {
            files.put("peers/" + peer + "/schema.sql", """
                CREATE TABLE note (id INTEGER PRIMARY KEY);
                CREATE TABLE enrolment (student INTEGER, campus TEXT DEFAULT 'far', PRIMARY KEY (student, campus));
                CREATE TABLE course (id INTEGER PRIMARY KEY);
                CREATE TABLE exam (student INTEGER, course INTEGER REFERENCES course (id), PRIMARY KEY (student, course));
                """);
            files.put("peers/" + peer + "/peer.toml", "api = \"%s:7001\"\nlink = \"%s:8001\"\n".formatted(peer, peer));
        }
        files.put("mappings/all.map", """
            mapping notes: home.note(id: i) -> far.note(id: i).
            mapping enrolments: home.enrolment(student: s, campus: k) -> relay.enrolment(student: s, campus: k).
            mapping out: home.exam(student: s, course: c), home.course(id: c), home.enrolment(student: s, campus: 'far')
              -> relay.exam(student: s, course: c), relay.course(id: c).
            mapping onward: relay.exam(student: s, course: c), relay.course(id: c), relay.enrolment(student: s, campus: 'far')
              -> far.exam(student: s, course: c), far.course(id: c).
            """);
        return NetworkReader.read(files);
    }
}
