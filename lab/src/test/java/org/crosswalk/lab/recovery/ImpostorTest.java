package org.crosswalk.lab.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.boundary.Identity;
import org.crosswalk.core.boundary.Ready;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.driver.ThreadCoroutine;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.model.api.Edit;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.crosswalk.upgrade.Engines;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** South holds its own certificate, but runs another definition than north's, and says in its hello that it is the same. */
class ImpostorTest {
    private static final String SCHEMA = """
            CREATE TABLE student (id INTEGER PRIMARY KEY);
            CREATE TABLE exam (id INTEGER, campus TEXT, grade INTEGER, note INTEGER, student INTEGER REFERENCES student,
              PRIMARY KEY (id, campus));
            CREATE TABLE salary (id INTEGER PRIMARY KEY);
            CREATE TABLE source (id INTEGER PRIMARY KEY);
            """;
    private static final String AGREED =
            "mapping s: south.source(id: i) -> north.exam(id: i, campus: 'south', grade: i).";
    private static final String OTHERS = "mapping e: east.source(id: i) -> north.salary(id: i).";

    private static final String FEED = "mapping f: east.source(id: i) -> south.source(id: i).";

    /** Where a hello has the fingerprint of its sender's definition. */
    private static final int FINGERPRINT = 1;

    private Network agreed = network(OTHERS + AGREED);
    private Engine north = engine(agreed, "north");

    @Test
    void whatTheMappingGivesIsTaken() {
        assertThat(isTaken(engine(agreed, "south"), agreed, "south")).isTrue();
        assertThat(rows()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "mapping s: south.source(id: i) -> north.salary(id: i).",
                "mapping s: south.source(id: i) -> north.student(id: i).",
                "mapping s: south.source(id: i) -> north.exam(id: i, campus: 'south', note: i)."
            })
    void whatNoMappingGivesIsRefused(String doctored) {
        requireRefused(OTHERS + doctored, "south");
    }

    @Test
    void anotherConstantIsRefused() {
        requireRefused(OTHERS + AGREED.replace("'south'", "'east'"), "south");
    }

    @ParameterizedTest
    @CsvSource({"5, true", "6, false"})
    void outsideTheKeyOnlyTheAgreedConstantIsTaken(int grade, boolean isAgreed) {
        agreed = network(OTHERS + AGREED.replace("grade: i", "grade: 5"));
        north = engine(agreed, "north");
        Network souths = network(OTHERS + AGREED.replace("grade: i", "grade: " + grade));
        assertThat(isTaken(engine(souths, "south"), souths, "south")).isEqualTo(isAgreed);
        assertThat(rows()).isEqualTo(isAgreed ? 1 : 0);
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = ';',
            value = {"REAL; 2.25; true", "REAL; 2.75; false", "DECIMAL(4,1); 2.25; true", "DECIMAL(4,1); 2.5; false"})
    void aFractionIsCheckedToo(String type, String grade, boolean isAgreed) {
        String schema = SCHEMA.replace("grade INTEGER", "grade " + type);
        agreed = network(schema, OTHERS + AGREED.replace("grade: i", "grade: 2.25"));
        north = engine(agreed, "north");
        Network souths = network(schema, OTHERS + AGREED.replace("grade: i", "grade: " + grade));

        assertThat(isTaken(engine(souths, "south"), souths, "south")).isEqualTo(isAgreed);
        assertThat(rows()).isEqualTo(isAgreed ? 1 : 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"INTEGER", "DECIMAL(4,1)", "REAL"})
    void aFormerConstantIsTakenAlsoInAWiderColumn(String type) {
        String former = OTHERS + AGREED.replace("grade: i", "grade: 5");
        MemoryStore disk = new MemoryStore();
        Network first = network(former);
        Engine south = engine(first, "south", disk);
        insert(south, first, "south");
        for (long nowMs = -2_000; nowMs < 0; nowMs += 100) {
            south.turn(nowMs, 1);
        }
        agreed = network(SCHEMA.replace("grade INTEGER", "grade " + type), former.replace("grade: 5", "grade: 6"))
                .after(first, new Tau(1L << 40, Tau.EDITIONS, 0), true);
        north = engine(agreed, "north");
        assertThat(carry(engine(agreed, "south", disk))).isTrue();
        assertThat(rows()).isEqualTo(1);
    }

    @Test
    void aChangeByAnotherLinksMappingIsRefused() {
        requireRefused(AGREED.replace("mapping s:", "mapping e:"), "south");
    }

    @Test
    void aChangeByAnUnknownMappingIsRefused() {
        requireRefused(
                OTHERS + OTHERS.replace("mapping e:", "mapping s:") + AGREED.replace("mapping s:", "mapping x:"),
                "south");
    }

    @Test
    void anothersTransactionByItsOwnMappingIsRefused() {
        requireRefused(OTHERS + AGREED, "east");
    }

    @Test
    void aTransactionInAnothersNameIsRefused() {
        requireRefused(FEED + AGREED.replace("south.source", "east.source"), "east");
    }

    private void requireRefused(String mappings, String impostor) {
        Network doctored = network(mappings);
        assertThat(isTaken(engine(doctored, impostor), doctored, impostor)).isFalse();
        assertThat(rows()).isZero();
    }

    @Test
    void aRowInTheNameOfAnOriginThatDoesNotFeedTheSenderIsDropped() {
        carry(southWithARowOfAFakeEast());
        assertThat(rows()).isZero();
    }

    /** The limit that the manual states: a relay computes what it passes on, so no signature of the origin could cover that. */
    @Test
    void aRelayCanInventRowsOfAnOriginThatFeedsIt() {
        agreed = network(AGREED + "\n" + FEED);
        north = engine(agreed, "north");
        assertThat(carry(southWithARowOfAFakeEast())).isTrue();
        assertThat(rows()).isEqualTo(1);
    }

    private static Engine southWithARowOfAFakeEast() {
        Network doctored = network(AGREED + "\n" + FEED);
        Engine east = engine(doctored, "east");
        Engine south = engine(doctored, "south");
        insert(east, doctored, "east");
        east.connected("south", 1);
        south.connected("east", 1);
        for (long nowMs = -20_000; nowMs < 0; nowMs += 100) {
            east.turn(nowMs, 1).frames().forEach(frame -> south.receive("east", 1, frame.bytes()));
            south.turn(nowMs, 1).frames().forEach(frame -> east.receive("south", 1, frame.bytes()));
        }
        south.disconnected("east", 1);
        return south;
    }

    private boolean isTaken(Engine impostor, Network doctored, String name) {
        insert(impostor, doctored, name);
        return carry(impostor);
    }

    private static void insert(Engine engine, Network network, String name) {
        Table source = Objects.requireNonNull(network.peer(name).tables().get("source"));
        engine.submit(1, null, List.of(new Edit.Insert(source, Map.of(0, new Value.Int(7)))));
    }

    /** Carries the impostor's frames over south's link, and returns false if north hangs up. */
    private boolean carry(Engine impostor) {
        impostor.connected("north", 1);
        north.connected("south", 1);
        byte[][] hellos = new byte[2][];
        boolean isUp = true;
        for (long nowMs = 0; nowMs < 20_000; nowMs += 100) {
            List<Ready.Frame> there = impostor.turn(nowMs, nowMs + 1).frames();
            List<Ready.Frame> back = north.turn(nowMs, nowMs + 1).frames();
            hellos[0] = hellos[0] == null ? there.getFirst().bytes() : hellos[0];
            hellos[1] = hellos[1] == null ? back.getFirst().bytes() : hellos[1];
            for (Ready.Frame frame : there) {
                isUp = isUp && north.receive("south", 1, agreeing(frame.bytes(), hellos[1]));
            }
            back.forEach(frame -> impostor.receive("north", 1, agreeing(frame.bytes(), hellos[0])));
        }
        return isUp;
    }

    private static byte[] agreeing(byte[] frame, byte[] hello) {
        byte[] copy = frame.clone();
        if (frame[0] == hello[0]) {
            System.arraycopy(hello, FINGERPRINT, copy, FINGERPRINT, Long.BYTES);
        }
        return copy;
    }

    private long rows() {
        return agreed.peer("north").tables().values().stream()
                .mapToLong(table -> north.rows(table, null, 10).size())
                .sum();
    }

    private static Engine engine(Network network, String name) {
        return engine(network, name, new MemoryStore());
    }

    private static Engine engine(Network network, String name, MemoryStore disk) {
        Identity identity = new Identity(name, new byte[32], new byte[32], false, name.hashCode());
        return Engines.open(network, identity, disk, Limits.USUAL, ThreadCoroutine::new);
    }

    private static Network network(String mappings) {
        return network(SCHEMA, mappings);
    }

    private static Network network(String schema, String mappings) {
        Map<String, String> files = new HashMap<>(Map.of("mappings/all.map", mappings));
        for (String peer : List.of("east", "north", "south")) {
            files.put("peers/" + peer + "/schema.sql", schema);
            files.put("peers/" + peer + "/peer.toml", "api = \"%s:7001\"\nlink = \"%s:8001\"\n".formatted(peer, peer));
        }
        return NetworkReader.read(files);
    }
}
