package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.host.process.TestNetwork.freePort;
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

/** Which definition, which peers and which data a start takes, on real processes. North feeds south. */
@Timeout(300)
class StartsTest {
    private static final String DRAFT = "north.student(id: s, name: n) -> south.student(id: s, name: upper(n))";

    @TempDir
    Path folder;

    private TestNetwork network;
    private Site site;

    @BeforeEach
    void start() throws IOException {
        site = new Site(folder.resolve("network"), folder.resolve("data"));
        network = new TestNetwork(site.net()).campus("north").campus("south").students("north", "south");
        site.up();
        site.client("north").commit(insertStudents(1, 3));
        site.settle();
    }

    @AfterEach
    void down() {
        site.down();
    }

    @Test
    void aRestartLeavesADraftOutOfForceEvenIfThatAddsAPeerOrDoesNotParse() throws Exception {
        network.campus("west").mapping("north_students_south", DRAFT);
        site.kill("south");
        assertThat(run(0, "up", site.net(), "--data", site.data())).contains("not in force", "1 started");

        network.mapping("north_students_south", "half a rule");
        site.kill("north");
        assertThat(run(1, "up", site.net(), "--data", site.data())).contains("north_students_south.map", "1 started");

        network.mapping("north_students_south", DRAFT);
        site.settle();
        assertThat(site.students("south")).isEqualTo(3);

        run(0, "apply", site.net());
        site.settle();
        assertThat(site.students("south")).isEqualTo(3);
        assertThat(site.rows("south", "SELECT name FROM student WHERE id = 1")).contains("STUDENT 1");
    }

    @Test
    void aRemovedMappingTakesItsRowsOnlyWithConsent() throws Exception {
        Files.delete(site.net().resolve("mappings/north_students_south.map"));
        assertThat(run(0, "apply", site.net(), "--preview")).contains("need --drop-rows");
        assertThat(run(1, "apply", site.net(), "--rename-ids"))
                .contains("nothing was changed", "mapping north_students_south is removed", "--drop-rows");
        network.campus("west");
        assertThat(run(1, "up", site.net(), "--data", site.data())).contains("--drop-rows");
        site.settle();
        assertThat(site.students("south")).isEqualTo(3);

        run(0, "apply", site.net(), "--drop-rows");
        site.settle();
        assertThat(site.students("south")).isZero();
    }

    @Test
    void aNewPeerIsAddedByStartingItButRetiresNobody() throws Exception {
        network.campus("west").students("south", "west");
        site.up();
        site.settle();
        assertThat(site.students("west")).isEqualTo(3);

        site.down();
        PrivateFiles.deleteAll(site.net().resolve("peers/north"));
        Files.delete(site.net().resolve("mappings/north_students_south.map"));
        network.campus("east");
        assertThat(run(1, "peer", site.net(), "east", "--data", folder.resolve("empty")))
                .contains("--drop-rows");
    }

    @Test
    void norDoesItChangeAnythingBetweenTheOthers() throws Exception {
        Path toml = site.net().resolve("peers/south/peer.toml");
        String addresses = Files.readString(toml);
        network.campus("west").students("west", "south").students("south", "north");
        Files.writeString(toml, addresses + "[trust]\nrank = { north = 5, west = 1 }\n");
        assertThat(run(1, "up", site.net(), "--data", site.data()))
                .contains("nothing was changed", "mapping south_students_north, the trust of south", "crosswalk apply");
        assertThat(run(1, "bundle", site.net(), "west", folder.resolve("b"))).contains("nothing was changed");

        Files.delete(site.net().resolve("mappings/south_students_north.map"));
        Files.writeString(toml, addresses + "[trust]\nrank = { west = 1 }\n");
        assertThat(run(0, "up", site.net(), "--data", site.data())).contains("1 started");
    }

    @Test
    void aStartThatFailsForWantOfSecretsChangesNothing() throws Exception {
        site.down();
        Path applied = site.net().resolve(".applied");
        String inForce = Files.readString(applied);
        network.campus("west").mapping("north_students_south", DRAFT);
        for (String missing : List.of("secrets", "secrets/north")) {
            Path away = Files.move(site.net().resolve(missing), folder.resolve("away"));
            assertThat(run(1, "up", site.net(), "--data", site.data(), "--only", "north,west"))
                    .contains("Put back the secrets/");
            assertThat(run(1, "up", site.net(), "--data", site.data())).contains("Put back the secrets/");
            assertThat(applied).hasContent(inForce);
            Files.move(away, site.net().resolve(missing));
        }
    }

    @Test
    void aChangeWhileTheSecretsAreAwayForgetsNoRetiredPeer() throws Exception {
        PrivateFiles.deleteAll(site.net().resolve("peers/north"));
        PrivateFiles.deleteAll(site.net().resolve("mappings"));
        run(0, "apply", site.net(), "--drop-rows");
        site.down();
        Files.move(site.net().resolve("secrets"), folder.resolve("away"));
        network.campus("west");
        run(0, "apply", site.net());

        network.campus("north");
        Files.writeString(
                site.net().resolve("peers/north/schema.sql"), TestNetwork.SCHEMA.replace("weight REAL", "weight TEXT"));
        assertThat(run(1, "apply", site.net())).contains("unsafe", "retired");

        // Without its data too, the network starts afresh.
        PrivateFiles.deleteAll(site.data());
        site.up();
        assertThat(site.net().resolve(".applied")).content().doesNotContain("retired");
    }

    @Test
    void aRetiredPeerComesBackOnlyWithASchemaThatFitsItsLog() throws Exception {
        PrivateFiles.deleteAll(site.net().resolve("peers/north"));
        PrivateFiles.deleteAll(site.net().resolve("mappings"));
        run(0, "apply", site.net(), "--drop-rows");
        network.campus("west");
        run(0, "apply", site.net());

        network.campus("north");
        Files.writeString(
                site.net().resolve("peers/north/schema.sql"), TestNetwork.SCHEMA.replace("weight REAL", "weight TEXT"));
        assertThat(run(1, "apply", site.net())).contains("unsafe", "north.exam", "retired");
        network.campus("north");
        run(0, "apply", site.net());
    }

    @Test
    void withoutTheRecordOfWhatIsInForceNoStartBringsADraftToThePeersThatRun() throws Exception {
        Path mapping = site.net().resolve("mappings/north_students_south.map");
        String inForce = Files.readString(mapping);
        network.mapping("north_students_south", DRAFT);
        loseTheRecordAndItsCopy();
        site.kill("south");
        assertThat(run(1, "up", site.net(), "--data", site.data())).contains("north runs another definition");
        assertThat(run(1, "laptop", site.net(), "north", "ada")).contains("north runs another definition");
        assertThat(run(1, "bundle", site.net(), "south", folder.resolve("b")))
                .contains("north runs another definition");

        Files.writeString(mapping, inForce);
        site.up();
        site.settle();
        assertThat(site.students("south")).isEqualTo(3);
    }

    @Test
    void norRetiresOneOfThem() throws Exception {
        PrivateFiles.deleteAll(site.net().resolve("peers/north"));
        PrivateFiles.deleteAll(site.net().resolve("mappings"));
        loseTheRecordAndItsCopy();
        site.kill("south");

        assertThat(run(1, "up", site.net(), "--data", site.data())).contains("north runs another definition");
        assertThat(site.net().resolve(".applied")).doesNotExist();
    }

    @Test
    void butAPeerStartsFromAFolderOfItsOwnThatSharesTheSecrets() throws Exception {
        site.kill("south");
        Path own = folder.resolve("own");
        new TestNetwork(own).campus("north").campus("south").students("north", "south");
        Files.createSymbolicLink(own.resolve("secrets"), site.net().resolve("secrets"));
        assertThat(run(0, "up", own, "--data", site.data(), "--only", "south")).contains("1 started");
    }

    @Test
    void aBundleStartsItsPeerAfterItsSecretsAreCopiedAgain() throws Exception {
        Path bundle = folder.resolve("ada");
        run(0, "laptop", site.net(), "north", "ada", "--api", "127.0.0.1:" + freePort(), "--bundle", bundle);
        Files.copy(site.net().resolve("secrets/ada/.elsewhere"), bundle.resolve("secrets/ada/.elsewhere"));
        assertThat(run(0, "up", bundle, "--data", site.data())).contains("1 started");
    }

    @Test
    void aBundleHasWhatIsInForceAndItsPeerIsNotStartedBesideIt() throws Exception {
        run(
                0,
                "laptop",
                site.net(),
                "north",
                "ada",
                "--api",
                "127.0.0.1:" + freePort(),
                "--bundle",
                folder.resolve("ada"));
        assertThat(run(0, "up", site.net(), "--data", site.data())).contains("0 started", "bundles", "ada");
        // As an earlier release has left it.
        Files.delete(site.net().resolve("secrets/ada/.elsewhere"));
        assertThat(run(0, "up", site.net(), "--data", site.data())).contains("0 started", "bundles", "ada");

        network.mapping("north_students_south", DRAFT);
        run(0, "bundle", site.net(), "ada", folder.resolve("spare"));
        assertThat(folder.resolve("spare/mappings/north_students_south.map"))
                .content()
                .doesNotContain("upper");
    }

    @Test
    void applyFailsWithoutItsRecordOfWhatIsInForce() throws Exception {
        Path copy = site.net().resolve("peers/.applied");
        Path aside = Files.move(copy, folder.resolve("aside"));
        Files.delete(site.net().resolve(".applied"));
        network.mapping("north_students_south", DRAFT);
        assertThat(run(1, "apply", site.net())).contains("has lost its .applied", "nothing was changed");

        Files.move(aside, copy);
        site.down();
        site.up();
        run(0, "apply", site.net());
        site.settle();
        assertThat(site.rows("south", "SELECT name FROM student WHERE id = 1")).contains("STUDENT 1");
    }

    @Test
    void aRestoreIntoTheFolderOfUpIsWhatUpStarts() throws Exception {
        Path backup = folder.resolve("north.zip");
        site.kill("south");
        site.client("north").commit(insertStudents(4, 1));
        run(0, "backup", site.net(), "north", backup);
        site.kill("north");
        PrivateFiles.deleteAll(site.data().resolve("north"));

        run(0, "restore", backup, "--data", folder.resolve("new"));
        assertThat(run(1, "up", site.net(), "--data", folder.resolve("new"))).contains("one peer's own data folder");
        run(0, "restore", backup, "--data", site.data());
        site.up();
        site.settle();

        assertThat(site.students("south")).isEqualTo(4);
    }

    private void loseTheRecordAndItsCopy() throws IOException {
        Files.delete(site.net().resolve(".applied"));
        Files.delete(site.net().resolve("peers/.applied"));
    }
}
