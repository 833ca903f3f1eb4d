package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A change begins a recovery anew, and a retired peer would not send its rows a second time. */
@Timeout(300)
class RetirementTest {
    @Test
    void itWaitsForARecoveryThatHasThosePeersRows(@TempDir Path folder) throws Exception {
        Site site = new Site(folder.resolve("network"), folder.resolve("data"));
        new TestNetwork(site.net())
                .campus("north")
                .campus("south")
                .laptop("ada")
                .students("north", "south")
                .students("ada", "north");
        try {
            site.up();
            site.client("ada").commit(TestNetwork.insertStudents(1, 2));
            site.settle();
            site.kill("south");
            site.kill("north");
            PrivateFiles.deleteAll(site.data().resolve("north"));
            site.up("north");
            TestNetwork.await(
                    "ada has sent all",
                    () -> site.client("north").status().waitingFor().equals(List.of("south")));
            PrivateFiles.deleteAll(site.net().resolve("peers/ada"));
            Files.delete(site.net().resolve("mappings/ada_students_north.map"));

            assertThat(run(1, "apply", site.net(), "--keep-rows")).contains("north is recovering");

            // It starts the peer, and says that the folder has edits which need an option.
            run(1, "up", site.net(), "--data", site.data(), "--only", "south");
            TestNetwork.await(
                    "north is ready",
                    () -> site.client("north").status().state().equals("ready"));
            run(0, "apply", site.net(), "--keep-rows");
            assertThat(site.students("north")).isEqualTo(2);
        } finally {
            site.down();
        }
    }

    @Test
    void itWaitsForTheEditsThatTheRetiredPeerHasYetToSend(@TempDir Path folder) throws Exception {
        Site site = new Site(folder.resolve("network"), folder.resolve("data"));
        new TestNetwork(site.net()).campus("north").laptop("ada").students("ada", "north");
        try {
            site.up();
            PeerClient ada = site.client("ada");
            site.kill("north");
            ada.commit(TestNetwork.insertStudents(1, 2));
            PrivateFiles.deleteAll(site.net().resolve("peers/ada"));
            Files.delete(site.net().resolve("mappings/ada_students_north.map"));

            assertThat(run(1, "apply", site.net(), "--keep-rows")).contains("ada has edits that north has not got");

            run(1, "up", site.net(), "--data", site.data(), "--only", "north");
            TestNetwork.await(
                    "ada has sent all", () -> ada.status().links().getFirst().backlog() == 0);
            run(0, "apply", site.net(), "--keep-rows");
            assertThat(site.students("north")).isEqualTo(2);
        } finally {
            site.down();
        }
    }

    @Test
    void itsPreviewCountsTheRowsThatWereKeptOfThatPeer(@TempDir Path folder) throws Exception {
        Site site = new Site(folder.resolve("network"), folder.resolve("data"));
        new TestNetwork(site.net()).campus("north").campus("south").students("north", "south");
        try {
            site.up();
            site.client("north").commit(TestNetwork.insertStudents(1, 2));
            site.settle();
            Files.delete(site.net().resolve("mappings/north_students_south.map"));
            run(0, "apply", site.net(), "--keep-rows");
            PrivateFiles.deleteAll(site.net().resolve("peers/north"));

            assertThat(run(0, "apply", site.net(), "--drop-rows")).contains("Rows that would go: 2 in south.student");

            site.settle();
            assertThat(site.students("south")).isZero();
        } finally {
            site.down();
        }
    }
}
