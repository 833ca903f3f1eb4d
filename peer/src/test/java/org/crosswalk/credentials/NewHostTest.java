package org.crosswalk.credentials;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import org.crosswalk.network.Peer;
import org.crosswalk.process.Bundle;
import org.crosswalk.process.TestNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** North's address changes where the authority is. Its bundle is not changed yet, so it still listens at the old one. */
class NewHostTest {
    @TempDir
    Path folder;

    @Test
    void itsCertificateNamesTheOldHostAfterANewPort() throws Exception {
        assertThat(namesTheOldHostAfterAMoveTo("old.test:7003")).isTrue();
    }

    @Test
    @ExpectedToFail("a peer serves the roster's newest certificate, wherever it listens")
    void andAfterANewHost() throws Exception {
        assertThat(namesTheOldHostAfterAMoveTo("new.test:7001")).isTrue();
    }

    private boolean namesTheOldHostAfterAMoveTo(String api) throws IOException, GeneralSecurityException {
        TestNetwork network = new TestNetwork(folder.resolve("network"));
        network.peer("north", "api = \"old.test:7001\"\n");
        Peer old = network.read().peer("north");
        new Issuer(network.folder(), network.read()).ensure(List.of("north"));
        Bundle.write(network.folder(), "north", folder.resolve("bundle"));
        Keyring running = new Keyring(Credentials.of(folder.resolve("bundle"), "north"));

        network.peer("north", "api = \"" + api + "\"\n");
        Issuer issuer = new Issuer(network.folder(), network.read());
        issuer.renew();
        running.learn(issuer.dispatch().roster().bytes());
        return Hosts.isNamedIn(running.certificate(), old);
    }
}
