package org.crosswalk.lab.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.store.Store;
import org.crosswalk.host.link.Wire;
import org.crosswalk.host.process.NativeLibraries;
import org.crosswalk.host.rocks.DataFolder;
import org.crosswalk.host.rocks.RocksStore;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.model.api.Step;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Pins every byte that a {@link Specimen} stores and sends to the version that it is written under. Each version has a file
 * of digests in {@code formats/}. docs/development/testing.md says what to do when this fails.
 */
class FormatsTest implements Observer {
    private final Specimen specimen = new Specimen(this);

    /** By what they are, all the different records that were ever seen, in hexadecimal. */
    private final SortedMap<String, SortedSet<String>> stored = new TreeMap<>();

    private final SortedMap<String, SortedSet<String>> sent = new TreeMap<>();

    @Override
    public void turned(String peer, Engine engine, List<Step> steps) {
        specimen.cluster.host(peer).disk().forEach((key, value) -> note(stored, "space " + (char) key[0], key, value));
    }

    @Override
    public void sent(String from, String to, byte[] frame) {
        note(sent, "frames from " + from, to.getBytes(UTF_8), frame);
    }

    @Test
    void whatIsStoredIsAsItsFormatHasIt(@TempDir Path folder) throws IOException {
        specimen.play();
        noteOwnFiles(folder);
        assertAsRecorded(stored, "stored-" + DataFolder.FORMAT + ".txt");
    }

    @Test
    void whatIsSentIsAsItsVersionHasIt() throws IOException {
        specimen.play();
        assertAsRecorded(sent, "sent-" + Wire.VERSION + ".txt");
    }

    /** Those of a data folder that are not RocksDB's. The log of batches has random markers, and its own test pins it. */
    private void noteOwnFiles(Path folder) throws IOException {
        NativeLibraries.load();
        try (DataFolder data = DataFolder.open(folder, "north");
                RocksStore store = RocksStore.open(data.store())) {
            store.write(
                    List.of(new Store.Write(new byte[] {1}, new byte[] {2, 3}), new Store.Write(new byte[] {4}, null)));
            store.sync();
            try (Stream<Path> files = Files.walk(folder)) {
                for (Path file : files.filter(Files::isRegularFile).toList()) {
                    if (file.getFileName().toString().matches("(?!batches-)[a-z].*")) {
                        note(stored, "file " + folder.relativize(file), new byte[0], Files.readAllBytes(file));
                    }
                }
            }
        }
    }

    private static void note(SortedMap<String, SortedSet<String>> seen, String kind, byte[] key, byte[] value) {
        seen.computeIfAbsent(kind, _ -> new TreeSet<>())
                .add(HexFormat.of().formatHex(key) + "=" + HexFormat.of().formatHex(value));
    }

    private static void assertAsRecorded(SortedMap<String, SortedSet<String>> seen, String name) throws IOException {
        StringBuilder digests = new StringBuilder();
        for (Map.Entry<String, SortedSet<String>> kind : seen.entrySet()) {
            Hasher digest = Hashing.sha256().newHasher();
            kind.getValue().forEach(record -> digest.putString(record + "\n", UTF_8));
            digests.append(
                    "%s: %d, %.16s\n".formatted(kind.getKey(), kind.getValue().size(), digest.hash()));
        }
        Path today = Files.writeString(Path.of("target", name), digests);
        Path recorded = Path.of("src/test/resources/formats", name);
        if (Boolean.getBoolean("formats.pin")) {
            Files.writeString(recorded, digests);
        }
        assertThat(recorded)
                .as(
                        "the bytes have changed, so their version must (docs/development/testing.md); today's digests are in %s",
                        today)
                .hasContent(digests.toString());
    }
}
