package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.table;
import static org.crosswalk.lab.sim.Networks.update;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Waits that are too long, or are not listed. */
class OpenWaitsTest {
    private static final String SCHEMA = """
            CREATE TABLE exam (id INTEGER PRIMARY KEY, grade INTEGER, remark TEXT);
            CREATE TABLE room (id INTEGER PRIMARY KEY);
            CREATE TABLE mark (student INTEGER, code TEXT, mark INTEGER, PRIMARY KEY (student, code));
            CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE);
            CREATE TABLE result (student INTEGER, course INTEGER REFERENCES course, mark INTEGER, PRIMARY KEY (student, course));
            """;

    private static final String EXAM = "exam(id: i, grade: g, remark: r)";

    @Test
    @ExpectedToFail("a peer that has had nothing of an origin hears only of small outages")
    void aLargeOutageIsListedBehindTheAbsentPeer() {
        Network network = Networks.of(
                SCHEMA,
                mapping("north", EXAM, "east", EXAM)
                        + mapping("east", EXAM, "south", EXAM)
                        + mapping("south", "room(id: i)", "west", "room(id: i)")
                        + mapping("west", "room(id: i)", "north", "room(id: i)"),
                "north",
                "east",
                "south",
                "west");
        Cluster cluster = start(network);
        cluster.host("east").kill();
        for (int id = 0; id < 1_000; id++) {
            cluster.commit("north", null, List.of(insert(table(network, "north", "exam"), id, 7)));
        }
        cluster.runUntilQuiet();

        assertThat(cluster.host("south").engine().status().held()).isEqualTo(1_000);
    }

    @Test
    void onlyWhatCarriesAnUnsealedCorrectionWaitsForItsAuthor() {
        Network network = Networks.of(
                SCHEMA,
                mapping("north", EXAM, "east", EXAM)
                        + mapping("east", EXAM, "north", EXAM)
                        + mapping("north", EXAM, "south", EXAM),
                "north",
                "east",
                "south");
        Table exam = table(network, "north", "exam");
        Cluster cluster = start(network);
        cluster.commit("north", null, List.of(insert(exam, 1, 7)));
        cluster.runUntilQuiet();
        cluster.setCut("north", "east", true);
        cluster.commit("east", null, List.of(update(table(network, "east", "exam"), 1, 2, "late")));
        cluster.runFor(500);
        cluster.host("east").kill();
        cluster.commit("north", null, List.of(update(exam, 1, 0, 2)));
        cluster.commit("north", null, List.of(insert(exam, 3, 7)));
        cluster.runUntilQuiet();

        Host south = cluster.host("south");
        assertThat(south.tables().rows("exam").keySet()).map(List::getFirst).containsOnly(value(1), value(3));
        assertThat(south.engine().held(null, 10))
                .map(Hold::message)
                .containsExactly("it waits for east", "it waits for east");
        cluster.setCut("north", "east", false);
        cluster.host("east").start();
        cluster.runUntilQuiet();
        assertThat(south.tables().rows("exam").keySet()).map(List::getFirst).containsOnly(value(2), value(3));
    }

    @Test
    void aShortOutageCostsTwoDiamondsThatInventIdsLittle() {
        assertThat(changesSent(List.of("c", "b", "g"))).isLessThan(2 * changesSent(List.of()));
    }

    /** For 120 edits of 20 marks, which are made while these peers are offline. */
    private static long changesSent(List<String> offline) {
        StringBuilder mappings = new StringBuilder();
        for (String link : List.of("fe", "fb", "bc", "ec", "cg", "cd", "da", "ga")) {
            String one = link.substring(0, 1);
            String other = link.substring(1);
            mappings.append(mapping(one, marksAt(one, "c"), other, marksAt(other, "n")));
            mappings.append(mapping(other, marksAt(other, "c"), one, marksAt(one, "n")));
        }
        Network network = Networks.of(SCHEMA, mappings.toString(), "a", "b", "c", "d", "e", "f", "g");
        Cluster cluster = start(network);
        for (int course = 0; course < 4; course++) {
            cluster.commit("a", null, List.of(insert(table(network, "a", "mark"), 9, "C" + course, 0)));
        }
        cluster.runUntilQuiet();
        List<Host> absent = offline.stream().map(cluster::host).toList();
        absent.forEach(host -> host.setOffline(true));
        SplittableRandom random = new SplittableRandom(1);
        for (int mark = 0; mark < 120; mark++) {
            int student = random.nextInt(5);
            Host author = cluster.host("abdfg".substring(student, student + 1));
            Table marks = table(network, author.name(), "mark");
            String code = "C" + random.nextInt(4);
            List<Value> key = List.of(value(student), value(code));
            cluster.commit(
                    author.name(),
                    null,
                    List.of(
                            !author.tables().rows("mark").containsKey(key)
                                    ? insert(marks, student, code, mark)
                                    : random.nextInt(4) == 0
                                            ? new Edit.Delete(marks, key)
                                            : new Edit.Update(marks, key, Map.of(2, value(mark)))));
            cluster.runFor(500);
        }
        for (Host host : absent) {
            cluster.runFor(2_000);
            host.setOffline(false);
        }

        cluster.runUntilQuiet();
        return cluster.hosts().stream()
                .mapToLong(host -> host.core().claimsSent())
                .sum();
    }

    private static String marksAt(String peer, String id) {
        return "ce".contains(peer)
                ? "course(id: %1$s, code: k), %2$s.result(student: s, course: %1$s, mark: m)".formatted(id, peer)
                : "mark(student: s, code: k, mark: m)";
    }

    private static String mapping(String source, String body, String target, String head) {
        return "mapping %1$s_%3$s: %1$s.%2$s -> %3$s.%4$s.%n".formatted(source, body, target, head);
    }

    private static Cluster start(Network network) {
        Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        cluster.runUntilQuiet();
        return cluster;
    }
}
