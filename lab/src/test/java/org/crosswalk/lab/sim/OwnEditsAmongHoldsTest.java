package org.crosswalk.lab.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.lab.sim.Networks.delete;
import static org.crosswalk.lab.sim.Networks.insert;
import static org.crosswalk.lab.sim.Networks.update;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.api.Hold;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.junit.jupiter.api.Test;

/** Promise 3. Campuses contend for a few seats at south, where holds then bear on each other. What south acknowledges is not held as it does. */
class OwnEditsAmongHoldsTest {
    private static final int SEEDS = Integer.getInteger("seeds", 20);

    /** In these, trying the holds again would hold a transaction that breaks nothing under them as they stand. */
    private static final int[] TELLING_SEEDS = {176, 279, 328, 393, 867};

    private static final int EXAMS = 4;
    private static final int SEATS = 4;

    /** Every transaction of south's is too large for a turn. */
    private static final Timing SMALL_TURNS = new Timing(2, 10, 40, 500, 8_000, new Limits(64, 1 << 14, 1));

    private static final int FILLERS = 5;

    private final Network network = NetworkReader.read(Map.of(
            "peers/north/schema.sql", "CREATE TABLE exam (id INTEGER PRIMARY KEY, seat INTEGER, room INTEGER);",
            "peers/east/schema.sql", "CREATE TABLE exam (id INTEGER PRIMARY KEY, seat INTEGER, room INTEGER);",
            "peers/south/schema.sql", """
            CREATE TABLE exam (id INTEGER PRIMARY KEY, seat INTEGER UNIQUE, room INTEGER UNIQUE);
            CREATE TABLE note (id INTEGER PRIMARY KEY);
            """,
            "peers/north/peer.toml", "api = 'north:7001'\nlink = 'north:8001'",
            "peers/east/peer.toml", "api = 'east:7001'\nlink = 'east:8001'",
            "peers/south/peer.toml", "api = 'south:7001'\nlink = 'south:8001'\n[trust]\nrank = { north = 1 }",
            "mappings/all.map", """
            mapping a: north.exam(id: i, seat: s, room: r) -> south.exam(id: i, seat: s, room: r).
            mapping b: east.exam(id: i, seat: s, room: r) -> south.exam(id: i, seat: s, room: r).
            """));

    @Test
    void aLargeTransactionIsNotHeldAsItIsAcknowledged() {
        assertThat(IntStream.concat(IntStream.of(TELLING_SEEDS), IntStream.range(0, SEEDS))
                        .filter(this::acknowledgesWhatItHolds)
                        .boxed()
                        .toList())
                .isEmpty();
    }

    private boolean acknowledgesWhatItHolds(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Cluster cluster = new Cluster(network, seed, SMALL_TURNS, new Observer() {});
        cluster.startAll();
        for (int turn = 0; turn < 30; turn++) {
            String peer = List.of("north", "east", "south", "south").get(random.nextInt(4));
            List<Edit> edits = new ArrayList<>();
            for (int left = 1 + random.nextInt(2); left > 0; left--) {
                edits.add(edit(cluster.host(peer), random));
            }
            for (int filler = 0; peer.equals("south") && filler < FILLERS; filler++) {
                edits.add(insert(Networks.table(network, peer, "note"), turn * FILLERS + filler));
            }
            if (cluster.commit(peer, null, edits) instanceof Outcome.Committed done
                    && cluster.host(peer).engine().held(null, 100).stream()
                            .map(Hold::transaction)
                            .anyMatch(done.transaction()::equals)) {
                return true;
            }
            cluster.runFor(1_000);
        }
        return false;
    }

    private Edit edit(Host host, SplittableRandom random) {
        Table exam = Networks.table(network, host.name(), "exam");
        int id = random.nextInt(EXAMS);
        if (!host.tables().rows("exam").containsKey(List.of(Networks.value(id)))) {
            return insert(exam, id, random.nextInt(SEATS), random.nextInt(SEATS));
        }
        return random.nextInt(4) == 0
                ? delete(exam, id)
                : update(exam, id, 1 + random.nextInt(2), random.nextInt(SEATS));
    }
}
