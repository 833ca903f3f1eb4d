package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.host.process.TestNetwork.freePort;
import static org.crosswalk.host.process.TestNetwork.insertStudents;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.crosswalk.host.process.Applied;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands meet each other, or a peer that cannot follow them just then. North feeds south. */
@Timeout(300)
class OverlappingCommandsTest {
    private static final String NARROWER = "north.student(id: s, name: n), s > 1 -> south.student(id: s, name: n)";

    @TempDir
    Path folder;

    private TestNetwork network;
    private Site site;
    private LoopDisk disk;

    @BeforeEach
    void define() throws IOException {
        site = new Site(folder.resolve("network"), Files.createDirectory(folder.resolve("data")));
        network = new TestNetwork(site.net()).campus("north").campus("south").students("north", "south");
    }

    @AfterEach
    void down() throws InterruptedException {
        site.down();
        if (disk != null) {
            disk.unmount();
        }
    }

    @Test
    void laptopsThatAreAddedAtOnceAreAllInForce() throws Exception {
        run(0, "bundle", site.net(), "south", folder.resolve("south"));
        List<String> names = List.of("ada", "bob", "cy", "di");

        try (ExecutorService threads = Executors.newCachedThreadPool()) {
            for (Future<String> done : names.stream()
                    .map(name -> threads.submit(() -> run(0, "laptop", site.net(), "north", name, "--may-delete")))
                    .toList()) {
                done.get();
            }
        }

        assertThat(new Applied(site.net()).sources().read()).isEqualTo(network.read());
        assertThat(network.read().peer("north").trust().general().acceptDeletes())
                .containsAll(names);
    }

    @Test
    void twoPeersSwapTheirLinkPorts() throws Exception {
        String addresses = "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n";
        int[] ports = {freePort(), freePort(), freePort(), freePort()};
        network.peer("north", addresses.formatted(ports[0], ports[2]))
                .peer("south", addresses.formatted(ports[1], ports[3]));
        site.up();
        network.peer("north", addresses.formatted(ports[0], ports[3]))
                .peer("south", addresses.formatted(ports[1], ports[2]));

        assertThat(run(0, "apply", site.net())).contains("Running the new definition: north, south");
    }

    @Test
    void aSecondApplyTriesAFailedMoveAgain() throws Exception {
        site.up();
        int taken = freePort();
        network.peer("south", "api = \"127.0.0.1:%d\"\nlink = \"127.0.0.1:%d\"\n".formatted(freePort(), taken));
        try (ServerSocket _ = new ServerSocket(taken, 1, InetAddress.getLoopbackAddress())) {
            assertThat(run(1, "apply", site.net())).contains("cannot listen");
        }

        assertThat(run(0, "apply", site.net())).contains("Running the new definition: north, south");
    }

    @Test
    void aPeerWithAFullDiskAnswersQueriesAndTakesUpAChangeOnceThereIsRoom() throws Exception {
        disk = LoopDisk.mount(folder.resolve("image"), site.data().resolve("south"));
        site.up();
        assertThat(site.students("south")).isZero();
        site.client("north").commit(insertStudents(1, 2000));
        site.settle();
        disk.fillUpTo(0);
        assertThat(site.students("south")).isEqualTo(2000);

        disk.keepFull();
        network.mapping("north_students_south", NARROWER);
        assertThat(run(1, "apply", site.net(), "--drop-rows")).contains("it goes on trying");
        disk.makeRoom();

        await("south has followed", () -> site.students("south") == 1999);
    }

    @Test
    void aPeerAnswersQueriesWithNotOneBlockLeft() throws Exception {
        disk = LoopDisk.mount(folder.resolve("image"), site.data().resolve("south"));
        site.up();
        assertThat(site.students("south")).isZero();
        site.client("north").commit(insertStudents(1, 2000));
        site.settle();

        disk.keepFull();

        assertThat(site.students("south")).isEqualTo(2000);
        run(1, "sql", site.net(), "south", "SELECT abs(-9223372036854775807 - id) FROM student");
        assertThat(site.students("south")).isEqualTo(2000);
        disk.makeRoom();
        site.client("north").commit(insertStudents(2001, 1));
        await("south goes on", () -> site.students("south") == 2001);
    }

    @Test
    void aSlowDownKeepsTheProcessIdOfAPeerThatIsStartedMeanwhile() throws Exception {
        site.up();
        String south = site.pid("south");
        ProcessHandle north =
                ProcessHandle.of(Long.parseLong(site.pid("north"))).orElseThrow();
        Site.system("bash", "-c", "kill -STOP " + south);
        CompletableFuture<Void> down = CompletableFuture.runAsync(site::down);
        await("north has stopped", () -> north.info().commandLine().isEmpty());

        site.up("north");
        down.get();

        assertThat(run(0, "down", "--data", site.data())).contains("1 stopped");
    }
}
