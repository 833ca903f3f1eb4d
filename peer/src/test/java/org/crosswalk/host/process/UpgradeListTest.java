package org.crosswalk.host.process;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.core.storage.Format;
import org.crosswalk.core.store.Batch;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.rocks.RocksStore;
import org.crosswalk.model.network.Edition;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.value.Tau;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A new default stands in for a new meaning here: it too makes other rows of the same events, with no step. */
@Timeout(120)
class UpgradeListTest {
    @Test
    void itHasTheRowsThatAPeerReadsOtherwiseByItself(@TempDir Path net, @TempDir Path data) throws Exception {
        TestNetwork folder =
                new TestNetwork(net).campus("north").mapping("seats", "north.exam(id: i) -> north.seat(id: i)");
        Path schema = net.resolve("peers/north/schema.sql");
        Files.writeString(
                schema,
                "CREATE TABLE exam (id INTEGER PRIMARY KEY); CREATE TABLE seat (id INTEGER PRIMARY KEY, room TEXT DEFAULT 'A1');");
        Network before = folder.read();
        try (var _ = RunningPeer.start(net, before, "north", data)) {
            PeerClient client = PeerClient.of(net, before.peer("north"));
            client.commit(
                    "{\"edits\": [{\"op\": \"insert\", \"table\": \"exam\", \"row\": {\"id\": 7}}]}".getBytes(UTF_8));
            assertThat(client.query(List.of("SELECT room FROM seat")).toString())
                    .contains("A1");
        }
        try (RocksStore store = RocksStore.open(data.resolve("store"))) {
            Batch batch = new Batch(store);
            batch.setCounter(Format.MEANING_OF_STORE, Format.LAST_CHANGE_OF_MEANING - 1);
            batch.commit();
            store.sync();
        }
        Files.writeString(schema, Files.readString(schema).replace("A1", "B2"));
        Network after = folder.read().after(before, Edition.stampAfter(Tau.clockAt(0)), false);

        RunningPeer.start(net, after, "north", data).close();
        RunningPeer.start(net, after, "north", data).close();

        assertThat(Files.readAllLines(data.resolve("changed-by-upgrade.csv")))
                .hasSize(2)
                .endsWith("seat,changed,\"seat(id = 7, room = 'A1')\",\"seat(id = 7, room = 'B2')\"");
    }
}
