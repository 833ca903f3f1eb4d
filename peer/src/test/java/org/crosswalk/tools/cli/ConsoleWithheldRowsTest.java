package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(240)
class ConsoleWithheldRowsTest {
    @Test
    void statusAndConsoleSayWhatToDoOnlyWhileARowIsWithheld(@TempDir Path scratch) throws Exception {
        try (Registry registry = new Registry(scratch, Path.of("src/test/resources/networks/capitals"));
                Browser browser = new Browser()) {
            registry.commit("north", "INSERT INTO course VALUES ('M202')");
            assertThat(registry.ok("status")).doesNotContain("stopped", "withh");

            registry.commit("north", "INSERT INTO course VALUES ('l101')");
            assertThat(registry.ok("status")).contains("rows are withheld by back", "change the mappings");
            browser.signIn(registry, "south");
            browser.click("Network");
            browser.awaitText("main", "rows are withheld by back");
            browser.awaitText("main", "change the mappings");

            registry.commit("north", "DELETE FROM course WHERE code = 'l101'");
            assertThat(registry.ok("status")).doesNotContain("stopped", "withh");
        }
    }
}
