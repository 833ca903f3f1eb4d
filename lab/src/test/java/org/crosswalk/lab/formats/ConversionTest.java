package org.crosswalk.lab.formats;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.credentials.Credentials;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.http.Bodies;
import org.crosswalk.json.ValueJson;
import org.crosswalk.lab.sim.Cluster;
import org.crosswalk.lab.sim.Host;
import org.crosswalk.lab.sim.Observer;
import org.crosswalk.lab.sim.Timing;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.rocks.RocksStore;
import org.crosswalk.value.Value;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The data folders that earlier releases wrote, converted for the third core, and then edited further. */
@Tag("third")
class ConversionTest {
    private static final ObjectMapper JSON = new ObjectMapper();

    /** All archives come from one script. The earlier releases showed some of its rows wrongly, so this one's tables count. */
    private static final String LATEST = "6bd11ff6";

    /** The archives' later.sql. */
    private static final String LATER = """
            laptop {"op": "update", "table": "grade", "key": {"student": 3, "course": "LAW1"}, "set": {"grade": 3}}
            laptop {"op": "delete", "table": "grade", "key": {"student": 1, "course": "LAW1"}}
            south {"op": "delete", "table": "exam", "key": {"student": 1, "course": 502}}
            south {"op": "update", "table": "thesis", "key": {"id": 3}, "set": {"examiner": 43}}
            north {"op": "delete", "table": "thesis", "key": {"id": 11}}
            north {"op": "insert", "table": "exam", "row": {"student": 4, "course": "ART1", "grade": 6}}
            """;

    @TempDir
    private Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"8910e27", "d496f29", "fc44f179", LATEST})
    void editsGoOnAndRowsPlaceholdersAndHoldsStay(String release) throws IOException {
        Path written = unpack(release, "written");
        Path network = written.resolve("network");
        byte[] key = Credentials.of(network, "north").networkKey();
        Cluster cluster = new Cluster(NetworkReader.read(network), 0, key, Timing.USUAL, new Observer() {});
        for (Host host : cluster.hosts()) {
            try (RocksStore old = RocksStore.open(written.resolve("data/" + host.name() + "/store"))) {
                host.upgrade(old);
            }
            host.start();
            host.setOffline(false);
        }
        cluster.runUntilQuiet();
        for (String line : LATER.lines().toList()) {
            String[] peerAndEdit = line.split(" ", 2);
            commit(cluster, peerAndEdit[0], peerAndEdit[1]);
        }
        JsonNode undoable = JSON.readTree(written.resolve("undoable.json").toFile());
        commit(cluster, "south", "{\"op\": \"undo\", \"transaction\": " + undoable.get("transaction") + "}");

        Path latest = unpack(LATEST, "latest");
        for (Host host : cluster.hosts()) {
            for (String table : host.tables().peer().tables().keySet()) {
                String name = host.name() + "." + table;
                List<JsonNode> rows = rows(host, table);
                assertThat(nameless(rows))
                        .as(name)
                        .containsExactlyInAnyOrderElementsOf(
                                nameless(recorded(latest, name).get("rows")));
                assertThat(JSON.createArrayNode().addAll(rows).findValuesAsText("placeholder"))
                        .as(name)
                        .containsAll(recorded(written, name).findValuesAsText("placeholder"));
            }
            assertThat(host.engine().held(null, 100).stream().map(Hold::transaction))
                    .hasSameSizeAs(recorded(latest, host.name()).findValuesAsText("transaction"))
                    .isSubsetOf(recorded(written, host.name()).findValuesAsText("transaction"));
        }
    }

    private static List<String> nameless(Iterable<JsonNode> rows) {
        return Streams.stream(rows)
                .map(row -> row.toString().replaceAll("\\p{XDigit}{32}", ""))
                .toList();
    }

    private static void commit(Cluster cluster, String peer, String edit) {
        byte[] body = ("{\"edits\": [" + edit + "]}").getBytes(UTF_8);
        Outcome outcome = cluster.commit(
                peer, null, Bodies.edits(body, cluster.host(peer).tables().peer()));
        assertThat(outcome).as(edit).isInstanceOf(Outcome.Committed.class);
        cluster.runUntilQuiet();
    }

    private static JsonNode recorded(Path archive, String name) throws IOException {
        return JSON.readTree(archive.resolve("after/" + name + ".json").toFile());
    }

    private static List<JsonNode> rows(Host host, String table) throws IOException {
        List<JsonNode> rows = new ArrayList<>();
        for (List<Value> row : host.tables().rows(table).values()) {
            StringWriter text = new StringWriter();
            try (JsonGenerator out = JSON.createGenerator(text)) {
                out.writeStartArray();
                for (Value value : row) {
                    ValueJson.write(out, value);
                }
                out.writeEndArray();
            }
            rows.add(JSON.readTree(text.toString()));
        }
        return rows;
    }

    private Path unpack(String release, String as) throws IOException {
        Path zip = Path.of("../peer/src/test/resources/formats", release + "-edits.zip");
        try (FileSystem files = FileSystems.newFileSystem(zip);
                Stream<Path> entries = Files.walk(files.getPath("/"))) {
            for (Path entry : entries.filter(Files::isRegularFile).toList()) {
                Path copy = folder.resolve(as + entry);
                Files.createDirectories(copy.getParent());
                Files.copy(entry, copy);
            }
        }
        return folder.resolve(as);
    }
}
