package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/** North enters exams one by one, in a course that west does not have. */
class StandingHoldsTest implements Observer {
    private static final int EXAMS = 300;
    private static final Value COURSE = new Value.Int(1);

    /** For one exam. Trying all the holds again would take more. */
    private static final int MOST_READS = 500;

    private final Network network = NetworkReader.read(Map.of(
            "peers/north/peer.toml", "api = \"north:7001\"\nlink = \"north:8001\"",
            "peers/west/peer.toml", "api = \"west:7001\"\nlink = \"west:8001\"",
            "peers/north/schema.sql", "CREATE TABLE exam (id INT PRIMARY KEY, course INT);",
            "peers/west/schema.sql",
                    "CREATE TABLE course (id INT PRIMARY KEY); CREATE TABLE exam (id INT PRIMARY KEY, course INT REFERENCES course);",
            "mappings/all.map", "mapping m: north.exam(id: i, course: c) -> west.exam(id: i, course: c)."));
    private final Cluster cluster =
            new Cluster(network, 1, new Timing(2, 10, 40, 500, 8_000, new Limits(100, 1_024, 256)), this);

    @Test
    void aHoldIsNotTriedAgainForAnotherThatMissesTheSameParent() {
        cluster.startAll();
        Host west = cluster.host("west");
        for (int id = 0; id < EXAMS; id++) {
            long reads = west.disk().reads();
            insert("north", "exam", Map.of(0, new Value.Int(id), 1, COURSE));
            cluster.runFor(1_000);
            assertThat(west.disk().reads() - reads).isLessThanOrEqualTo(MOST_READS);
        }
        assertThat(west.engine().status().held()).isEqualTo(EXAMS);

        insert("west", "course", Map.of(0, COURSE));
        assertThat(west.engine().status().held()).isZero();
        assertThat(west.tables().rows("exam")).hasSize(EXAMS);
    }

    private void insert(String peer, String table, Map<Integer, Value> cells) {
        cluster.commit(
                peer, null, List.of(new Edit.Insert(network.peer(peer).tables().get(table), cells)));
    }
}
