package org.crosswalk.lab.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Value;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class MirrorTest {
    private final Peer peer = NetworkReader.read(Map.of(
                    "peers/north/peer.toml", "api = \"127.0.0.1:7001\"",
                    "peers/north/schema.sql", """
                    CREATE TABLE course (id INTEGER PRIMARY KEY, code INTEGER UNIQUE CHECK (code > 0));
                    CREATE TABLE exam (id INTEGER PRIMARY KEY, course INTEGER REFERENCES course (id));
                    """))
            .peer("north");
    private final Mirror mirror = new Mirror(peer);

    @BeforeEach
    void aChildMayComeBeforeItsParentInOneStep() {
        assertThat(mirror.apply(List.of(put("exam", 1, 5), put("course", 5, 50))))
                .isEmpty();
    }

    @Test
    void aMissingParentIsNoticed() {
        assertThat(mirror.apply(List.of(put("exam", 2, 6)))).containsExactly("north.course has no parent row for (6)");
        assertThat(mirror.apply(List.of(remove("course", 5))))
                .containsExactly("north.course has no parent row for (5)");
    }

    @Test
    void aUniqueValueMayMoveButNotRepeat() {
        assertThat(mirror.apply(List.of(put("course", 6, 50), put("course", 5, 51))))
                .isEmpty();
        assertThat(mirror.apply(List.of(put("course", 7, 50)))).containsExactly("north.course has two rows with (50)");
    }

    @Test
    void aBrokenCheckIsNoticed() {
        assertThat(mirror.apply(List.of(put("course", 5, 0))))
                .singleElement()
                .asString()
                .contains("CHECK");
    }

    @Test
    void theFingerprintFollowsTheRowsAndNotTheirHistory() {
        long before = mirror.fingerprint();
        mirror.apply(List.of(put("course", 5, 51), put("exam", 2, 5)));
        assertThat(mirror.fingerprint()).isNotEqualTo(before);
        mirror.apply(List.of(remove("exam", 2), put("course", 5, 50)));
        assertThat(mirror.fingerprint()).isEqualTo(before);
    }

    private Step.Change put(String table, long... cells) {
        List<Value> row = Arrays.stream(cells).<Value>mapToObj(Value.Int::new).toList();
        return new Step.Change(table(table), Sheet.key(cells[0]), row);
    }

    private Step.Change remove(String table, long id) {
        return new Step.Change(table(table), Sheet.key(id), null);
    }

    private Table table(String name) {
        return Objects.requireNonNull(peer.tables().get(name));
    }
}
