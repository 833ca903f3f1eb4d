package org.crosswalk.host.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import org.crosswalk.host.credentials.Credentials;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.credentials.Lifetime;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CredentialWatchTest {
    private Duration error = Duration.ZERO;

    @ParameterizedTest
    @ValueSource(ints = {90, 5_000, -400})
    void aRenewalByAWrongClockIsMendedAsSoonAsThatIsPutRight(int days, @TempDir Path folder) throws IOException {
        InstantSource clock = () -> Instant.now().plus(error);
        Issuer issuer = new Issuer(
                folder, new TestNetwork(folder).campus("north").campus("south").read(), clock);
        issuer.ensure(List.of("north"));
        Credentials south = Credentials.of(folder, "south");
        CredentialWatch watch = new CredentialWatch(
                new Keyring(Credentials.of(folder, "north")), () -> issuer.renewIfDue(List.of("north")), clock);

        error = Duration.ofDays(days);
        watch.look();
        assertThat(Lifetime.PEER.isDue(south.certificate(), Instant.now())).isTrue();
        error = Duration.ZERO;
        watch.look();

        assertThat(Lifetime.PEER.isDue(south.certificate(), Instant.now())).isFalse();
        assertThatCode(south.certificate()::checkValidity).doesNotThrowAnyException();
    }
}
