package org.crosswalk.core.program;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import java.util.Map;
import org.crosswalk.host.definition.NetworkReader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FingerprintTest {
    private static final Map<String, String> FILES = Map.of(
            "peers/north/schema.sql",
                    "CREATE TABLE exam (id INTEGER PRIMARY KEY, grade DECIMAL(3,1) CHECK (grade < 10));",
            "peers/north/peer.toml", "api = 'north:1'\nlink = 'north:2'",
            "peers/south/schema.sql", "CREATE TABLE exam (id INTEGER PRIMARY KEY, mark VARCHAR(5) DEFAULT 'none');",
            "peers/south/peer.toml", "api = 'south:1'\n[trust]\nrank = { north = 3 }",
            "mappings/m.map",
                    "mapping m: north.exam(id: i, grade: g), g > 0 -> south.exam(id: i, mark: CAST(g AS TEXT)).");

    @Test
    void itIsWhatDisksOfFormatTenHave() {
        assertThat(with("", "")).isEqualTo(3449180717880665536L);
    }

    @ParameterizedTest
    @CsvSource({"g > 0, g >= 0", "< 10, < 11", "none, no", "VARCHAR(5), TEXT", "north = 3, north = 4"})
    void itChangesWithTheMeaning(String text, String other) {
        assertThat(with(text, other)).isNotEqualTo(with("", ""));
    }

    @Test
    void butNotWithAnAddress() {
        assertThat(with("north:2", "north:3")).isEqualTo(with("", ""));
    }

    private static long with(String text, String other) {
        return Atlas.of(NetworkReader.read(Maps.transformValues(FILES, file -> file.replace(text, other))))
                .numbers
                .fingerprint();
    }
}
