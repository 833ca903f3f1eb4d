package org.crosswalk.host.definition;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import org.crosswalk.host.process.Applied;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What SQL's types limit is either kept or refused. */
class SizesOfTypesTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"CHAR", "character", "NCHAR", "TIMESTAMP(0)", "timestamp(3) with time zone", "DATETIME(0)"})
    void aSizeThatWouldNotBeKeptIsRefused(String type) throws IOException {
        write(type, "x");
        assertThatThrownBy(() -> new Applied(folder).proposed())
                .isInstanceOf(DefinitionException.class)
                .hasMessageContaining("schema.sql:1");
    }

    @Test
    void alsoInACast() throws IOException {
        write("TEXT", "CAST(x AS CHAR)");
        assertThatThrownBy(() -> new Applied(folder).proposed()).hasMessageContaining("CHAR needs a length");
    }

    @ParameterizedTest
    @ValueSource(strings = {"CHAR(1)", "CHARACTER VARYING", "VARCHAR", "TIMESTAMP(6)", "INT(11)"})
    void othersAreTaken(String type) throws IOException {
        write(type, "x");
        assertThat(new Applied(folder).proposed().read().mappings()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"CHAR, TEXT", "TIMESTAMP(0), TIMESTAMP"})
    void aDefinitionInForceKeepsItAndIsNotChangedByTheAdvice(String type, String advised) throws IOException {
        write(type, "x");
        Applied applied = new Applied(folder);
        applied.update(Sources.of(folder));
        Network inForce = applied.proposed().read();

        write(advised, "x");
        assertThat(applied.proposed().read()).isEqualTo(inForce);
    }

    private void write(String type, String term) throws IOException {
        Applied.writeFiles(
                folder,
                Map.of(
                        "peers/a/peer.toml",
                        "api = \"127.0.0.1:1\"",
                        "peers/a/schema.sql",
                        "CREATE TABLE t (c %s PRIMARY KEY);\nCREATE TABLE u (c %1$s PRIMARY KEY);".formatted(type),
                        "mappings/m.map",
                        "mapping m: a.t(c: x) -> a.u(c: %s).".formatted(term)));
    }
}
