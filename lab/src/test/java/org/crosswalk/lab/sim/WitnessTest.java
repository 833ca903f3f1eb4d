package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** Exams travel with their course from home by way of a relay. The first exam is the course's witness. */
class WitnessTest implements Observer {
    private static final int EXAMS = 500;
    private static final Value COURSE = new Value.Int(1);

    private final Network network = network();
    private final Cluster cluster = new Cluster(network, 1, Timing.USUAL, this);
    private long bytes;

    @Override
    public void sent(String from, String to, byte[] frame) {
        bytes += frame.length;
    }

    @Test
    void deletingTheWitnessOfACourseSendsNoOtherExamAgain() {
        cluster.startAll();
        cluster.commit("home", null, List.of(new Edit.Insert(table("course"), Map.of(0, COURSE))));
        for (int student = 0; student < EXAMS; student++) {
            cluster.commit(
                    "home",
                    null,
                    List.of(new Edit.Insert(table("exam"), Map.of(0, new Value.Int(student), 1, COURSE))));
        }
        cluster.runUntilQuiet();
        bytes = 0;

        delete(IntStream.of(0));

        assertThat(rowsAtFarEnd("exam")).isEqualTo(EXAMS - 1);
        assertThat(bytes).isLessThan(2_000);

        delete(IntStream.range(1, EXAMS));

        assertThat(rowsAtFarEnd("exam")).isZero();
        assertThat(rowsAtFarEnd("course")).isZero();
    }

    private void delete(IntStream students) {
        cluster.commit(
                "home",
                null,
                students.<Edit>mapToObj(
                                student -> new Edit.Delete(table("exam"), List.of(new Value.Int(student), COURSE)))
                        .toList());
        cluster.runUntilQuiet();
    }

    private int rowsAtFarEnd(String table) {
        return cluster.host("far").tables().rows(table).size();
    }

    private Table table(String name) {
        return network.peer("home").tables().get(name);
    }

    private static Network network() {
        Map<String, String> files = new TreeMap<>();
        int port = 7_000;
        for (String peer : List.of("home", "relay", "far")) {
            files.put("peers/" + peer + "/schema.sql", """
                CREATE TABLE course (id INTEGER PRIMARY KEY);
                CREATE TABLE exam (student INTEGER, course INTEGER REFERENCES course (id), PRIMARY KEY (student, course));
                """);
            files.put(
                    "peers/" + peer + "/peer.toml",
                    "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n".formatted(++port, ++port));
        }
        files.put("mappings/all.map", """
            mapping out: home.exam(student: s, course: c), home.course(id: c)
              -> relay.exam(student: s, course: c), relay.course(id: c).
            mapping onward: relay.exam(student: s, course: c), relay.course(id: c)
              -> far.exam(student: s, course: c), far.course(id: c).
            """);
        return NetworkReader.read(files);
    }
}
