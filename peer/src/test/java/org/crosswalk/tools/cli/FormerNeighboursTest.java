package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.host.process.TestNetwork.insertStudents;
import static org.crosswalk.tools.cli.Site.run;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A laptop's log is kept by north, and the laptop is moved to south for good. */
@Timeout(300)
class FormerNeighboursTest {
    private Site site;

    @BeforeEach
    void move(@TempDir Path folder) throws Exception {
        site = new Site(folder.resolve("network"), folder.resolve("data"));
        TestNetwork network = new TestNetwork(site.net())
                .campus("north")
                .campus("south")
                .laptop("ada")
                .students("ada", "north");
        site.up();
        site.client("ada").commit(insertStudents(1, 2));
        site.client("ada").commit(insertStudents(3, 1));
        await("north keeps them", () -> site.client("ada").status().onOneDisk() == 0);
        site.kill("ada");
        Files.delete(site.net().resolve("mappings/ada_students_north.map"));
        network.students("ada", "south");
        run(0, "apply", site.net(), "--drop-rows");
        site.kill("north");
    }

    @AfterEach
    void down() {
        site.down();
    }

    @Test
    void aRecoveryWaitsForTheOnlyKeeper() throws Exception {
        loseDiskAndStart();
        await(
                "ada needs north alone",
                () -> site.client("ada").status().waitingFor().equals(List.of("north")));

        site.up("north");
        await("south has them", () -> site.students("south") == 3);
        await("south keeps them", () -> site.client("ada").status().onOneDisk() == 0);
        assertThat(site.students("north")).isZero();
    }

    @Test
    void itDoesNotOnceTheLogIsKeptByAnother() throws Exception {
        site.up("ada");
        await("north is released", () -> Files.exists(site.net().resolve("secrets/ada/.released")));
        site.kill("ada");

        loseDiskAndStart();

        await("ada is ready", () -> site.client("ada").status().state().equals("ready"));
        assertThat(site.students("ada")).isEqualTo(3);
    }

    @Test
    void aKeeperThatWasNotWaitedForStillGivesBackWhatIsMissing() throws Exception {
        site.up("ada");
        await("north is released", () -> Files.exists(site.net().resolve("secrets/ada/.released")));
        site.down();
        PrivateFiles.deleteAll(site.data().resolve("south"));
        site.up("south");
        loseDiskAndStart();
        await("ada is ready", () -> site.client("ada").status().state().equals("ready"));

        site.up("north");

        await("south is ready", () -> site.client("south").status().state().equals("ready"));
        await("south has them", () -> site.students("south") == 3);
    }

    private void loseDiskAndStart() throws IOException {
        PrivateFiles.deleteAll(site.data().resolve("ada"));
        site.up("ada");
    }
}
