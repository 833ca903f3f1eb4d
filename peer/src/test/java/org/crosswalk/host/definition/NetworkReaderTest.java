package org.crosswalk.host.definition;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class NetworkReaderTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"\r\n", "\r", " \t\n\n"})
    void aFileMeansTheSameHoweverItIsSaved(String lineEnd) {
        Sample sample = new Sample();
        sample.files.replaceAll((_, text) -> "\uFEFF" + text.replace("\n", lineEnd));
        sample.with("mappings/._exams.map", "\0")
                .with("mappings/exams.map~", "old")
                .with("peers/README.md", "Peers");
        sample.writeTo(folder);

        assertThat(NetworkReader.read(folder)).isEqualTo(NetworkReader.read(Sample.FOLDER));
    }

    @Test
    void mappingsThatWereSavedAsTextAreNotPassedOver() {
        new Sample().with("mappings/more.map.txt", "").writeTo(folder);
        assertThatThrownBy(() -> NetworkReader.read(folder)).hasMessageContaining("mappings/more.map.txt:1: an editor");
    }

    @Test
    void reportsEveryProblemButNoneThatFollowsFromAnother() {
        Sample sample = Sample.withWest(
                        "CREATE TABLE broken (id INT PRIMARY KEY,);\nCREATE TABLE sound (id INT PRIMARY KEY);")
                .with(Sample.TOML, "")
                .with("peers/East/schema.sql", "")
                .with(Sample.MAP, """
                        mapping a: west.broken(id: x) -> west.sound(id: x)
                        mapping b: west.broken(id: x),
                                   west.sound(key: x)
                          -> west.absent(id: x).
                        """);

        assertThat(sample.problems())
                .map(problem -> problem.replaceAll("[;].*", ""))
                .containsExactly(
                        "mappings/exams.map:1: syntax error: unexpected end of the statement after ')'",
                        "mappings/exams.map:3: unknown column key in west.sound",
                        "mappings/exams.map:4: unknown table absent at peer west",
                        "peers/East:1: a peer's name must match [a-z][a-z0-9_]* and have at most 128 characters",
                        "peers/East/peer.toml:1: the file is missing",
                        "peers/East/schema.sql:1: the schema has no CREATE TABLE statement with a PRIMARY KEY",
                        "peers/north/peer.toml:1: the key api is missing",
                        "peers/west/schema.sql:1: syntax error: unexpected ')' after ','");
    }

    @Test
    void namesWhatIsWrongWithAFolder() throws IOException {
        assertThatThrownBy(() -> NetworkReader.read(folder.resolve("absent"))).hasMessageContaining("no such folder");
        assertThatThrownBy(() -> NetworkReader.read(folder)).hasMessageContaining("there are no peers");

        Sample sample = new Sample();
        sample.writeTo(folder);
        Files.writeString(folder.resolve(Sample.SCHEMA), sample.files.get(Sample.SCHEMA), ISO_8859_1);
        assertThatThrownBy(() -> NetworkReader.read(folder))
                .hasMessage("peers/north/schema.sql:1: the file is not UTF-8 text; save it with that encoding");
    }

    @Test
    void peersWithOneSchemaShareItsTables() {
        Network network = Sample.withWest(new Sample().files.get(Sample.SCHEMA)).read();

        assertThat(network.peer("west").tables()).isSameAs(network.peer("north").tables());
    }
}
