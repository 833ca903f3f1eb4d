package org.crosswalk.host.credentials;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.cert.X509Certificate;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.crosswalk.host.credentials.Keyring.Access;
import org.crosswalk.host.process.Bundle;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IssuerTest {
    @TempDir
    Path folder;

    private TestNetwork network;
    private Credentials north;
    private Credentials south;

    @BeforeEach
    void issue() throws IOException {
        network = new TestNetwork(folder.resolve("network"))
                .campus("north")
                .campus("south")
                .students("north", "south");
        issuer(network).ensure(List.of("north"));
        north = Credentials.of(network.folder(), "north");
        south = Credentials.of(network.folder(), "south");
    }

    @Test
    void peersShareTheNetworkKeyAndNothingElse() throws IOException {
        assertThat(north.networkKey()).hasSize(32).isEqualTo(south.networkKey());
        assertThat(north.peerKey()).hasSize(32).isNotEqualTo(south.peerKey());
        Keyring keyring = new Keyring(north);
        assertThat(keyring.access(north.token())).isEqualTo(Access.WRITE);
        assertThat(keyring.access(north.readToken())).isEqualTo(Access.READ);
        assertThat(keyring.access(south.token())).isEqualTo(Access.NONE);
        assertThat(keyring.access("")).isEqualTo(Access.NONE);
        assertPrivate(north);
    }

    @Test
    void noRangeOfIdsIsGivenTwiceNotEvenOnceItsPeerIsGone() throws IOException {
        Path file = folder.resolve("id-ranges");
        Files.write(
                file,
                IntStream.range(1000, 8990)
                        .mapToObj(range -> "retired_" + range + " " + range)
                        .toList());
        List<String> given = new ArrayList<>();
        for (int i = 0; i < 11; i++) {
            given.addAll(new IdRanges(file).fileFor("laptop_" + i).values());
        }
        assertThat(given).hasSize(10).doesNotHaveDuplicates().allMatch(range -> range.startsWith("899"));
    }

    @Test
    void aPeerKeepsItsRangeOfIdsAndOneWithoutGetsOneAtTheRenewal() throws IOException {
        OptionalInt range = north.idRange();
        assertThat(range).isPresent().isNotEqualTo(south.idRange());
        Files.delete(south.folder().resolve(Credentials.ID_RANGE));
        assertThat(south.idRange()).isEmpty();
        issuer(network).replace("north");
        assertThat(north.idRange()).isEqualTo(range);
        assertThat(south.idRange()).isPresent().isNotEqualTo(range);
    }

    @Test
    void aPeerThatIsAddedLaterJoinsTheSameAuthority() throws Exception {
        String token = north.token();
        issuer(network.laptop("west")).ensure(List.of("west"));
        Credentials west = Credentials.of(network.folder(), "west");
        Pem.certificate(west.folder().resolve("tls.crt"))
                .verify(Pem.certificate(north.folder().resolve("ca.crt")).getPublicKey());
        assertThat(west.networkKey()).isEqualTo(north.networkKey());
        assertThat(north.token()).isEqualTo(token);
    }

    @Test
    void replacingRevokesTheOldCredentialsAndKeepsTheKeyOfTheLog() throws Exception {
        Keyring atNorth = new Keyring(north);
        Keyring atSouth = new Keyring(south);
        String oldToken = north.token();
        byte[] peerKey = north.peerKey();
        var oldCertificate = Pem.certificate(north.folder().resolve("tls.crt"));
        assertThat(atNorth.refresh()).isFalse();

        issuer(network).replace("north");

        assertThat(atNorth.refresh() && atSouth.refresh()).isTrue();
        assertThat(atNorth.access(oldToken)).isEqualTo(Access.NONE);
        assertThat(atNorth.access(north.token())).isEqualTo(Access.WRITE);
        assertThat(atSouth.isRevoked(oldCertificate)).isTrue();
        assertThat(atSouth.isRevoked(Pem.certificate(north.folder().resolve("tls.crt"))))
                .isFalse();
        assertThat(north.peerKey()).isEqualTo(peerKey);
        assertPrivate(north);
    }

    @Test
    void aPeerDoesNotTakeUpTheCertificateOfAnother() throws IOException {
        Keyring running = new Keyring(north);
        for (String file : List.of("tls.key", "tls.crt")) {
            PrivateFiles.write(
                    north.folder().resolve(file),
                    Files.readString(south.folder().resolve(file)));
        }
        assertThatThrownBy(running::refresh).hasMessageContaining("was issued to south");
        assertThatThrownBy(() -> new Keyring(north)).hasMessageContaining("was issued to south");
    }

    @Test
    void aBundleHasOnePeersSecretsAndCannotMakeMore() throws IOException {
        TestNetwork bundle = new TestNetwork(folder.resolve("bundle"));
        Bundle.write(network.folder(), "north", bundle.folder());

        assertThat(bundle.read()).isEqualTo(network.read());
        assertThat(bundle.folder().resolve("secrets").toFile().list()).containsExactly("north");
        assertPrivate(Credentials.of(bundle.folder(), "north"));
        issuer(bundle).ensure(List.of("north"));
        assertThatThrownBy(() -> issuer(bundle).ensure(List.of("south"))).hasMessageContaining("crosswalk bundle");
    }

    @Test
    void onlyAPeersFirstBundleStartsAsNew() throws IOException {
        Bundle.write(network.folder(), "north", folder.resolve("first"));
        Bundle.write(network.folder(), "north", folder.resolve("second"));
        assertThat(Credentials.of(folder.resolve("first"), "north").hasRunBefore())
                .isFalse();
        assertThat(Credentials.of(folder.resolve("second"), "north").hasRunBefore())
                .isTrue();
    }

    @Test
    void certificatesExpireAndAreRenewedForTheSameKeyWhenDue() throws IOException {
        X509Certificate first = north.certificate();
        assertThat(first.getNotAfter().toInstant()).isBefore(Instant.now().plus(Duration.ofDays(181)));
        assertThat(inDays(59).renewIfDue()).isFalse();
        assertThat(inDays(61).renewIfDue()).isTrue();
        assertThat(north.certificate().getNotAfter()).isAfter(first.getNotAfter());
        assertThat(north.certificate().getPublicKey()).isEqualTo(first.getPublicKey());
        assertThat(inDays(62).renewIfDue()).isFalse();
        // That clock was wrong, so the certificates last too long.
        assertThatCode(north.certificate()::checkValidity).doesNotThrowAnyException();
        assertThat(issuer(network).renewIfDue()).isTrue();
        assertThatCode(north.certificate()::checkValidity).doesNotThrowAnyException();
    }

    @Test
    void revokingCoversEveryRenewalAndEndsThem() throws IOException {
        X509Certificate first = north.certificate();
        issuer(network).renew();
        X509Certificate second = north.certificate();
        issuer(network).revoke("north");
        assertThat(south.revoked().serials()).containsOnly(first.getSerialNumber(), second.getSerialNumber());
        inDays(100).renew();
        assertThat(north.certificate()).isEqualTo(second);
        assertThat(new Revoked(Set.of(first.getSerialNumber())).contains(second))
                .isTrue();
    }

    @Test
    void aDamagedCertificateKeepsNoRevocationFromItsPeer() throws IOException {
        Keyring atNorth = new Keyring(north);
        Files.writeString(north.folder().resolve("tls.crt"), "half a cert");
        assertThatThrownBy(() -> issuer(network).revoke("south")).hasMessageContaining("north are damaged");
        assertThatThrownBy(atNorth::refresh).hasMessageContaining("north are damaged");
        assertThat(atNorth.isRevoked(south.certificate())).isTrue();
    }

    @Test
    void aRosterCountsOnlyIfItIsNewerAndTheAuthoritySignedIt() throws Exception {
        Bundle.write(network.folder(), "south", folder.resolve("bundle"));
        Keyring remote = new Keyring(Credentials.of(folder.resolve("bundle"), "south"));
        byte[] earlier = issuer(network).dispatch().roster().bytes();
        issuer(network).revoke("north");
        byte[] later = issuer(network).dispatch().roster().bytes();
        byte[] altered =
                new String(later, US_ASCII).replace("\nnumber ", "\nnumber 1").getBytes(US_ASCII);
        assertThatThrownBy(() -> remote.learn(altered)).hasMessageContaining("not signed");
        assertThat(remote.isRevoked(north.certificate())).isFalse();

        remote.learn(later);
        remote.learn(earlier);
        Keyring restarted = new Keyring(Credentials.of(folder.resolve("bundle"), "south"));
        assertThat(requireNonNull(restarted.roster()).bytes()).isEqualTo(later);
        assertThat(restarted.isRevoked(north.certificate())).isTrue();
    }

    @Test
    void aTokenWhoseFileIsGoneOrEmptyOpensNothing() throws IOException {
        Keyring keyring = new Keyring(north);
        String write = north.token();
        String read = north.readToken();
        Files.delete(north.folder().resolve("read-token"));
        Files.writeString(north.folder().resolve("token"), "another");
        Files.writeString(north.folder().resolve("revoked"), "damaged");
        assertThatThrownBy(keyring::refresh).isInstanceOf(IOException.class);
        assertThat(List.of(write, read, "")).allMatch(token -> keyring.access(token) == Access.NONE);
        assertThat(keyring.access("another")).isEqualTo(Access.WRITE);

        Files.writeString(north.folder().resolve("token"), "");
        assertThatThrownBy(keyring::refresh).isInstanceOf(IOException.class);
        assertThat(List.of("another", "")).allMatch(token -> keyring.access(token) == Access.NONE);
    }

    @Test
    void aNewCertificateThatComesBeforeTheNewTokensBringsNoOldOneBack() throws Exception {
        Path bundle = folder.resolve("bundle");
        Bundle.write(network.folder(), "north", bundle);
        Credentials bundled = Credentials.of(bundle, "north");
        Keyring keyring = new Keyring(bundled);
        issuer(network).replace("north");
        keyring.learn(issuer(network).dispatch().roster().bytes());

        for (String file : List.of("tls.key", "tls.crt", "token")) {
            Files.copy(
                    north.folder().resolve(file), bundled.folder().resolve(file), StandardCopyOption.REPLACE_EXISTING);
        }
        keyring.refresh();
        assertThat(keyring.access(bundled.readToken())).isEqualTo(Access.NONE);
        assertThat(keyring.access(north.token())).isEqualTo(Access.WRITE);
    }

    @Test
    void aCertificateThatTheRegisterMissedInACrashIsRevokedToo() throws IOException {
        Path register = network.folder().resolve("secrets/_authority/issued");
        String before = Files.readString(register);
        issuer(network).replace("south");
        Files.writeString(register, before);

        issuer(network).revoke("south");
        assertThat(new Keyring(north).isRevoked(south.certificate())).isTrue();
    }

    @Test
    void aPeerThatIsNewerThanTheCopyOfSecretsCanBeRevoked() throws Exception {
        X509Certificate real = addALaptopAndPutTheCopyBack();
        issuer(network).revoke("ada");
        assertThat(new Keyring(north).objectionTo(real)).isNotNull();
    }

    @Test
    void alsoIfTheCopyOfTheRegisterIsLostAndItHasGotSecondKeys() throws Exception {
        X509Certificate real = addALaptopAndPutTheCopyBack();
        Files.delete(network.folder().resolve(RegisterCopy.FILE));
        issuer(network).ensure(network.read().peers().keySet());
        issuer(network).revoke("ada");
        assertThat(new Keyring(north).objectionTo(real)).isNotNull();
    }

    @Test
    void itGetsNoSecondKeys() throws IOException {
        addALaptopAndPutTheCopyBack();
        assertThatThrownBy(() -> issuer(network).ensure(List.of("ada"))).hasMessageContaining("ada is missing");
    }

    @Test
    void aStartMakesTheCopyOfTheRegisterThatAnEarlierReleaseDidNot() throws IOException {
        Path copy = network.folder().resolve(RegisterCopy.FILE);
        String expected = Files.readString(copy);
        Files.delete(copy);
        issuer(network).ensure(List.of("north"));
        assertThat(Files.readAllLines(copy))
                .containsExactlyInAnyOrderElementsOf(expected.lines().toList());
    }

    @Test
    void norWhenAnotherPeerIsAdded() throws IOException {
        addALaptopAndPutTheCopyBack();
        issuer(network.laptop("bo")).ensure(List.of("bo"));
        assertThat(issuer(network).issued()).contains("bo").doesNotContain("ada");
    }

    @Test
    void aNetworkThatStartsAfreshGetsNewKeys() throws IOException {
        PrivateFiles.deleteAll(network.folder().resolve("secrets"));
        issuer(network).ensure(List.of("north"));
        assertThat(north.exist()).isTrue();
    }

    @Test
    void aDamagedCopyOfTheRegisterIsNamedAndStopsNoRevocation() throws IOException {
        X509Certificate south = Credentials.of(network.folder(), "south").certificate();
        Files.writeString(network.folder().resolve(RegisterCopy.FILE), "south ???\n");
        assertThatThrownBy(() -> issuer(network).renew()).hasMessageContaining(".issued is damaged");
        issuer(network).revoke("south");
        assertThat(new Keyring(north).objectionTo(south)).isNotNull();
    }

    @Test
    void aLaptopThatIsAddedAfterARenewalByAClockFarAheadIsAccepted() throws IOException {
        inDays(400).renew();
        issuer(network.laptop("ada")).ensure(List.of("ada"));
        assertThat(new Keyring(north)
                        .objectionTo(Credentials.of(network.folder(), "ada").certificate()))
                .isNull();
    }

    @Test
    void aCertificateFromBeforeSuchARenewalIsStillListedWhenItsPeerIsRevoked() throws IOException {
        X509Certificate first = north.certificate();
        inDays(400).renew();
        issuer(network).revoke("north");
        assertThat(north.revoked().serials()).contains(first.getSerialNumber());
    }

    @Test
    void aPeerWhoseFolderIsLostGetsNoNewKeys() throws IOException {
        PrivateFiles.deleteAll(north.folder());
        issuer(network.laptop("west")).ensure(List.of("west"));
        assertThatThrownBy(() -> issuer(network).ensure(List.of("north"))).hasMessageContaining("north is missing");
        assertThat(north.exist()).isFalse();
    }

    private X509Certificate addALaptopAndPutTheCopyBack() throws IOException {
        Path secrets = network.folder().resolve("secrets");
        Path register = secrets.resolve("_authority/issued");
        String before = Files.readString(register);
        network.laptop("ada").students("north", "ada");
        issuer(network).ensure(List.of("ada"));
        X509Certificate real = Credentials.of(network.folder(), "ada").certificate();
        PrivateFiles.deleteAll(secrets.resolve("ada"));
        Files.writeString(register, before);
        return real;
    }

    private Issuer inDays(int days) {
        return new Issuer(network.folder(), network.read(), Clock.offset(Clock.systemUTC(), Duration.ofDays(days)));
    }

    private static Issuer issuer(TestNetwork network) {
        return new Issuer(network.folder(), network.read());
    }

    private static void assertPrivate(Credentials credentials) throws IOException {
        try (var paths = Files.walk(credentials.folder())) {
            for (Path path : paths.toList()) {
                assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
                        .as("%s", path)
                        .endsWith("------");
            }
        }
    }
}
