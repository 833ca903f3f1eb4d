package org.crosswalk.tools.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.nio.file.Files;
import java.nio.file.Path;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The browser checks the certificates as it does anybody's. */
@Timeout(240)
class ConsoleOverHttpsTest {
    @Test
    void aBrowserThatTrustsTheAuthorityFollowsARowAcrossPeers(@TempDir Path scratch) throws Exception {
        TestNetwork network = new TestNetwork(scratch.resolve("original")).students("north", "south");
        for (String peer : new String[] {"north", "south"}) {
            network.peer(peer, "api = \"%s.localhost:7001\"\nlink = \"127.0.0.1:8001\"\n".formatted(peer));
        }
        try (Registry registry = new Registry(scratch, network.folder())) {
            registry.commit("north", "INSERT INTO student VALUES (1, 'Ada')");
            Path home = Files.createDirectories(scratch.resolve("home"));
            try (Browser stranger = new Browser()) {
                stranger.driver.get(
                        Addresses.apiUri(registry.network.peer("south")).toString());
                stranger.awaitText("body", "ERR_CERT_AUTHORITY_INVALID");
            }

            Credentials north = Credentials.of(registry.folder, "north");
            trust(home, north.folder().resolve("ca.crt"));
            try (Browser browser = new Browser(home)) {
                browser.signIn(registry, "south");
                assertThat(browser.driver.getCurrentUrl()).startsWith("https://south.localhost:");
                browser.click("student");
                browser.click("Why?");
                browser.type("[data-peer=north] input", north.readToken() + "\n");
                browser.awaitText(".premise", "Ada");
                browser.screenshot("https");
                browser.click("Work offline");
                browser.awaitText("header.offline", "0 to send");
            }
        }
    }

    private static void trust(Path home, Path authority) throws Exception {
        String store = "sql:" + Files.createDirectories(home.resolve(".pki/nssdb"));
        boolean isTrusted =
                Site.succeeds("certutil", "-d", store, "-A", "-t", "C,,", "-n", "crosswalk", "-i", authority);
        assumeTrue(isTrusted || System.getenv("CI") != null, "certutil is not on the path");
        assertThat(isTrusted).isTrue();
    }
}
