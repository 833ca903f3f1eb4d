package org.crosswalk.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.crosswalk.completion.Limits;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.driver.ThreadCoroutine;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.network.Network;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Edit;
import org.crosswalk.value.Value;
import org.junit.jupiter.api.Test;

/** South gets one byte of one frame wrong. North refuses the frame or takes it, and either way goes on working. */
class DamagedFramesTest {
    private static final int SEEDS = Integer.getInteger("seeds", 400);
    private static final Network NETWORK = NetworkReader.read(Map.of(
            "peers/south/peer.toml", "api = 'south:7001'\nlink = 'south:8001'",
            "peers/south/schema.sql", "CREATE TABLE exam (id INT PRIMARY KEY, course TEXT NOT NULL, grade INT);",
            "peers/north/peer.toml", "api = 'north:7001'\nlink = 'north:8001'",
            "peers/north/schema.sql", """
                    CREATE TABLE course (id INT PRIMARY KEY, code TEXT NOT NULL UNIQUE);
                    CREATE TABLE exam (id INT PRIMARY KEY, course INT REFERENCES course, grade INT CHECK (grade < 9));
                    """,
            "mappings/all.map", """
                    mapping there: south.exam(id: i, course: k, grade: g)
                      -> north.course(id: c, code: k), north.exam(id: i, course: c, grade: g).
                    mapping back: north.course(id: c, code: k), north.exam(id: i, course: c, grade: g), g > 5
                      -> south.exam(id: i, course: k, grade: g).
                    """));
    private static final Table EXAM = NETWORK.peer("south").tables().get("exam");
    private static final Value ID = new Value.Int(1);
    private static final List<Edit> EDITS = List.of(
            new Edit.Insert(EXAM, Map.of(0, ID, 1, new Value.Text("LAW"), 2, new Value.Int(7))),
            new Edit.Update(EXAM, List.of(ID), Map.of(2, new Value.Int(8))),
            new Edit.Delete(EXAM, List.of(ID)));

    private long sentBytes;

    @Test
    void noDamageBringsTheReceiverDown() {
        assertThat(isTaken(-1, 0)).isTrue();
        long bytes = sentBytes;
        SplittableRandom random = new SplittableRandom(1);
        int[] refused = {0};
        for (int seed = 0; seed < SEEDS; seed++) {
            long position = random.nextLong(bytes);
            int flipped = random.nextBoolean() ? 1 << random.nextInt(Byte.SIZE) : random.nextInt(1, 256);
            assertThatCode(() -> refused[0] += isTaken(position, flipped) ? 0 : 1)
                    .as("byte %d ^ %d", position, flipped)
                    .doesNotThrowAnyException();
        }
        assertThat(refused[0]).isPositive();
    }

    private boolean isTaken(long position, int flipped) {
        Engine north = engine("north");
        Engine south = engine("south");
        north.connected("south", 1);
        south.connected("north", 1);
        sentBytes = 0;
        for (int turn = 0; turn < 10 * (EDITS.size() + 1); turn++) {
            if (turn % 10 == 9 && turn / 10 < EDITS.size()) {
                south.submit(turn, null, List.of(EDITS.get(turn / 10)));
            }
            long nowMs = 200L * turn;
            for (Ready.Frame frame : south.turn(nowMs, 1 + nowMs).frames()) {
                byte[] bytes = frame.bytes().clone();
                if (position >= sentBytes && position < sentBytes + bytes.length) {
                    bytes[(int) (position - sentBytes)] ^= (byte) flipped;
                }
                sentBytes += bytes.length;
                if (!north.receive("south", 1, bytes)) {
                    return false;
                }
            }
            north.turn(nowMs, 1 + nowMs).frames().forEach(frame -> south.receive("north", 1, frame.bytes()));
            north.status();
            NETWORK.peer("north").tables().values().forEach(table -> north.conflicts(table, null));
            north.why(NETWORK.peer("north").tables().get("exam"), List.of(ID));
        }
        return true;
    }

    private static Engine engine(String name) {
        Identity identity = new Identity(name, new byte[32], new byte[32], false, name.hashCode());
        return new SecondEngine(NETWORK, identity, new MemoryStore(), Limits.USUAL, ThreadCoroutine::new);
    }
}
