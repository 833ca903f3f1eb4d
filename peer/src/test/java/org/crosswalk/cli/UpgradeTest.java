package org.crosswalk.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.cli.Site.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.credentials.PrivateFiles;
import org.crosswalk.definition.NetworkReader;
import org.crosswalk.network.Network;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * This release shows what each earlier one showed, on the data that that wrote. {@code formats/make-edits.sh} tells what was
 * entered, and has noted that release's own tables.
 */
@Timeout(300)
@ParameterizedClass
@EnumSource(EarlierRelease.class)
class UpgradeTest {
    private static final List<String> PEERS = List.of("west", "laptop", "south", "north");

    @Parameter
    EarlierRelease release;

    @TempDir
    Path folder;

    private Site site;
    private Network network;

    @BeforeEach
    void unpack() throws IOException {
        site = release.unpackEdits(folder);
        network = NetworkReader.read(site.net());
    }

    @AfterEach
    void down() {
        site.down();
    }

    @Test
    void peersAreUpgradedOneAtATimeAndEditsGoOnWhileTheLaptopIsAway() throws Exception {
        List<String> upgraded = new ArrayList<>();
        for (String peer : PEERS) {
            upgraded.add(peer);
            site.up(peer);
            site.settle();
            assertAsNoted("before", upgraded);
        }
        goOn();
    }

    @Test
    void aBackupShowsItsRowsAloneAndGetsItsLaterEditsFromTheNeighbours() throws Exception {
        PrivateFiles.deleteAll(site.data().resolve("south"));
        run(0, "restore", folder.resolve("south.zip"), "--data", site.data().resolve("south"));
        site.up("south");
        assertThat(site.rows("south", "SELECT student FROM exam WHERE course = 501 ORDER BY 1"))
                .isEqualTo("[[1],[2],[4],[5]]");
        site.up();
        site.settle();
        assertThat(site.rows("south", "SELECT student FROM exam WHERE course = 501 ORDER BY 1"))
                .isEqualTo("[[1],[2],[4]]");
        assertAsNoted("before", PEERS);
        goOn();
    }

    @Test
    void aDiskThatIsLostAfterTheUpgradeComesBack() throws Exception {
        site.up();
        goOn();
        for (String peer : List.of("north", "south")) {
            site.kill(peer);
            PrivateFiles.deleteAll(site.data().resolve(peer));
            site.up();
            site.settle();
            assertAsNoted("after", PEERS);
        }
    }

    /** Does what the earlier release did next. */
    private void goOn() throws IOException {
        for (String line : Files.readAllLines(folder.resolve("later.sql"))) {
            String[] peerAndStatement = line.split(" ", 2);
            run(0, "sql", site.net(), peerAndStatement[0], peerAndStatement[1]);
            site.settle();
        }
        run(0, "undo", site.net(), noted("undoable.json").path("transaction").asText());
        run(0, "online", site.net(), "laptop");
        site.settle();
        assertAsNoted("after", PEERS);
    }

    private void assertAsNoted(String when, List<String> peers) throws IOException {
        for (String peer : peers) {
            for (String table : network.peer(peer).tables().keySet()) {
                assertThat(site.client(peer)
                                .query(List.of("SELECT * FROM " + table))
                                .at("/0/rows"))
                        .as("%s.%s, with %s running", peer, table, peers)
                        .containsExactlyInAnyOrderElementsOf(rows("%s/%s.%s.json".formatted(when, peer, table)));
            }
            // What was entered later has other stamps here.
            String field = when.equals("before") ? "transaction" : "reason";
            assertThat(site.client(peer).held(null, 100).findValuesAsText(field))
                    .as("the holds of %s, with %s running", peer, peers)
                    .isEqualTo(noted(when + "/" + peer + ".json").findValuesAsText(field));
        }
    }

    /** One row differs by design: the first core let a deleted topic come back when its first thesis went, though others stayed. */
    private JsonNode rows(String file) throws IOException {
        JsonNode rows = noted(file.equals("after/south.topic.json") ? "before/south.topic.json" : file)
                .path("rows");
        // South deletes an exam that it has regraded. The earlier releases then took that grade out of the home record.
        return file.equals("after/north.exam.json")
                ? new ObjectMapper().readTree(rows.toString().replace("[1,\"ART1\",9]", "[1,\"ART1\",10]"))
                : rows;
    }

    private JsonNode noted(String file) throws IOException {
        return new ObjectMapper().readTree(folder.resolve(file).toFile());
    }
}
