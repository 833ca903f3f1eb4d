package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Peer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Peers of format 10 or later that were killed amid their work go on to the tables and holds that their own release reached.
 * {@code formats/make-unfinished.sh} tells what was under way.
 */
@Timeout(300)
@ParameterizedClass
@EnumSource(value = EarlierRelease.class, from = "FORMAT_10")
class UnfinishedWorkTest {
    @Parameter
    EarlierRelease release;

    @TempDir
    Path folder;

    private Site site;

    @BeforeEach
    void unpack() throws IOException {
        site = release.unpackUnfinished(folder);
    }

    @AfterEach
    void down() {
        site.down();
    }

    @Test
    void queuesWavesAndHoldsGoOnWithoutWaitingForOtherPeers() throws Exception {
        site.up("north", "south");
        site.settle();
        assertThat(site.client("south").status().changing()).isFalse();
        assertThat(site.rows("south", "SELECT count(*) FROM exam WHERE faculty = 'Law' OR student = 6"))
                .isEqualTo("[[0]]");
        goOn();
    }

    @Test
    void aBackupAndALostDiskComeBackFromWhatTheNeighboursKept() throws Exception {
        PrivateFiles.deleteAll(site.data().resolve("west"));
        PrivateFiles.deleteAll(site.data().resolve("south"));
        run(0, "restore", folder.resolve("south.zip"), "--data", site.data().resolve("south"));
        goOn();
    }

    private void goOn() throws IOException {
        site.up();
        run(0, "online", site.net(), "laptop");
        site.settle();
        assertAsNoted("after");
        for (String line : Files.readAllLines(folder.resolve("later.sql"))) {
            String[] peerAndStatement = line.split(" ", 2);
            run(0, "sql", site.net(), peerAndStatement[0], peerAndStatement[1]);
            site.settle();
        }
        assertAsNoted("later");
    }

    private void assertAsNoted(String when) throws IOException {
        for (Peer peer : NetworkReader.read(site.net()).peers().values()) {
            String name = peer.name();
            for (String table : peer.tables().keySet()) {
                assertThat(new ObjectMapper().readTree(site.rows(name, "SELECT * FROM " + table)))
                        .as("%s.%s %s", name, table, when)
                        .containsExactlyInAnyOrderElementsOf(
                                noted(when, name + "." + table).path("rows"));
            }
            assertThat(site.client(name).held(null, 100).findValuesAsText("transaction"))
                    .as("the holds of %s %s", name, when)
                    .isEqualTo(noted(when, name).findValuesAsText("transaction"));
        }
    }

    private JsonNode noted(String when, String name) throws IOException {
        return new ObjectMapper().readTree(folder.resolve(when, name + ".json").toFile());
    }
}
