package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.crosswalk.tools.cli.Site.run;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.common.collect.Streams;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * This release shows what each earlier one showed, on the data that that wrote. {@code formats/make-edits.sh} tells what was
 * entered, and has noted that release's own tables.
 */
@Execution(ExecutionMode.CONCURRENT)
@Timeout(300)
@ParameterizedClass
@EnumSource(
        value = EarlierRelease.class,
        names = {
            "FORMAT_4",
            "FORMAT_6",
            "FORMAT_9",
            "FORMAT_10",
            "FORMAT_11",
            "FORMAT_12",
            "FORMAT_13",
            "FORMAT_14",
            "FORMAT_15",
            "FORMAT_16",
            "FORMAT_17",
            "FORMAT_18"
        })
class UpgradeTest {
    private static final List<String> PEERS = List.of("west", "laptop", "south", "north");

    private static final String LATEST = "latest";

    @Parameter
    EarlierRelease release;

    @TempDir
    Path folder;

    private Site site;
    private Network network;

    @BeforeEach
    void unpack() throws IOException {
        site = release.unpackEdits(folder);
        EarlierRelease.FORMAT_9.unpackEdits(Files.createDirectory(folder.resolve(LATEST)));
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
        assertChangesAreListed();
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

    /** Until its upgrade ends, a peer shows just what its release did. From then on it shows what the last release made of the same edits. */
    private void assertAsNoted(String when, List<String> peers) throws IOException {
        for (String peer : peers) {
            String expected = (site.client(peer).status().changing() ? "" : LATEST + "/") + when + "/" + peer;
            for (String table : network.peer(peer).tables().keySet()) {
                JsonNode rows = site.client(peer)
                        .query(List.of("SELECT * FROM " + table))
                        .at("/0/rows");
                assertThat(nameless(rows))
                        .as("%s.%s, with %s running", peer, table, peers)
                        .containsExactlyInAnyOrderElementsOf(
                                nameless(noted(expected + "." + table + ".json").path("rows")));
                assertThat(rows.findValuesAsText("placeholder"))
                        .containsAll(noted("%s/%s.%s.json".formatted(when, peer, table))
                                .findValuesAsText("placeholder"));
            }
            JsonNode holds = site.client(peer).held(null, 100);
            assertThat(holds.findValuesAsText("reason"))
                    .as("the holds of %s, with %s running", peer, peers)
                    .isEqualTo(noted(expected + ".json").findValuesAsText("reason"));
            assertThat(holds.findValuesAsText("transaction"))
                    .isSubsetOf(noted(when + "/" + peer + ".json").findValuesAsText("transaction"));
        }
    }

    private static List<String> nameless(JsonNode rows) {
        return Streams.stream(rows)
                .map(row -> row.toString().replaceAll("\\p{XDigit}{32}", ""))
                .toList();
    }

    /** The earlier releases lacked a topic that a new thesis had brought back, and d496f29 an exam whose course had lost its id. */
    private void assertChangesAreListed() throws IOException {
        List<String> listed = new ArrayList<>();
        for (String peer : PEERS) {
            Path list = site.data().resolve(peer).resolve("changed-by-upgrade.csv");
            if (Files.exists(list)) {
                Files.readAllLines(list).stream()
                        .skip(1)
                        .forEach(line -> listed.add(peer + "." + line.replaceAll(",+\".*", "")));
            }
        }
        assertThat(listed)
                .containsExactlyInAnyOrderElementsOf(
                        switch (release) {
                            case FORMAT_4, FORMAT_7 -> List.of("south.topic,added");
                            case FORMAT_6 ->
                                List.of(
                                        "south.topic,added",
                                        "south.course,added",
                                        "south.exam,removed",
                                        "south.exam,added",
                                        "west.result,added");
                            case FORMAT_8,
                                    FORMAT_9,
                                    FORMAT_10,
                                    FORMAT_11,
                                    FORMAT_12,
                                    FORMAT_13,
                                    FORMAT_14,
                                    FORMAT_15,
                                    FORMAT_16,
                                    FORMAT_17,
                                    FORMAT_18 -> List.of();
                        });
    }

    private JsonNode noted(String file) throws IOException {
        return new ObjectMapper().readTree(folder.resolve(file).toFile());
    }
}
