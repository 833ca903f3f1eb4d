package org.crosswalk.lab.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.crosswalk.core.store.Store;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.http.Bodies;
import org.crosswalk.host.rocks.RocksStore;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.MemoryStore;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.model.api.Outcome;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.value.Value;
import org.crosswalk.model.value.Values;
import org.jspecify.annotations.Nullable;

/** The network that a script in {@code formats/} has run on an earlier release, with its peers' disks in memory. */
final class OldNetwork {
    private static final ObjectMapper JSON = new ObjectMapper();

    private final Path folder;
    private final Map<String, MemoryStore> disks = new TreeMap<>();

    OldNetwork(String archive, Path folder) throws IOException {
        this.folder = folder;
        try (FileSystem files =
                        FileSystems.newFileSystem(Path.of("../peer/src/test/resources/formats", archive + ".zip"));
                Stream<Path> entries = Files.walk(files.getPath("/"))) {
            for (Path entry : entries.filter(Files::isRegularFile).toList()) {
                Path copy = folder.resolve("." + entry);
                Files.createDirectories(copy.getParent());
                Files.copy(entry, copy);
            }
        }
        for (String peer : definition().peers().keySet()) {
            List<Store.Write> all = new ArrayList<>();
            try (RocksStore store = RocksStore.open(folder.resolve("data/" + peer + "/store"))) {
                store.scan(
                        new byte[] {'A'}, new byte[] {'z' + 1}, (key, value) -> all.add(new Store.Write(key, value)));
            }
            disks.computeIfAbsent(peer, _ -> new MemoryStore()).write(all);
        }
    }

    Network definition() {
        return NetworkReader.read(folder.resolve("network"));
    }

    /** The definition with some text replaced in one of its files. */
    Network definitionWith(String file, String old, String now) throws IOException {
        Path path = folder.resolve("network").resolve(file);
        String before = Files.readString(path);
        assertThat(before).contains(old);
        Files.writeString(path, before.replace(old, now));
        Network changed = definition();
        Files.writeString(path, before);
        return changed;
    }

    Store disk(String peer) {
        return requireNonNull(disks.get(peer));
    }

    /** Every disk is converted, and no peer is started. The laptop is offline. */
    Cluster converted(long seed) throws IOException {
        return converted(seed, new Observer() {});
    }

    Cluster converted(long seed, Observer observer) throws IOException {
        return converted(definition(), seed, observer);
    }

    Cluster converted(Network network, long seed, Observer observer) throws IOException {
        byte[] key = Credentials.of(folder.resolve("network"), "north").networkKey();
        Cluster cluster = new Cluster(network, seed, key, Timing.USUAL, observer);
        cluster.hosts().forEach(host -> host.upgrade(disk(host.name())));
        return cluster;
    }

    /** What the earlier release has answered, such as {@code before/south.exam}. */
    JsonNode noted(String name) throws IOException {
        return JSON.readTree(folder.resolve(name + ".json").toFile());
    }

    /** Its tables {@code before} or {@code after} the later edits, as {@link #rows} gives them. */
    List<String> notedRows(String when) throws IOException {
        List<String> lines = new ArrayList<>();
        for (Peer peer : definition().peers().values()) {
            for (String table : peer.tables().keySet()) {
                String name = peer.name() + "." + table;
                noted(when + "/" + name)
                        .get("rows")
                        .forEach(row -> lines.add(
                                name + Streams.stream(row).map(OldNetwork::text).toList()));
            }
        }
        return lines;
    }

    private static String text(JsonNode value) {
        return value.isObject()
                ? "?"
                : value.isNull() ? "NULL" : value.toString().replace('"', '\'');
    }

    /** Each line has a peer and one edit as the API takes it, and must be committed. */
    static void commit(Cluster cluster, String lines) {
        for (String line : lines.lines().toList()) {
            assertThat(tryToCommit(cluster, null, line)).as(line).isInstanceOf(Outcome.Committed.class);
            cluster.runUntilQuiet();
        }
    }

    static Outcome tryToCommit(Cluster cluster, @Nullable String id, String line) {
        String[] peerAndEdit = line.split(" ", 2);
        byte[] body = ("{\"edits\": [" + peerAndEdit[1].replace('\'', '"') + "]}").getBytes(UTF_8);
        return cluster.commit(
                peerAndEdit[0],
                id,
                Bodies.edits(body, cluster.host(peerAndEdit[0]).tables().peer()));
    }

    /** Every row that these peers' readers see, with all placeholders alike. */
    static List<String> rows(Collection<Host> hosts) {
        List<String> lines = new ArrayList<>();
        for (Host host : hosts) {
            for (String table : host.tables().peer().tables().keySet()) {
                host.tables()
                        .rows(table)
                        .values()
                        .forEach(row -> lines.add(host.name() + "." + table
                                + row.stream()
                                        .map(value -> value instanceof Value.Placeholder ? "?" : Values.text(value))
                                        .toList()));
            }
        }
        return lines;
    }
}
