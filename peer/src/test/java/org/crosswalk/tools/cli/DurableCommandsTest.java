package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.host.process.TestNetwork.insertStudents;
import static org.crosswalk.tools.cli.Site.run;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.host.client.ApiException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.definition.Sources;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** What a command or a peer has called done is on the disk. */
@Timeout(300)
class DurableCommandsTest {
    @TempDir
    Path folder;

    private Site site;
    private LoopDisk disk;

    @BeforeEach
    void name() throws IOException {
        site = new Site(folder.resolve("office/network"), Files.createDirectory(folder.resolve("data")));
    }

    @AfterEach
    void down() throws InterruptedException {
        site.down();
        if (disk != null) {
            disk.unmount();
        }
    }

    @Test
    void aPowerCutLeavesWhatApplyLaptopAndBundleHaveWritten() throws Exception {
        disk = LoopDisk.mount(folder.resolve("image"), folder.resolve("office"));
        TestNetwork network = new TestNetwork(site.net()).campus("north").campus("south");
        run(0, "bundle", site.net(), "south", folder.resolve("office/south"));
        network.students("north", "south");
        run(0, "apply", site.net());
        run(0, "laptop", site.net(), "north", "ada", "--bundle", folder.resolve("office/ada"));
        Sources applied = Sources.of(site.net());

        disk.cutPower();

        assertThat(Sources.of(site.net())).isEqualTo(applied);
        assertThat(Sources.of(folder.resolve("office/ada"))).isEqualTo(applied);
        assertThat(folder.resolve("office/ada/secrets/ada/peer.key"))
                .isNotEmptyFile()
                .hasSameTextualContentAs(site.net().resolve("secrets/ada/peer.key"));
    }

    @Test
    void aPeerWhoseFolderIsAwayTakesNoEditAndGoesOnWhenItIsBack() throws Exception {
        PeerClient north = startNorth();
        north.commit(insertStudents(1, 1));

        Path away = Files.move(site.data().resolve("north"), folder.resolve("away"));
        assertThatThrownBy(() -> north.commit(insertStudents(2, 1))).isInstanceOf(IOException.class);
        await("north says why", () -> north.get("/v1/status").toString().contains("is gone"));
        assertThatThrownBy(() -> north.commit(insertStudents(3, 1))).isInstanceOf(ApiException.class);
        assertThat(site.data().resolve("north/store")).doesNotExist();

        PrivateFiles.deleteAll(site.data().resolve("north"));
        Files.move(away, site.data().resolve("north"));
        await("north is ready", () -> north.status().state().equals("ready"));
        north.commit(insertStudents(2, 1));
        assertThat(site.students("north")).isEqualTo(2);
    }

    @Test
    void aFullDiskStillRepeatsAFirstAnswer() throws Exception {
        disk = LoopDisk.mount(folder.resolve("image"), site.data().resolve("north"));
        PeerClient north = startNorth();
        JsonNode first = north.commit(insertStudents(1, 1));
        disk.fillUpTo(1 << 20);
        await("north notices", () -> north.get("/v1/status").has("problem"));

        assertThat(north.commit(insertStudents(1, 1))).isEqualTo(first);
        assertThatThrownBy(() -> north.commit(insertStudents(2, 1))).hasMessageContaining("disk is full");
    }

    @Test
    void aBackupWithADamagedLabelIsRefused() throws Exception {
        startNorth();
        Path backup = folder.resolve("north.zip");
        run(0, "backup", site.net(), "north", backup);
        Files.writeString(backup, Files.readString(backup, ISO_8859_1).replace("peer=north", "peer=nmrth"), ISO_8859_1);

        assertThat(run(1, "restore", backup, "--data", folder.resolve("new"))).contains("is not a whole backup");
        assertThat(folder.resolve("new")).doesNotExist();
    }

    private PeerClient startNorth() throws IOException {
        new TestNetwork(site.net()).campus("north");
        site.up();
        return site.client("north");
    }
}
