package org.crosswalk.tools.cli;

import static org.crosswalk.tools.cli.Site.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.assertj.core.api.SoftAssertions;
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
 * Each student and exam keeps its id or its placeholder, its unshared columns and its children, also after new numbers, swaps and deletes.
 * {@code formats/make-ids.sh} tells what was entered, and has noted that release's own tables.
 */
@Timeout(300)
@ParameterizedClass
@EnumSource(value = EarlierRelease.class, from = "FORMAT_14")
class UpgradedIdsTest {
    @Parameter
    EarlierRelease release;

    @TempDir
    Path folder;

    private Site site;

    @BeforeEach
    void unpack() throws IOException {
        site = release.unpackIds(folder);
    }

    @AfterEach
    void down() {
        site.down();
    }

    @Test
    void theyOutlastTheUpgradeAndThenALostDisk() throws Exception {
        goOn();
        for (String peer : List.of("south", "west")) {
            site.kill(peer);
            PrivateFiles.deleteAll(site.data().resolve(peer));
            site.up();
            site.settle();
            assertAsNoted("after");
        }
    }

    @Test
    void andADiskThatIsLostBeforeIt() throws Exception {
        PrivateFiles.deleteAll(site.data().resolve("west"));
        goOn();
    }

    private void goOn() throws IOException {
        site.up();
        site.settle();
        assertAsNoted("before");
        run(0, "online", site.net(), "laptop");
        site.settle();
        for (String line : Files.readAllLines(folder.resolve("later.sql"))) {
            String[] peerAndStatement = line.split(" ", 2);
            run(0, "sql", site.net(), peerAndStatement[0], peerAndStatement[1]);
            site.settle();
        }
        assertAsNoted("after");
    }

    private void assertAsNoted(String when) throws IOException {
        SoftAssertions all = new SoftAssertions();
        for (Peer peer : NetworkReader.read(site.net()).peers().values()) {
            String name = peer.name();
            for (String table : peer.tables().keySet()) {
                all.assertThat(new ObjectMapper().readTree(site.rows(name, "SELECT * FROM " + table)))
                        .as("%s.%s %s", name, table, when)
                        .containsExactlyInAnyOrderElementsOf(noted(when, name + "." + table)
                                .path("rows")
                                .valueStream()
                                .filter(row -> !isDuplicate(name, row))
                                .toList());
            }
            all.assertThat(site.client(name).held(null, 100).findValuesAsText("transaction"))
                    .as("the holds of %s %s", name, when)
                    .isEqualTo(noted(when, name).findValuesAsText("transaction"));
        }
        all.assertAll();
    }

    /** That release gave north Ada twice when west renumbered her. A new number is an update at every peer, so north has her once, as A3. */
    private static boolean isDuplicate(String peer, JsonNode row) {
        return peer.equals("north") && row.toString().equals("[\"A2\",\"Ada\"]");
    }

    private JsonNode noted(String when, String name) throws IOException {
        return new ObjectMapper().readTree(folder.resolve(when, name + ".json").toFile());
    }
}
