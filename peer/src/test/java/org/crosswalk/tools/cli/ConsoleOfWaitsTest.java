package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.concurrent.Callable;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The page Holds, for a transaction that waits for a peer. */
@Timeout(240)
class ConsoleOfWaitsTest {
    @TempDir
    Path scratch;

    @AutoClose
    private final Browser browser = new Browser();

    @Test
    void oneWhoseOriginDiedBeforeItsSealIsListedWithItsRow() throws Exception {
        Site site = new Site(scratch.resolve("net"), scratch.resolve("data"));
        TestNetwork network = new TestNetwork(site.net());
        for (String peer : List.of("north", "south", "west")) {
            network.campus(peer);
            Files.writeString(
                    site.net().resolve("peers/" + peer + "/schema.sql"),
                    "CREATE TABLE thesis (id INTEGER PRIMARY KEY);",
                    StandardOpenOption.APPEND);
        }
        network.mapping("a", "north.thesis(id: i) -> south.thesis(id: i)")
                .mapping("b", "south.thesis(id: i) -> west.thesis(id: i)");
        site.up();
        try {
            site.settle();
            Site.system("kill", "-STOP", site.pid("west"));
            Site.run(0, "sql", site.net(), "north", "INSERT INTO thesis VALUES (7)");
            TestNetwork.await(
                    "south has heard of it",
                    () -> !site.client("south")
                            .why("thesis", "{\"id\":7}")
                            .path("existence")
                            .isEmpty());
            site.kill("north");
            Site.system("kill", "-CONT", site.pid("west"));
            Callable<Boolean> shows =
                    () -> site.rows("west", "SELECT id FROM thesis").contains("7");
            TestNetwork.await(
                    "it has had its turn", () -> site.client("west").status().held() > 0 || shows.call());
            Assumptions.assumeFalse(shows.call(), "north was killed too late to keep it from sealing");
            browser.signIn(site.net(), network.read().peer("west"));
            browser.click("Holds");

            browser.awaitMatch("td", "thesis.*id 7");
            assertThat(browser.texts("td")).noneMatch(text -> text.contains("student"));
        } finally {
            site.down();
        }
    }
}
