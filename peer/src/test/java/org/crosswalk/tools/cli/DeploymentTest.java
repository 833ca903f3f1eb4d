package org.crosswalk.tools.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.crosswalk.host.process.TestNetwork.await;
import static org.crosswalk.host.process.TestNetwork.insertStudents;
import static org.crosswalk.tools.cli.Site.run;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStream;
import java.io.InputStreamReader;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import org.crosswalk.host.client.Addresses;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.PrivateFiles;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Two peer processes that each run from a bundle, and are looked after from the folder that made them. */
@Timeout(300)
class DeploymentTest {
    private TestNetwork network;
    private Site office;
    private Site north;
    private Site south;

    @BeforeEach
    void deploy(@TempDir Path folder) throws IOException {
        Path data = folder.resolve("data");
        office = new Site(folder.resolve("office"), data);
        north = new Site(folder.resolve("north"), data);
        south = new Site(folder.resolve("south"), data);
        network = new TestNetwork(office.net()).campus("north").campus("south").students("north", "south");
        run(0, "bundle", office.net(), "north", north.net());
        run(0, "bundle", office.net(), "south", south.net());
        north.up("north");
        assertThat(run(0, "up", south.net(), "--data", data)).contains("1 started");
        office.client("north").commit(insertStudents(1, 2));
        office.settle();
    }

    @AfterEach
    void down() {
        office.down();
    }

    @Test
    void theReadOnlyTokenMonitorsAndChangesNothing() throws Exception {
        String token = Credentials.of(office.net(), "north").readToken();
        assertThat(ask(token, "GET", "/v1/health", "").statusCode()).isEqualTo(200);
        assertThat(ask(token, "GET", "/metrics", "").body())
                .containsPattern("crosswalk_ready 1")
                .containsPattern("crosswalk_link_connected\\{\\w+=\"south\"} 1");
        assertThat(ask(token, "POST", "/v1/query", "{\"sql\": [\"SELECT count(*) FROM student\"]}")
                        .body())
                .contains("[[2]]");
        assertThat(ask(token, "POST", "/v1/transactions", "{\"edits\": []}").statusCode())
                .isEqualTo(403);
        assertThat(ask(token, "PUT", "/v1/offline", "{\"offline\": true}").statusCode())
                .isEqualTo(403);
        assertThat(ask(token, "GET", "/v1/backup", "").statusCode()).isEqualTo(403);
        String another = Credentials.of(office.net(), "south").token();
        assertThat(ask(another, "GET", "/v1/health", "").statusCode()).isEqualTo(401);
    }

    @Test
    void aRevokedPeerIsCutOffUntilItsNewCredentialsArrive() throws Exception {
        String oldToken = Credentials.of(office.net(), "north").token();
        assertThat(run(0, "revoke", office.net(), "north")).contains("Told 2 of 2");
        await(
                "south drops north",
                () -> !south.client("south").status().links().getFirst().connected());
        north.client("north").commit(insertStudents(3, 1));
        assertThat(run(1, "status", office.net())).contains("no link to north", "the certificate of north is revoked");
        assertThat(south.students("south")).isEqualTo(2);

        try (InputStream stream = north.client("north").changes(null)) {
            run(0, "revoke", office.net(), "north", "--replace");
            assertThatThrownBy(stream::readAllBytes).isInstanceOf(IOException.class);
        }
        assertThat(ask(oldToken, "GET", "/v1/health", "").body()).contains("tokens have been replaced");
        copySecrets("north", north, List.of("revoked", "tls.key", "tls.crt", "token", "read-token"));
        await("the edit has come", () -> south.students("south") == 3);
        assertThat(ask(oldToken, "GET", "/v1/health", "").statusCode()).isEqualTo(401);
        run(0, "status", office.net());
    }

    @Test
    void aPeerThatWasDownWhenItWasReplacedRefusesItsOldTokensOnItsReturn() throws Exception {
        String oldToken = Credentials.of(office.net(), "north").token();
        north.kill("north");
        assertThat(run(0, "revoke", office.net(), "north", "--replace")).contains("Not reached: north");
        // Whether 'up' still gets an answer depends on how soon north hears.
        Main.commandLine()
                .execute("up", north.net().toString(), "--data", north.data().toString());
        await("north has heard", () -> ask(oldToken, "GET", "/v1/health", "").statusCode() == 401);
    }

    @ParameterizedTest(name = "the old copy has spoken first: {0}")
    @ValueSource(booleans = {false, true})
    void anAuthorityThatIsPutBackFromACopyRecallsItsRevocations(boolean hasSpoken, @TempDir Path copy)
            throws Exception {
        Path secrets = office.net().resolve("secrets");
        Site.system("cp", "-a", secrets, copy);
        X509Certificate revoked = Credentials.of(office.net(), "north").certificate();
        run(0, "revoke", office.net(), "north");
        PrivateFiles.deleteAll(secrets);
        Files.move(copy.resolve("secrets"), secrets);
        if (hasSpoken) {
            Issuer issuer = new Issuer(office.net(), network.read());
            issuer.renew();
            RosterDelivery.toAll(issuer, network.read(), new PrintWriter(Writer.nullWriter()));
        }

        assertThat(run(0, "renew", office.net())).contains("Told 2 of 2");
        Path atSouth = Credentials.of(south.net(), "south").folder();
        try (InputStream list = Files.newInputStream(atSouth.resolve("crl.pem"))) {
            assertThat(CertificateFactory.getInstance("X.509").generateCRL(list).isRevoked(revoked))
                    .isTrue();
        }
        assertThat(atSouth).isDirectoryNotContaining("glob:**/outranked-*");
        assertThat(Credentials.of(office.net(), "south").revoked().contains(revoked))
                .isTrue();
    }

    @Test
    void aRenewalReachesTheMachinesWithoutAPause() throws Exception {
        Credentials own = Credentials.of(south.net(), "south");
        X509Certificate before = own.certificate();
        long linksMade = linksMadeAtSouth();
        try (BufferedReader stream =
                new BufferedReader(new InputStreamReader(south.client("south").changes(null), UTF_8))) {
            assertThat(run(0, "renew", office.net())).doesNotContain("Renewed");
            assertThat(run(0, "renew", office.net(), "--now")).contains("Renewed", "Told 2 of 2");
            assertThat(own.certificate()).isNotEqualTo(before);
            north.client("north").commit(insertStudents(3, 1));
            assertThat(stream.lines().anyMatch(line -> line.contains("student 3")))
                    .isTrue();
        }
        assertThat(linksMadeAtSouth()).isEqualTo(linksMade);
        assertThat(run(1, "renew", south.net())).contains("only where _authority is");
    }

    private long linksMadeAtSouth() throws IOException {
        return Files.readAllLines(south.data().resolve("south.log")).stream()
                .filter(line -> line.contains("connected to north"))
                .count();
    }

    @Test
    void aChangeReachesOneMachineAfterTheOther() throws Exception {
        network.mapping(
                "north_students_south", "north.student(id: s, name: n), s > 1 -> south.student(id: s, name: n)");
        assertThat(run(0, "apply", office.net(), "--preview")).contains("Changes mappings: north_students_south");
        run(0, "apply", office.net(), "--drop-rows");
        for (Site machine : List.of(south, north)) {
            assertThat(south.students("south")).isEqualTo(2);
            for (String file : List.of("mappings/north_students_south.map", "peers/.applied")) {
                Files.copy(office.net().resolve(file), machine.net().resolve(file), REPLACE_EXISTING);
            }
            run(0, "apply", machine.net(), "--drop-rows");
            office.settle();
            assertThat(run(0, "status", office.net()).contains("older definition at north"))
                    .isEqualTo(machine.equals(south));
        }
        assertThat(south.students("south")).isEqualTo(1);
    }

    private void copySecrets(String peer, Site machine, List<String> files) throws IOException {
        for (String file : files) {
            Files.copy(
                    Credentials.of(office.net(), peer).folder().resolve(file),
                    Credentials.of(machine.net(), peer).folder().resolve(file),
                    REPLACE_EXISTING);
        }
    }

    private HttpResponse<String> ask(String token, String method, String path, String body) throws Exception {
        try (HttpClient client = HttpClient.newHttpClient()) {
            HttpRequest request = HttpRequest.newBuilder(
                            Addresses.apiUri(network.read().peer("north")).resolve(path))
                    .version(HttpClient.Version.HTTP_1_1)
                    .header("Authorization", "Bearer " + token)
                    .method(method, HttpRequest.BodyPublishers.ofString(body))
                    .build();
            return client.send(request, HttpResponse.BodyHandlers.ofString());
        }
    }
}
