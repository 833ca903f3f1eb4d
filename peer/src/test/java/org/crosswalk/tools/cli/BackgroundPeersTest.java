package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.host.process.TestNetwork.insertStudents;
import static org.crosswalk.tools.cli.Site.run;
import static org.crosswalk.tools.cli.Site.system;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The operator's commands, on real peer processes. */
@Timeout(300)
class BackgroundPeersTest {
    private TestNetwork network;
    private Path net;
    private Path data;
    private Site site;

    @BeforeEach
    void define(@TempDir Path folder) throws IOException {
        net = folder.resolve("a network");
        data = folder.resolve("its data");
        site = new Site(net, data);
        network = new TestNetwork(net).campus("north").campus("south").students("north", "south");
    }

    @AfterEach
    void down() {
        run(0, "down", "--data", data);
    }

    @Test
    void upStartsOnlyWhatIsNotRunningAndWaitNamesAFrozenPeer() throws Exception {
        assertThat(run(0, "up", net, "--data", data, "--only", "north")).contains("1 started");
        site.client("north").commit(insertStudents(1, 3));
        assertThat(run(0, "wait", net, "--timeout", 100)).contains("Not answering: south");
        assertThat(run(1, "status", net)).containsPattern("north +ready +0/1").containsPattern("south +no answer");

        system("kill", "-KILL", site.pid("north"));
        await("north is gone", () -> !site.client("north").answers());
        assertThat(run(0, "up", net, "--data", data)).contains("2 started");
        assertThat(run(0, "up", net, "--data", data)).contains("0 started, 2 already running");
        assertThat(run(0, "wait", net, "--timeout", 100)).contains("2 of 2");
        assertThat(site.students("south")).isEqualTo(3);
        assertThat(run(0, "held", net, "south")).contains("holds nothing");

        system("kill", "-STOP", site.pid("south"));
        assertThat(run(0, "wait", net, "--timeout", 100)).contains("Not answering: south");
        assertThat(run(0, "down", "--data", data)).contains("2 stopped");
        assertThat(data.resolve("south.pid")).doesNotExist();
        assertThat(Files.getPosixFilePermissions(data.resolve("south.log")))
                .isEqualTo(PosixFilePermissions.fromString("rw-------"));
    }

    @Test
    void upSaysWhyAPeerDidNotStartAndDownSparesAStranger() throws Exception {
        int port = network.read().peer("south").api().port();
        try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            assertThat(run(1, "up", net, "--data", data, "--only", "south"))
                    .contains("south did not start: cannot listen on 127.0.0.1:" + port);
        }
        assertThat(run(1, "up", net, "--data", data, "--only", "east"))
                .isEqualTo("crosswalk: the network has no peer east\n");
        Process stranger = new ProcessBuilder("sleep", "100").start();
        try {
            Files.writeString(data.resolve("south.pid"), stranger.pid() + "\n");
            assertThat(run(0, "down", "--data", data)).contains("0 stopped");
            assertThat(stranger.isAlive()).isTrue();
        } finally {
            stranger.destroy();
        }
    }

    @Test
    void aPeerRestoredFromABackupShowsWhatItHadThen() throws Exception {
        restoreNorthWithTwoOfFourStudents();
        run(0, "up", net, "--data", data, "--only", "north");
        assertThat(site.students("north")).isEqualTo(2);
    }

    @Test
    void aPeerRestoredFromABackupGetsTheRestFromItsNeighbour() throws Exception {
        restoreNorthWithTwoOfFourStudents();
        run(0, "up", net, "--data", data);
        run(0, "wait", net, "--timeout", 100);
        assertThat(site.students("north")).isEqualTo(4);
    }

    @Test
    void dataStartsOnlyWithTheKeysThatWroteIt() throws Exception {
        restoreNorthWithTwoOfFourStudents();
        Path secrets = net.resolve("secrets");
        Path mislaid = Files.move(secrets, net.resolveSibling("mislaid"));
        assertThat(run(1, "up", net, "--data", data)).contains("is missing. Put back the secrets/");
        assertThat(secrets).doesNotExist();

        run(0, "bundle", net, "north", net.resolveSibling("bundle"));
        assertThat(run(1, "up", net, "--data", data, "--only", "north,south"))
                .contains("north has others", "south has others", "2 failed");

        PrivateFiles.deleteAll(secrets);
        Files.move(mislaid, secrets);
        site.up();
        site.settle();
        assertThat(site.students("north")).isEqualTo(4);
    }

    @Test
    void aPeerStartsThoughNoCodeMayRunFromTheTemporaryFolder(@TempDir Path temporary) throws Exception {
        assumeTrue(
                Site.succeeds("mount", "-t", "tmpfs", "-o", "noexec", "tmpfs", temporary),
                "mounting a file system needs root on Linux");
        try {
            runNorthAndKillIt(temporary);
        } finally {
            system("umount", temporary);
        }
    }

    @Test
    void aKilledPeerLeavesNothingInTheTemporaryFolder(@TempDir Path temporary) throws Exception {
        runNorthAndKillIt(temporary);

        assertThat(temporary).isEmptyDirectory();
    }

    private void runNorthAndKillIt(Path temporary) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                ProcessHandle.current().info().command().orElseThrow(),
                "-Djava.io.tmpdir=" + temporary,
                "-cp",
                System.getProperty("java.class.path")));
        command.addAll(List.of(Main.class.getName(), "peer", net.toString(), "north", "--data", data.toString()));
        new Issuer(net, network.read()).ensure(List.of("north"));
        Process north = new ProcessBuilder(command).start();
        try {
            await(
                    "north answers or ends",
                    () -> !north.isAlive() || site.client("north").answers());
            assertThat(north.isAlive()).isTrue();
            site.client("north").commit(insertStudents(1, 100));
        } finally {
            north.destroyForcibly().waitFor();
        }
    }

    private void restoreNorthWithTwoOfFourStudents() throws Exception {
        Path backup = net.resolveSibling("north.zip");
        run(0, "up", net, "--data", data);
        site.client("north").commit(insertStudents(1, 2));
        run(0, "backup", net, "north", backup);
        site.client("north").commit(insertStudents(3, 2));
        run(0, "wait", net, "--timeout", 100);
        assertThat(run(1, "restore", backup, "--data", data.resolve("north"))).contains("in use");
        run(0, "down", "--data", data);

        PrivateFiles.deleteAll(data.resolve("north"));
        run(0, "restore", backup, "--data", data.resolve("north"));
    }

    @Test
    void aPeerWhoseWritesFailStillAnswersQueriesAndRecoversByItself() throws Exception {
        assumeTrue(Files.exists(Path.of("/usr/bin/prlimit")), "limiting a running process's files needs Linux");
        run(0, "up", net, "--data", data, "--only", "north");
        PeerClient north = site.client("north");
        north.commit(insertStudents(1, 2));
        assertThat(site.students("north")).isEqualTo(2);

        system("prlimit", "--pid", site.pid("north"), "--fsize=1:");
        assertThatThrownBy(() -> north.commit(insertStudents(3, 2)))
                .isInstanceOfSatisfying(
                        ApiException.class, error -> assertThat(error.status()).isEqualTo(503));
        assertThat(north.status().state()).isEqualTo("failed");
        assertThat(site.students("north")).isEqualTo(2);

        system("prlimit", "--pid", site.pid("north"), "--fsize=unlimited:");
        await("north is ready", () -> north.status().state().equals("ready"));
        north.commit(insertStudents(3, 2));
        assertThat(site.students("north")).isEqualTo(4);
    }
}
