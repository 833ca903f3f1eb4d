package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.openqa.selenium.Rectangle;

@Timeout(240)
class ConsoleOfManyPeersTest {
    private static final int PEERS = 300;
    private static final int SPOKES = 40;

    @Test
    void everyPeerIsNamedAndNoNameCoversAnother(@TempDir Path scratch) throws IOException, InterruptedException {
        try (Registry registry =
                        new Registry(scratch, tree(scratch.resolve("original")), Set.of("p0", "p1")::contains);
                Browser browser = new Browser()) {
            browser.signIn(registry, "p0");
            registry.ok("sql", "p0", "INSERT INTO t VALUES (1)");
            browser.click("Network");
            browser.awaitText(".node.connected", "p1");
            browser.awaitText(".node.cut", "p40 cut · 1");
            browser.screenshot("many-peers");
            List<Rectangle> places = browser.places(".node rect, .peers a");
            assertThat(places).hasSize(PEERS).allSatisfy(place -> {
                assertThat(place.height).isGreaterThan(16);
                assertThat(places).filteredOn(other -> overlap(place, other)).hasSize(1);
            });

            browser.click("p299");
            browser.awaitText(".node.self", "p299");
            browser.awaitText(".node.unknown", "p7");
        }
    }

    private static boolean overlap(Rectangle a, Rectangle b) {
        return a.x < b.x + b.width && b.x < a.x + a.width && a.y < b.y + b.height && b.y < a.y + a.height;
    }

    private static Path tree(Path folder) throws IOException {
        StringBuilder mappings = new StringBuilder();
        for (int i = 0; i < PEERS; i++) {
            Path peer = Files.createDirectories(folder.resolve("peers/p" + i));
            Files.writeString(peer.resolve("schema.sql"), "CREATE TABLE t (id INTEGER PRIMARY KEY);");
            Files.writeString(peer.resolve("peer.toml"), "api = \"127.0.0.1:7000\"\nlink = \"127.0.0.1:8000\"\n");
            if (i > 0) {
                mappings.append("mapping m%d: p%d.t(id: i) -> p%1$d.t(id: i).\n".formatted(i, (i - 1) / SPOKES));
            }
        }
        Files.writeString(Files.createDirectories(folder.resolve("mappings")).resolve("tree.map"), mappings);
        return folder;
    }
}
