package org.crosswalk.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.cli.Site.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.crosswalk.completion.Limits;
import org.crosswalk.credentials.Credentials;
import org.crosswalk.credentials.PrivateFiles;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.driver.ThreadCoroutine;
import org.crosswalk.engine.Engine;
import org.crosswalk.engine.Identity;
import org.crosswalk.network.Network;
import org.crosswalk.process.NativeLibraries;
import org.crosswalk.rocks.RocksStore;
import org.crosswalk.store.Space;
import org.crosswalk.store.Store;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The second core shows what the first showed, on data that commit 8910e27 wrote. {@code formats/make-edits.sh} tells what was
 * entered, and has noted that release's own tables.
 */
@Timeout(300)
class UpgradeTest {
    private static final List<String> PEERS = List.of("west", "laptop", "south", "north");

    @TempDir
    Path folder;

    private Site site;
    private Network network;

    @BeforeEach
    void unpack() throws IOException {
        site = EarlierRelease.unpack("8910e27-edits.zip", folder);
        network = NetworkReader.read(site.net());
    }

    @AfterEach
    void down() {
        site.down();
    }

    @Test
    void peersAreUpgradedOneAtATimeAndEditsGoOnWhileTheLaptopIsAway() throws Exception {
        List<String> upgraded = new ArrayList<>();
        for (String peer : PEERS) {
            upgraded.add(peer);
            site.up(peer);
            site.settle();
            assertAsNoted("before", upgraded);
        }
        goOn();
    }

    @Test
    void aBackupShowsItsRowsAloneAndGetsItsLaterEditsFromTheNeighbours() throws Exception {
        PrivateFiles.deleteAll(site.data().resolve("south"));
        run(0, "restore", folder.resolve("south.zip"), "--data", site.data().resolve("south"));
        site.up("south");
        assertThat(site.rows("south", "SELECT student FROM exam WHERE course = 501 ORDER BY 1"))
                .isEqualTo("[[1],[2],[4],[5]]");
        site.up();
        site.settle();
        assertThat(site.rows("south", "SELECT student FROM exam WHERE course = 501 ORDER BY 1"))
                .isEqualTo("[[1],[2],[4]]");
        // A recovery inherits nothing, so from south on the laptop's exam is missing until the laptop is back.
        assertAsNoted("before", List.of("north", "laptop"));
        goOn();
    }

    @Test
    void aDiskThatIsLostAfterTheUpgradeComesBack() throws Exception {
        site.up();
        goOn();
        for (String peer : List.of("north", "south")) {
            site.kill(peer);
            PrivateFiles.deleteAll(site.data().resolve(peer));
            site.up();
            site.settle();
            assertAsNoted("after", PEERS);
        }
    }

    @Test
    void aKillAfterAnyWriteOnlyMakesTheNextStartDoItAgain() throws Exception {
        for (String peer : PEERS) {
            NavigableMap<byte[], byte[]> old = contents(peer);
            Disk spared = new Disk(old);
            List<Object> expected = state(peer, spared);
            assertThat(spared.writes).isGreaterThan(10);
            for (int room = 0; room < spared.writes; room++) {
                Disk disk = new Disk(old);
                disk.room = room;
                try {
                    state(peer, disk);
                } catch (Disk.Killed _) {
                    disk.room = Integer.MAX_VALUE;
                }
                assertThat(state(peer, disk))
                        .as("%s after %d writes", peer, room)
                        .isEqualTo(expected);
                assertThat(disk.contents.keySet())
                        .noneMatch(key -> key[0] == Space.UPGRADE.key().toBytes()[0]);
            }
        }
    }

    @Test
    void whatCannotBeReadIsRefusedAndLeftAsItWas() throws Exception {
        Map.Entry<byte[], byte[]> page = contents("south").lowerEntry(new byte[] {'l' + 1});
        try (RocksStore store = RocksStore.open(site.data().resolve("south/store"))) {
            store.write(List.of(new Store.Write(page.getKey(), Arrays.copyOf(page.getValue(), 20))));
            store.sync();
        }
        assertRefused("south", "cannot be read as format 4", "Nothing was changed");

        Path schema = site.net().resolve("peers/north/schema.sql");
        Files.writeString(schema, Files.readString(schema).replace("name    TEXT", "name VARCHAR(9)"));
        assertRefused("north", "cannot be removed, renamed, moved or given another type");
    }

    private void assertRefused(String peer, String... words) throws IOException {
        NavigableMap<byte[], byte[]> before = contents(peer);
        assertThat(run(1, "up", site.net(), "--data", site.data(), "--only", peer))
                .contains(words);
        assertThat(site.data().resolve(peer).resolve("crosswalk-data"))
                .content()
                .contains("format=4");
        assertThat(contents(peer).values()).containsExactlyElementsOf(before.values());
    }

    /** Does what the earlier release did next. */
    private void goOn() throws IOException {
        for (String line : Files.readAllLines(folder.resolve("later.sql"))) {
            String[] peerAndStatement = line.split(" ", 2);
            run(0, "sql", site.net(), peerAndStatement[0], peerAndStatement[1]);
            site.settle();
        }
        run(0, "undo", site.net(), noted("undoable.json").path("transaction").asText());
        run(0, "online", site.net(), "laptop");
        site.settle();
        assertAsNoted("after", PEERS);
    }

    private void assertAsNoted(String when, List<String> peers) throws IOException {
        for (String peer : peers) {
            for (String table : network.peer(peer).tables().keySet()) {
                assertThat(site.client(peer)
                                .query(List.of("SELECT * FROM " + table))
                                .at("/0/rows"))
                        .as("%s.%s, with %s running", peer, table, peers)
                        .containsExactlyInAnyOrderElementsOf(rows("%s/%s.%s.json".formatted(when, peer, table)));
            }
            // What was entered later has other stamps here.
            String field = when.equals("before") ? "transaction" : "reason";
            assertThat(site.client(peer).held(null, 100).findValuesAsText(field))
                    .as("the holds of %s, with %s running", peer, peers)
                    .isEqualTo(noted(when + "/" + peer + ".json").findValuesAsText(field));
        }
    }

    /** One row differs by design: the first core let a deleted topic come back when its first thesis went, though others stayed. */
    private JsonNode rows(String file) throws IOException {
        return noted(file.equals("after/south.topic.json") ? "before/south.topic.json" : file)
                .path("rows");
    }

    private JsonNode noted(String file) throws IOException {
        return new ObjectMapper().readTree(folder.resolve(file).toFile());
    }

    /** Opens an engine, and returns its log, holds and rows, and what it has to send. */
    private List<Object> state(String peer, Store store) throws IOException {
        Credentials credentials = Credentials.of(site.net(), peer);
        Identity identity = new Identity(peer, credentials.networkKey(), credentials.peerKey(), true, 1);
        Engine engine = new Engine(network, identity, store, Limits.USUAL, ThreadCoroutine::new);
        List<Object> state = new ArrayList<>(List.of(
                engine.log(0, 1000), engine.held(null, 1000), engine.status().links()));
        network.peer(peer).tables().values().forEach(table -> state.add(engine.rows(table, null, 1000)));
        return state;
    }

    private NavigableMap<byte[], byte[]> contents(String peer) throws IOException {
        NativeLibraries.load();
        NavigableMap<byte[], byte[]> contents = new TreeMap<>(Arrays::compareUnsigned);
        try (RocksStore store = RocksStore.open(site.data().resolve(peer).resolve("store"))) {
            store.scan(new byte[] {'A'}, new byte[] {'z' + 1}, (key, value) -> contents.put(key, value) == null);
        }
        return contents;
    }

    /** A power cut keeps a prefix of the writes, so it is like a kill a little earlier. */
    private static final class Disk implements Store {
        static final class Killed extends RuntimeException {
            private static final long serialVersionUID = 1;
        }

        final NavigableMap<byte[], byte[]> contents;
        int writes;
        int room = Integer.MAX_VALUE;

        Disk(NavigableMap<byte[], byte[]> contents) {
            this.contents = new TreeMap<>(contents);
        }

        @Override
        public byte @Nullable [] get(byte[] key) {
            return contents.get(key);
        }

        @Override
        public void scan(byte[] from, byte[] to, Visitor visitor) {
            Map.Entry<byte[], byte[]> next = contents.ceilingEntry(from);
            while (next != null
                    && Arrays.compareUnsigned(next.getKey(), to) < 0
                    && visitor.visit(next.getKey(), next.getValue())) {
                next = contents.higherEntry(next.getKey());
            }
        }

        @Override
        public void write(List<Write> batch) {
            if (writes++ >= room) {
                throw new Killed();
            }
            batch.forEach(write -> contents.compute(write.key(), (_, _) -> write.value()));
        }

        @Override
        public void sync() {}
    }
}
