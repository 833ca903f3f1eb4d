package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.insert;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;

/** North's exams go to south, and to and from a laptop on a poor line. */
class SlowLaptopTest implements Observer {
    private static final int SHEETS = 100;
    private static final int SHEET = 30;

    /** A line of 128 kbit/s carries this in four seconds. */
    private static final int FEW_BYTES = 64_000;

    private final Network network =
            Networks.of("CREATE TABLE exam (id INTEGER PRIMARY KEY, note TEXT);", """
        mapping a: north.exam(id: i, note: n) -> south.exam(id: i, note: n).
        mapping b: north.exam(id: i, note: n) -> laptop.exam(id: i, note: n).
        mapping c: laptop.exam(id: i, note: n) -> north.exam(id: i, note: n).
        """, "north", "south", "laptop");
    private final List<Integer> framesOnTheLine = new ArrayList<>();

    @Test
    void oneThatKeepsReadingAndFallsBehindDelaysNoCampus() {
        Cluster cluster = start(new Limits(4_000, 1, 256));
        cluster.host("laptop").lag(500);
        enterSheets(cluster, "north");
        cluster.runFor(Cluster.QUIET_MS);
        assertThat(cluster.host("laptop").tables().rows("exam")).hasSizeLessThan(SHEETS * SHEET);
        assertThat(cluster.host("south").tables().rows("exam")).hasSize(SHEETS * SHEET);

        cluster.runUntilQuiet();
        assertThat(cluster.host("laptop").tables().rows("exam")).hasSize(SHEETS * SHEET);
    }

    @Test
    void afterADropABacklogForItBeginsWithSmallFrames() {
        assertFirstFramesAreSmall("north");
    }

    @Test
    void andSoDoesItsOwn() {
        assertFirstFramesAreSmall("laptop");
    }

    private void assertFirstFramesAreSmall(String origin) {
        Cluster cluster = start(Limits.USUAL);
        cluster.host("laptop").setOffline(true);
        enterSheets(cluster, origin);
        cluster.runUntilQuiet();
        cluster.host("laptop").setOffline(false);
        assertThat(cluster.runUntil(() -> framesOnTheLine.stream().anyMatch(bytes -> bytes > 8_000), Cluster.QUIET_MS))
                .isTrue();
        cluster.hangUp("laptop", "north");
        cluster.hangUp("north", "laptop");
        framesOnTheLine.clear();
        cluster.runUntilQuiet();
        assertThat(framesOnTheLine.stream().filter(bytes -> bytes > 8_000).limit(2))
                .hasSize(2)
                .allMatch(bytes -> bytes < FEW_BYTES);
        assertThat(cluster.host("laptop").tables().rows("exam")).hasSize(SHEETS * SHEET);
        assertThat(cluster.host("south").tables().rows("exam")).hasSize(SHEETS * SHEET);
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        if (from.equals("laptop") || to.equals("laptop")) {
            framesOnTheLine.add(frame.length);
        }
    }

    private Cluster start(Limits limits) {
        Cluster cluster = new Cluster(network, 1, new Timing(2, 10, 10, 10, 8_000, limits), this);
        cluster.startAll();
        cluster.runUntilQuiet();
        return cluster;
    }

    private void enterSheets(Cluster cluster, String origin) {
        for (int first = 0; first < SHEETS * SHEET; first += SHEET) {
            List<Edit> sheet = IntStream.range(first, first + SHEET)
                    .mapToObj(id -> insert(Networks.table(network, origin, "exam"), id, "a note on the seat " + id))
                    .toList();
            cluster.commit(origin, null, sheet);
        }
    }
}
