package org.crosswalk.host.definition;

import static org.assertj.core.api.Assertions.catchThrowableOfType;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.model.network.Network;

/** A small valid network, whose files a test replaces or adds to. */
final class Sample {
    static final Path FOLDER = Path.of("src/test/resources/networks/two_campuses");
    static final String SCHEMA = "peers/north/schema.sql";
    static final String TOML = "peers/north/peer.toml";
    static final String MAP = "mappings/exams.map";

    final Map<String, String> files = new TreeMap<>();

    Sample() {
        NetworkFolder folder = new NetworkFolder(FOLDER);
        for (String subfolder : List.of("peers", "mappings")) {
            folder.list(subfolder).forEach(file -> files.put(file, folder.read(file)));
        }
    }

    /** The sample with a third peer, west, that has this schema. */
    static Sample withWest(String schema) {
        return new Sample()
                .with("peers/west/schema.sql", schema)
                .with("peers/west/peer.toml", "api = 'localhost:7003'");
    }

    Sample with(String file, String text) {
        files.put(file, text);
        return this;
    }

    Network read() {
        return NetworkReader.read(files);
    }

    List<String> problems() {
        DefinitionException refusal = catchThrowableOfType(DefinitionException.class, this::read);
        return refusal == null
                ? List.of()
                : refusal.problems().stream().map(Problem::toString).toList();
    }

    void writeTo(Path folder) {
        files.forEach((file, text) -> {
            try {
                Files.createDirectories(folder.resolve(file).getParent());
                Files.writeString(folder.resolve(file), text);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
