package org.crosswalk.host.credentials;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Clock;
import java.time.Duration;
import java.util.List;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x509.Extension;
import org.crosswalk.host.process.Bundle;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** North's address changes where the authority is. Its bundle is not changed yet, so it still listens at the old one. */
class NewHostTest {
    private TestNetwork network;
    private Credentials bundled;
    private Keyring running;

    @BeforeEach
    void bundle(@TempDir Path folder) throws IOException {
        network = new TestNetwork(folder.resolve("network"));
        network.peer("north", "api = \"old.test:7001\"\n");
        new Issuer(network.folder(), network.read()).ensure(List.of("north"));
        Bundle.write(network.folder(), "north", folder.resolve("bundle"));
        bundled = Credentials.of(folder.resolve("bundle"), "north");
        running = new Keyring(bundled);
    }

    @Test
    void aNewPortChangesNoName() throws Exception {
        moveTo("old.test:7003", 0);
        assertVouchedFor("old.test");
    }

    @Test
    void bothHostsAreNamedAfterAMove() throws Exception {
        moveTo("new.test:7001", 0);
        assertVouchedFor("new.test", "old.test");
    }

    @Test
    void alsoOnceItsKeyHasBeenReplaced() throws Exception {
        moveTo("new.test:7001", 0);
        new Issuer(network.folder(), network.read()).replace("north");
        bundled = Credentials.of(network.folder(), "north");
        running = new Keyring(bundled);
        assertVouchedFor("new.test", "old.test");
    }

    @Test
    void andAllThreeAfterASecond() throws Exception {
        moveTo("new.test:7001", 0);
        moveTo("192.0.2.1:7001", 1);
        assertVouchedFor("192.0.2.1", "old.test", "new.test");
    }

    @Test
    void theOldOneGoesOnceItsLastCertificateHasExpired() throws Exception {
        moveTo("new.test:7001", 0);
        moveTo("new.test:7001", 170);
        assertVouchedFor("new.test", "old.test");
        moveTo("new.test:7001", 181);
        assertVouchedFor("new.test");
    }

    private void moveTo(String api, int day) throws IOException, GeneralSecurityException {
        network.peer("north", "api = \"" + api + "\"\n");
        Issuer issuer =
                new Issuer(network.folder(), network.read(), Clock.offset(Clock.systemUTC(), Duration.ofDays(day)));
        issuer.renew();
        assertThat(issuer.renewIfDue()).isFalse();
        running.learn(issuer.dispatch().roster().bytes());
    }

    private void assertVouchedFor(String... hosts) throws IOException {
        assertThat(Hosts.namedIn(running.certificate())).containsExactly(hosts);
        assertThat(bundled.authority().getExtensionValue(Extension.nameConstraints.getId()))
                .isEqualTo(new DEROctetString(Hosts.only(List.of(hosts))).getEncoded());
    }
}
