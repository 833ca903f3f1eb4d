package org.crosswalk.host.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.crosswalk.host.process.TestNetwork.await;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.definition.DefinitionChange;
import org.crosswalk.host.definition.Sources;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** North feeds south. A copy of their folder lacks the edition that gave north a table. */
@Timeout(180)
class OutdatedFoldersTest {
    private final Path scratch;
    private final Path folder;
    private final Path old;

    OutdatedFoldersTest(@TempDir Path scratch) throws Exception {
        this.scratch = scratch;
        folder = scratch.resolve("network");
        old = scratch.resolve("old");
        TestNetwork network =
                new TestNetwork(folder).campus("north").campus("south").students("north", "south");
        new Applied(folder).begin(Sources.of(folder));
        new Issuer(folder, network.read()).ensure(List.of("north", "south"));
        copy(folder, old);
        Credentials.of(old, "north").markAsRun();
        start(folder, "north", "north").close();
        addTable(folder, "north");
    }

    @Test
    void anEmptyDiskWaitsUntilItsFolderIsUpToDate() throws Exception {
        try (var _ = start(folder, "south", "south")) {
            try (var _ = start(folder, "north", "north")) {
                north().commit("{\"edits\": [{\"op\": \"insert\", \"table\": \"room\", \"row\": {\"id\": 7}}]}"
                        .getBytes(StandardCharsets.UTF_8));
                await("south keeps it", () -> north().status().onOneDisk() == 0);
            }
            try (var _ = start(old, "north", "empty")) {
                await("south says so", () -> north().status().ahead().equals(List.of("south")));
                assertThat(north().status().state()).isEqualTo("recovering");
            }
            bringUpToDate();
            try (var _ = start(old, "north", "empty")) {
                await("it has the room", this::hasTheRoom);
            }
        }
    }

    @Test
    void theCopyMakesNoEditionUntilItIsUpToDate() throws Exception {
        try (var _ = start(folder, "north", "north")) {
            assertThatThrownBy(() -> addTable(old, "south")).hasMessageContaining("north runs an edition that");
            assertThat(new Applied(old).network().editions()).hasSize(1);

            bringUpToDate();
            addTable(old, "south");

            assertThat(new Applied(old)
                            .record()
                            .editions()
                            .continues(new Applied(folder).record().editions()))
                    .isTrue();
        }
    }

    /** The copy cannot be told from a folder that is up to date, whose change must be made while peers are away. */
    @Test
    void aChangeThatItMakesWhileThoseAreAwayIsNamedAtBothEndsOfTheLink() throws Exception {
        addTable(old, "south");

        try (var _ = start(old, "south", "south");
                var _ = start(folder, "north", "north")) {
            PeerClient south = PeerClient.of(old, new Applied(old).network().peer("south"));
            await("north says so", () -> north().status().ahead().equals(List.of("south")));
            await("south says so", () -> south.status().ahead().equals(List.of("north")));
        }
    }

    private boolean hasTheRoom() {
        try {
            return north().query(List.of("SELECT id FROM room"))
                            .at("/0/rows/0/0")
                            .asInt()
                    == 7;
        } catch (IOException _) {
            return false;
        }
    }

    private void bringUpToDate() throws IOException {
        PrivateFiles.deleteAll(old.resolve("peers"));
        copy(folder.resolve("peers"), old.resolve("peers"));
        apply(old);
    }

    private static void addTable(Path network, String peer) throws IOException {
        Files.writeString(
                network.resolve("peers/" + peer + "/schema.sql"),
                "CREATE TABLE room (id INTEGER PRIMARY KEY);",
                StandardOpenOption.APPEND);
        apply(network);
    }

    private static void apply(Path network) throws IOException {
        Applied applied = new Applied(network);
        Sources sources = Sources.of(network);
        applied.requireSafe(new DefinitionChange(applied.network(), sources.read()));
        applied.replace(applied.digest(), sources, false);
    }

    private RunningPeer start(Path network, String peer, String data) throws Exception {
        return RunningPeer.start(network, new Applied(network).network(), peer, scratch.resolve(data));
    }

    private PeerClient north() throws IOException {
        return PeerClient.of(folder, new Applied(folder).network().peer("north"));
    }

    private static void copy(Path from, Path to) throws IOException {
        try (Stream<Path> paths = Files.walk(from)) {
            for (Path path : paths.toList()) {
                Files.copy(path, to.resolve(from.relativize(path)));
            }
        }
    }
}
