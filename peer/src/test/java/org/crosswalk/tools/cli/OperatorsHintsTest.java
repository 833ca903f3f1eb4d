package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Commands say so if the operator has a step left to take. */
@Timeout(240)
class OperatorsHintsTest {
    @TempDir
    Path scratch;

    @Test
    void statusNamesABundleThatIsBehindAndRestoreTheFolderThatUpNeeds() throws Exception {
        Path net = scratch.resolve("net");
        new TestNetwork(net).campus("north");
        Site bundle = new Site(scratch.resolve("bundle"), scratch.resolve("data"));
        Site.run(0, "bundle", net, "north", bundle.net());
        bundle.up();
        try {
            assertThat(Site.run(0, "status", net)).doesNotContain("older definition");
            Files.writeString(
                    net.resolve("peers/north/schema.sql"),
                    "CREATE TABLE room (id INTEGER PRIMARY KEY);",
                    StandardOpenOption.APPEND);
            Site.run(0, "apply", net);
            assertThat(Site.run(0, "status", net)).contains("runs an older definition");

            Site.run(0, "backup", bundle.net(), "north", scratch.resolve("north.zip"));
        } finally {
            bundle.down();
        }
        assertThat(Site.run(0, "restore", scratch.resolve("north.zip"), "--data", scratch.resolve("new")))
                .contains("For 'up'", scratch.resolve("new/north").toString());
        assertThat(Site.run(0, "restore", scratch.resolve("north.zip"), "--data", scratch.resolve("other/north")))
                .doesNotContain("For 'up'");
    }

    @Test
    void nobodyIsBehindForAnotherCampussLaptop() throws Exception {
        Site site = new Site(scratch.resolve("net"), scratch.resolve("data"));
        new TestNetwork(site.net()).campus("north").campus("south").students("north", "south");
        site.up("south");
        try {
            Site.run(0, "laptop", site.net(), "north", "pad", "--api", "127.0.0.1:" + TestNetwork.freePort());

            assertThat(Site.run(1, "status", site.net()))
                    .containsPattern("south +ready")
                    .doesNotContain("runs an older definition");
        } finally {
            site.down();
        }
    }
}
