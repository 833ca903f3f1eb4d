package org.crosswalk.host.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.util.IPAddress;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What OpenSSL, and so curl and Python, make of the files. No connection is opened. */
class OtherProgramsTest {
    private static final Path OPENSSL = Path.of("/usr/bin/openssl");

    @TempDir
    Path folder;

    private TestNetwork network;
    private Path north;

    @BeforeEach
    void define() {
        assumeTrue(Files.exists(OPENSSL), "openssl is not installed");
        network = new TestNetwork(folder);
        north = Credentials.of(folder, "north").folder();
    }

    @Test
    void theAuthorityCanSignForItsOwnDomainsAlone() throws Exception {
        issue("north", "North.example.edu");
        assertThat(verdictOnOneFor("north.example.edu")).endsWith("OK");
        for (String other :
                List.of("bank.example", "example.edu", "mail.north.example.edu", "192.0.2.1", "2001:db8::1")) {
            assertThat(verdictOnOneFor(other)).as(other).contains("subtree violation");
        }
    }

    @Test
    void theAuthorityCanSignForItsOwnAddressesAloneAndFollowsTheNetwork() throws Exception {
        issue("north", "192.0.2.1");
        assertThat(verdictOnOneFor("192.0.2.1")).endsWith("OK");
        for (String other : List.of("bank.example", "192.0.2.2", "2001:db8::1")) {
            assertThat(verdictOnOneFor(other)).as(other).contains("subtree violation");
        }
        issue("south", "[2001:db8::1]");
        assertThat(verify(Credentials.of(folder, "south").folder().resolve("tls.crt")))
                .endsWith("OK");
        assertThat(new Issuer(folder, network.read()).renewIfDue()).isFalse();

        issue("north", "north.example.edu");
        assertThat(verify(north.resolve("tls.crt"), "-verify_hostname", "north.example.edu"))
                .endsWith("OK");
        assertThat(verdictOnOneFor("192.0.2.1")).contains("subtree violation");
    }

    @Test
    void aRevokedCertificateIsInTheList() throws Exception {
        issue("north", "north.example.edu");
        String[] withTheList = {
            "-crl_check", "-CRLfile", north.resolve("crl.pem").toString()
        };
        assertThat(verify(north.resolve("tls.crt"), withTheList)).endsWith("OK");
        Path old = Files.copy(north.resolve("tls.crt"), folder.resolve("old.crt"));
        new Issuer(folder, network.read()).replace("north");
        assertThat(verify(old, withTheList)).contains("certificate revoked");
        assertThat(verify(north.resolve("tls.crt"), withTheList)).endsWith("OK");
    }

    private void issue(String peer, String host) throws IOException {
        network.peer(peer, "api = \"" + host + ":7001\"\n");
        new Issuer(folder, network.read()).ensure(List.of(peer));
    }

    private String verdictOnOneFor(String host) throws Exception {
        KeyPair authority = new KeyPair(
                Pem.certificate(north.resolve("ca.crt")).getPublicKey(),
                Pem.privateKey(folder.resolve("secrets/_authority/ca.key"), "RSA"));
        GeneralName name = new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
        return verify(Files.writeString(
                folder.resolve("other.crt"),
                Pem.of(new Signer(authority, Instant.now())
                        .certificate("other", Signer.newPeerKeys().getPublic(), Signer.newLine(), name))));
    }

    private String verify(Path certificate, String... options) throws IOException {
        List<String> command =
                new ArrayList<>(List.of(OPENSSL.toString(), "verify", "-x509_strict", "-purpose", "sslserver"));
        command.addAll(List.of(options));
        command.addAll(List.of("-CAfile", north.resolve("ca.crt").toString(), certificate.toString()));
        Process openssl = new ProcessBuilder(command).redirectErrorStream(true).start();
        return new String(openssl.getInputStream().readAllBytes(), UTF_8).strip();
    }
}
