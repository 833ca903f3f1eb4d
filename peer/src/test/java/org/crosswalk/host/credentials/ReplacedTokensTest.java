package org.crosswalk.host.credentials;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Collections2;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import org.crosswalk.host.credentials.Keyring.Access;
import org.crosswalk.host.definition.NetworkReader;
import org.crosswalk.host.process.Bundle;
import org.crosswalk.host.process.TestNetwork;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** In whatever order a replaced peer's files come, its new tokens work in the end and its old ones never do. */
class ReplacedTokensTest {
    private static final String BY_HAND = "written-by-hand";

    @TempDir
    Path folder;

    private Credentials old;
    private Credentials fresh;
    private Credentials running;
    private Keyring keyring;
    private byte[] roster;
    private long copies;

    @BeforeEach
    void replace() throws Exception {
        Path net = new TestNetwork(folder.resolve("net")).campus("north").folder();
        Issuer issuer = new Issuer(net, NetworkReader.read(net));
        issuer.ensure(List.of("north"));
        Bundle.write(net, "north", folder.resolve("old"));
        Bundle.write(net, "north", folder.resolve("running"));
        old = Credentials.of(folder.resolve("old"), "north");
        running = Credentials.of(folder.resolve("running"), "north");
        fresh = Credentials.of(net, "north");
        keyring = new Keyring(running);
        Files.writeString(running.folder().resolve("read-token"), BY_HAND);
        Files.setLastModifiedTime(running.folder().resolve("read-token"), FileTime.fromMillis(1));
        keyring.refresh();
        // A roster has its time in whole seconds.
        Thread.sleep(1100);
        issuer.replace("north");
        roster = issuer.dispatch().roster().bytes();
    }

    @Test
    void theTokenComesBeforeTheRoster() throws Exception {
        copy(fresh, "token");
        keyring.learn(roster);
        copy(fresh, "tls.key", "tls.crt");

        assertThat(keyring.access(fresh.token())).isEqualTo(Access.WRITE);
        assertThat(keyring.access(old.readToken())).isEqualTo(Access.NONE);
        assertThat(keyring.access(BY_HAND)).isEqualTo(Access.NONE);
    }

    @Test
    void anOldCopyIsPutBackInBetween() throws Exception {
        keyring.learn(roster);
        copy(fresh, "tls.key", "tls.crt", "token");
        copy(old, "tls.key", "tls.crt", "token");
        assertThat(keyring.access(old.token())).isEqualTo(Access.NONE);

        copy(fresh, "tls.key", "tls.crt");
        assertThat(keyring.access(old.token())).isEqualTo(Access.NONE);
        copy(fresh, "token");
        assertThat(keyring.access(fresh.token())).isEqualTo(Access.WRITE);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void oneThatWasWrittenByHandStaysRefusedAfterARestart(boolean hasHeard) throws Exception {
        if (hasHeard) {
            keyring.learn(roster);
        }
        for (String file : List.of("tls.key", "tls.crt")) {
            Files.copy(fresh.folder().resolve(file), running.folder().resolve(file), REPLACE_EXISTING);
        }
        keyring = new Keyring(running);
        keyring.learn(roster);
        assertThat(keyring.access(BY_HAND)).isEqualTo(Access.NONE);

        Files.writeString(running.folder().resolve("read-token"), "another");
        assertThat(new Keyring(running).access("another")).isEqualTo(Access.READ);
    }

    @Test
    void itRestartsAtAnyPointOfACopyInAnyOrder() throws Exception {
        for (List<String> order : Collections2.permutations(List.of("roster", "token", "tls.crt"))) {
            for (String last : order) {
                Path folder = this.folder.resolve(String.join("-", order) + "-" + last);
                Bundle.write(this.folder.resolve("old"), "north", folder);
                running = Credentials.of(folder, "north");
                keyring = new Keyring(running);
                for (String file : order) {
                    copy(fresh, file.equals("tls.crt") ? new String[] {"tls.key", file} : new String[] {file});
                    keyring = file.equals(last) ? new Keyring(running) : keyring;
                }

                assertThat(keyring.access(fresh.token())).as("%s", folder).isEqualTo(Access.WRITE);
                assertThat(keyring.access(old.readToken())).as("%s", folder).isEqualTo(Access.NONE);
                copy(fresh, "read-token");
                assertThat(keyring.access(fresh.readToken())).as("%s", folder).isEqualTo(Access.READ);
            }
        }
    }

    private void copy(Credentials from, String... files) throws Exception {
        for (String file : files) {
            Path copy = Files.copy(from.folder().resolve(file), running.folder().resolve(file), REPLACE_EXISTING);
            Files.setLastModifiedTime(copy, FileTime.fromMillis(++copies * 1000));
        }
        keyring.refresh();
    }
}
