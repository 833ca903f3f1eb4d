package org.crosswalk.host.process;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.host.process.TestNetwork.insertStudents;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.store.Batch;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.rocks.RocksStore;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** North's data folder is put back from a plain copy. Only south has seen the later state, and east knows no better than the copy. */
@Timeout(180)
class SnapshotsTest {
    @TempDir
    Path folder;

    private final Map<String, RunningPeer> peers = new HashMap<>();
    private Network network;
    private JsonNode answerThatTheCopyHas;
    private JsonNode firstAnswer;

    @BeforeEach
    void goOnFromACopy() throws Exception {
        network = new TestNetwork(folder)
                .campus("north")
                .campus("south")
                .campus("east")
                .students("north", "south")
                .students("north", "east")
                .read();
        start("north", "south", "east");
        answerThatTheCopyHas = client("north").commit(insertStudents(1, 1));
        await("all have it", () -> students("south") == 1 && students("east") == 1);
        stop("north", "east");
        copy(data("north"), data("copy"));
        start("north");
        firstAnswer = client("north").commit(insertStudents(2, 1));
        await("south has it", () -> client("north").status().onOneDisk() == 0);
        stop("north", "south");
    }

    @AfterEach
    void stopAll() throws IOException {
        stop(peers.keySet().toArray(String[]::new));
    }

    @Test
    void theCopyRecoversAlthoughTheNeighbourThatKnowsBetterIsAway() throws Exception {
        putTheCopyBack();
        start("east", "north");

        await(
                "north waits for south",
                () -> client("north").status().waitingFor().equals(List.of("south")));

        start("south");
        await("north is ready", () -> client("north").status().state().equals("ready"));
        assertThat(students("north")).isEqualTo(2);
    }

    @Test
    void itTakesNoRequestBeforeItsNeighboursHaveHadTimeToGreetIt() throws Exception {
        putTheCopyBack();
        start("east");
        long beganNs = System.nanoTime();

        start("north");

        if (Duration.ofNanos(System.nanoTime() - beganNs).toSeconds() < 4) {
            assertThatThrownBy(() -> client("north").commit(insertStudents(2, 1)))
                    .isInstanceOfSatisfying(
                            ApiException.class,
                            error -> assertThat(error.code()).isEqualTo("recovering"));
        }
        start("south");
        await("north has its log back", () -> client("north").answers() && hasTwoStudents());
        assertThat(client("north").commit(insertStudents(2, 1))).isEqualTo(firstAnswer);
    }

    @Test
    void withNoNeighbourItDoesNotCommitALostRequestAgain() throws Exception {
        putTheCopyBack();
        start("north");

        assertThatThrownBy(() -> client("north").commit(insertStudents(2, 1)))
                .isInstanceOfSatisfying(
                        ApiException.class, error -> assertThat(error.code()).isEqualTo("recovering"));
        assertThat(client("north").commit(insertStudents(1, 1))).isEqualTo(answerThatTheCopyHas);
        assertThat(students("north")).isEqualTo(1);
    }

    @Test
    void withNoNeighbourItTakesEditsAndKeepsThem() throws Exception {
        putTheCopyBack();
        start("north");
        client("north").commit(insertStudents(3, 1));

        start("south", "east");

        await("east has all", () -> students("east") == 3);
    }

    @Test
    void theFolderItselfNeedsNoRecoveryWhereverItIsMoved() throws Exception {
        copy(data("north"), data("moved"));
        PrivateFiles.deleteAll(data("north"));
        Files.move(data("moved"), data("north"));

        start("east", "north");
        client("north").commit(insertStudents(3, 1));

        await("east has all", () -> students("east") == 3);
        assertThat(client("north").status().state()).isEqualTo("ready");
    }

    @ParameterizedTest
    @ValueSource(strings = {"peer.key", "network.key"})
    void anEmptyDiskIsNotRecoveredUnderADamagedKey(String name) throws Exception {
        PrivateFiles.deleteAll(data("north"));
        Path key = folder.resolve("secrets/north").resolve(name);
        String digits = Files.readString(key);
        Files.writeString(key, (digits.startsWith("0") ? "1" : "0") + digits.substring(1));

        assertThatThrownBy(() -> start("north")).hasMessageContaining("is damaged");

        Files.writeString(key, digits);
        start("north", "south", "east");
        await("it has recovered", () -> client("north").status().state().equals("ready"));
    }

    @Test
    void theCopyNeverSaysThatItHasFailedWhileItRecovers() throws Exception {
        putTheCopyBack();
        start("north", "east");
        await("it recovers", () -> client("north").status().state().equals("recovering"));

        start("south");
        for (String state = "recovering"; state.equals("recovering"); ) {
            state = client("north").status().state();
            assertThat(state).isIn("recovering", "ready");
        }
    }

    @Test
    void itsEditsAreLaterThanAllThatTheLostFolderHadSeen() throws Exception {
        long ahead;
        try (RocksStore store = RocksStore.open(data("north").resolve("store"))) {
            Batch batch = new Batch(store);
            Meta meta = new Meta(batch);
            ahead = meta.clock += TimeUnit.HOURS.toMicros(1);
            meta.save(batch);
            batch.commit();
            store.sync();
        }
        start("north");
        stop("north");
        putTheCopyBack();

        start("north");

        assertThat(requireNonNull(peers.get("north")).read(Engine::clock)).isGreaterThanOrEqualTo(ahead);
    }

    private boolean hasTwoStudents() throws IOException {
        try {
            return students("north") == 2;
        } catch (ApiException _) {
            return false;
        }
    }

    private void putTheCopyBack() throws IOException {
        PrivateFiles.deleteAll(data("north"));
        Files.move(data("copy"), data("north"));
    }

    private int students(String peer) throws IOException {
        return client(peer)
                .query(List.of("SELECT count(*) FROM student"))
                .at("/0/rows/0/0")
                .asInt();
    }

    private PeerClient client(String peer) throws IOException {
        return PeerClient.of(folder, network.peer(peer));
    }

    private void start(String... names) throws Exception {
        for (String name : names) {
            peers.put(name, RunningPeer.start(folder, network, name, data(name)));
        }
    }

    private void stop(String... names) throws IOException {
        for (String name : names) {
            peers.remove(name).close();
        }
    }

    private Path data(String name) {
        return folder.resolve("data").resolve(name);
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }
}
