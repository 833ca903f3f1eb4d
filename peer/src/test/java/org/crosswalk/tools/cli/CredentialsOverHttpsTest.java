package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.tools.cli.Site.run;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Peers that speak HTTPS, and a registrar who was once given their read-only tokens and {@code ca.crt}. */
@Timeout(240)
class CredentialsOverHttpsTest {
    private static final String COUNT = "SELECT count(*) FROM student";

    @TempDir
    Path scratch;

    private Registry registry;
    private Path desk;

    @BeforeEach
    void start() throws Exception {
        TestNetwork network = new TestNetwork(scratch.resolve("original")).students("north", "south");
        for (String peer : List.of("north", "south")) {
            network.peer(peer, "api = \"%s.localhost:7001\"\nlink = \"127.0.0.1:8001\"\n".formatted(peer));
        }
        registry = new Registry(scratch, network.folder());
        desk = scratch.resolve("desk");
        registry.ok("bundle", "north", desk);
        PrivateFiles.deleteAll(desk.resolve("secrets"));
        for (String peer : List.of("north", "south")) {
            Path given = Files.createDirectories(Credentials.of(desk, peer).folder());
            for (String file : List.of("read-token", "ca.crt")) {
                Files.copy(Credentials.of(registry.folder, peer).folder().resolve(file), given.resolve(file));
            }
        }
    }

    @AfterEach
    void stop() throws IOException {
        registry.close();
    }

    @Test
    void aClientLearnsOfARevocationFromAnyPeerAndLeavesItsConnections() throws Exception {
        PeerClient north = PeerClient.of(desk, registry.network.peer("north"));
        try (InputStream stream = north.changes(null)) {
            registry.ok("revoke", "north");
            assertThatThrownBy(stream::readAllBytes).isInstanceOf(IOException.class);
        }
        run(0, "sql", desk, "south", COUNT);
        assertThatThrownBy(north::status).hasMessageContaining("the certificate of north is revoked");
        assertThat(registry.failure("sql", "north", COUNT)).contains("the certificate of north is revoked");

        // Another process, which can ask nobody else.
        registry.stop("south");
        Path later = Files.move(desk, scratch.resolve("later"));
        assertThat(Credentials.revokedAnywhereIn(later).serials()).hasSize(1);
        assertThat(run(1, "sql", later, "north", COUNT)).contains("the certificate of north is revoked");
    }

    @Test
    void aReplacedTokenLosesItsStreamAndOthersKeepTheirs() throws Exception {
        Path token = Credentials.of(registry.folder, "north").folder().resolve("read-token");
        try (InputStream reader =
                        PeerClient.of(desk, registry.network.peer("north")).changes(null);
                InputStream writer = PeerClient.of(registry.folder, registry.network.peer("north"))
                        .changes(null)) {
            PrivateFiles.write(token, "a token of the operator's own");
            assertThatThrownBy(reader::readAllBytes).isInstanceOf(IOException.class);
            registry.commit("north", "INSERT INTO student VALUES (1, 'Ada')");
            assertThat(new BufferedReader(new InputStreamReader(writer, UTF_8))
                            .lines()
                            .anyMatch(line -> line.contains("Ada")))
                    .isTrue();
        }
    }

    @Test
    void peersNextToTheAuthorityRenewByThemselvesAndOthersExpire() throws Exception {
        Path authority = registry.folder.resolve("secrets/_authority");
        Path office = Files.createDirectories(scratch.resolve("office/secrets"));
        Files.move(authority, office.resolve("_authority"));
        Issuer longAgo = new Issuer(
                office.getParent(), registry.network, Clock.offset(Clock.systemUTC(), Duration.ofDays(-181)));
        longAgo.renew();
        RosterDelivery.toAll(longAgo, registry.network, new PrintWriter(Writer.nullWriter()));
        assertThat(run(1, "sql", desk, "north", COUNT)).contains("NotAfter");
        assertThat(registry.run("status").err()).contains("run 'crosswalk renew'");

        Files.move(office.resolve("_authority"), authority);
        await("north is renewed", PeerClient.of(desk, registry.network.peer("north"))::answers);
        await("south is renewed", PeerClient.of(desk, registry.network.peer("south"))::answers);
    }
}
