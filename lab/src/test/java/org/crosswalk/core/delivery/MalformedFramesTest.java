package org.crosswalk.core.delivery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.core.engine.PeerEngine;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.core.store.Store;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.lab.formats.Damage;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.Test;

/**
 * One of south's frames is damaged. North refuses it or takes it, and either way goes on working. West is away, so the frames have notices
 * too.
 */
class MalformedFramesTest {
    private static final int SEEDS = Integer.getInteger("seeds", 1_000);
    private static final String EXAMS = "CREATE TABLE exam (id INT PRIMARY KEY, course TEXT NOT NULL, grade INT);";
    private static final Network NETWORK = NetworkReader.read(Map.of(
            "peers/south/peer.toml", "api = 'south:7001'\nlink = 'south:8001'",
            "peers/south/schema.sql", EXAMS,
            "peers/west/peer.toml", "api = 'west:7001'\nlink = 'west:8001'",
            "peers/west/schema.sql", EXAMS,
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
                    mapping away: south.exam(id: i, course: k, grade: g) -> west.exam(id: i, course: k, grade: g).
                    mapping round: west.exam(id: i, course: k, grade: g)
                      -> north.course(id: c, code: k), north.exam(id: i, course: c, grade: g).
                    """));
    private static final Table EXAM = NETWORK.peer("south").tables().get("exam");
    private static final Table NORTHS_EXAM = NETWORK.peer("north").tables().get("exam");
    private static final Value ID = new Value.Int(1);
    private static final List<Edit> EDITS = List.of(
            new Edit.Insert(EXAM, Map.of(0, ID, 1, new Value.Text("LAW"), 2, new Value.Int(7))),
            new Edit.Update(EXAM, List.of(ID), Map.of(2, new Value.Int(8))),
            new Edit.Delete(EXAM, List.of(ID)));

    /** The index of the frame that each byte is in. */
    private final List<Integer> frameOfByte = new ArrayList<>();

    private MemoryStore northsDisk = new MemoryStore();

    @Test
    void noDamageBringsTheReceiverDown() {
        assertThat(isTaken(-1, UnaryOperator.identity())).isTrue();
        List<Integer> frames = List.copyOf(frameOfByte);
        int[] refused = {0};
        for (int seed = 0; seed < SEEDS; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            int damaged = frames.get(random.nextInt(frames.size()));
            assertThatCode(() -> refused[0] += isTaken(damaged, frame -> Damage.to(frame, random)) ? 0 : 1)
                    .as("seed %d", seed)
                    .doesNotThrowAnyException();
        }
        assertThat(refused[0]).isBetween(1, SEEDS - 1);
    }

    /** The disk has checksums, so this takes a bug. Then the host can report an exception, but not an endless loop or a full heap. */
    @Test
    void aDamagedRecordIsReadOrEndsInAnException() {
        assertThat(isTaken(-1, UnaryOperator.identity())).isTrue();
        List<Store.Write> records = new ArrayList<>();
        northsDisk.scan(
                new byte[] {0},
                new byte[] {-1},
                (key, value) -> value.length == 0 || records.add(new Store.Write(key, value)));
        int failed = 0;
        for (int seed = 0; seed < SEEDS; seed++) {
            SplittableRandom random = new SplittableRandom(seed);
            Store.Write record = records.get(random.nextInt(records.size()));
            MemoryStore disk = northsDisk.copy();
            disk.write(
                    List.of(new Store.Write(record.key(), Damage.to(Objects.requireNonNull(record.value()), random))));
            Throwable failure = catchThrowable(() -> useNorth(disk));
            if (failure != null) {
                assertThat(failure).as("seed %d", seed).isInstanceOf(RuntimeException.class);
                failed++;
            }
        }
        assertThat(failed).isBetween(1, SEEDS - 1);
    }

    private static void useNorth(Store disk) {
        Engine north = engine("north", disk);
        north.submit(0, null, List.of(new Edit.Insert(NORTHS_EXAM, Map.of(0, ID))));
        north.turn(0, 100_000);
        north.status();
        north.steps(0, 10);
        north.why(NORTHS_EXAM, List.of(ID));
        NETWORK.peer("north").tables().values().forEach(table -> north.rows(table, null, 10));
    }

    @Test
    void whatFollowsAMalformedFrameIsNotTaken() {
        Engine north = engine("north");
        Engine south = engine("south");
        north.connected("south", 1);
        south.connected("north", 1);
        byte[] hello = south.turn(0, 1).frames().getFirst().bytes();

        assertThat(north.receive("south", 1, new byte[0])).isFalse();
        north.receive("south", 1, hello);
        north.turn(0, 1);

        assertThat(north.status().links()).noneMatch(link -> link.connected());
    }

    private boolean isTaken(int damaged, UnaryOperator<byte[]> damage) {
        northsDisk = new MemoryStore();
        Engine north = engine("north", northsDisk);
        Engine south = engine("south");
        north.connected("south", 1);
        south.connected("north", 1);
        frameOfByte.clear();
        int frames = 0;
        for (int turn = 0; turn < 10 * (EDITS.size() + 2); turn++) {
            if (turn % 10 == 9 && turn / 10 < EDITS.size()) {
                south.submit(turn, null, List.of(EDITS.get(turn / 10)));
            }
            long nowMs = 500L * turn;
            for (Ready.Frame frame : south.turn(nowMs, 1 + nowMs).frames()) {
                for (int i = 0; i < frame.bytes().length; i++) {
                    frameOfByte.add(frames);
                }
                if (!north.receive("south", 1, frames++ == damaged ? damage.apply(frame.bytes()) : frame.bytes())) {
                    return false;
                }
            }
            north.turn(nowMs, 1 + nowMs).frames().forEach(frame -> south.receive("north", 1, frame.bytes()));
            north.status();
            north.held(null, 10);
            north.why(NORTHS_EXAM, List.of(ID));
        }
        if (damaged < 0) {
            assertThat(north.lastStep()).as("north's steps").isGreaterThanOrEqualTo(2);
        }
        return true;
    }

    private static Engine engine(String name) {
        return engine(name, new MemoryStore());
    }

    private static Engine engine(String name, Store disk) {
        Identity identity = new Identity(name, new byte[32], new byte[32], false, name.hashCode());
        return new PeerEngine(NETWORK, identity, disk, Limits.USUAL);
    }
}
