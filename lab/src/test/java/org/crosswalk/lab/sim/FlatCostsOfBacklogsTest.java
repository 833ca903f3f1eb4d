package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.value;

import java.util.List;
import java.util.Map;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** North enters grades offline, and corrects them twice. South gathers their one course, and sends the exams back. */
class FlatCostsOfBacklogsTest {
    private static final int FEW = 50;
    private static final int GRADINGS = 3;

    private final Network network = NetworkReader.read(Map.of(
            "peers/north/peer.toml", "api = 'north:7001'\nlink = 'north:8001'",
            "peers/south/peer.toml", "api = 'south:7001'\nlink = 'south:8001'",
            "peers/north/schema.sql", """
                CREATE TABLE student (id INTEGER PRIMARY KEY, faculty TEXT);
                CREATE TABLE exam (student INTEGER REFERENCES student, course TEXT, grade INTEGER, PRIMARY KEY (student, course));
                """,
            "peers/south/schema.sql", """
                CREATE TABLE student (id INTEGER PRIMARY KEY, number INTEGER NOT NULL UNIQUE);
                CREATE TABLE course (id INTEGER PRIMARY KEY, code TEXT NOT NULL UNIQUE);
                CREATE TABLE exam (student INTEGER REFERENCES student, course INTEGER REFERENCES course, mark INTEGER, faculty TEXT,
                  PRIMARY KEY (student, course));
                """,
            "mappings/all.map", """
                mapping out: north.student(id: s, faculty: f), north.exam(student: s, course: c, grade: g), g >= 0
                  -> south.student(id: p, number: s), south.course(id: k, code: c), south.exam(student: p, course: k, mark: g * 10, faculty: f).
                mapping back: south.student(id: p, number: s), south.course(id: k, code: c), south.exam(student: p, course: k, mark: m, faculty: f)
                  -> north.student(id: s, faculty: f), north.exam(student: s, course: c, grade: m / 10).
                """));

    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void threeHundredRegradesTakeUnderFiftyKilobytesEach() {
        assertThat(bytesWrittenAtSouth(100)).isLessThan(100 * GRADINGS * 50_000L);
    }

    @Test
    @Timeout(value = 300, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aCorrectionCostsTheSameHoweverManyExamsOfItsCourseAreUnderWay() {
        assertThat(bytesWrittenAtSouth(4 * FEW)).isLessThan(2 * 4 * bytesWrittenAtSouth(FEW));
    }

    private long bytesWrittenAtSouth(int students) {
        Cluster cluster = new Cluster(network, 1, Timing.USUAL, new Observer() {});
        cluster.startAll();
        for (int id = 0; id < students; id++) {
            cluster.commit("north", null, List.of(insert(Networks.table(network, "north", "student"), id, "Law")));
        }
        cluster.runUntilQuiet();
        cluster.host("north").setOffline(true);
        for (int grade = 0; grade < GRADINGS; grade++) {
            for (int id = 0; id < students; id++) {
                Edit exam = new Edit.Upsert(
                        Networks.table(network, "north", "exam"), Map.of(0, value(id), 1, value("A"), 2, value(grade)));
                cluster.commit("north", null, List.of(exam));
            }
        }
        cluster.host("north").setOffline(false);
        cluster.runUntilQuiet();
        assertThat(cluster.host("south").tables().rows("exam").values())
                .hasSize(students)
                .allMatch(row -> row.get(2).equals(value(10 * (GRADINGS - 1))));
        return cluster.host("south").disk().bytes();
    }
}
