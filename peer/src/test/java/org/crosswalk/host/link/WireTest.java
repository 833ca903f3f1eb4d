package org.crosswalk.host.link;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.Socket;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.List;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.credentials.Roster;
import org.crosswalk.host.process.TestNetwork;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Spells out the link's own messages. To change one, raise the version that it has. The lab pins the engine's frames. */
@Timeout(120)
class WireTest {
    @Test
    void theMessagesAreThoseOfTheirVersion(@TempDir Path folder) throws Exception {
        Network network = new TestNetwork(folder).campus("north").read();
        Issuer issuer = new Issuer(folder, network);
        issuer.ensure(List.of("north"));
        issuer.renew();
        Issuer.Dispatch dispatch = issuer.dispatch();
        Peer.Address link = requireNonNull(network.peer("north").link());
        try (End north = new End(folder, network, "north").open()) {
            north.sockets.loop().submit(() -> {}).sync();
            try (Socket socket = dispatch.tls().getSocketFactory().createSocket(link.host(), link.port())) {
                assertThat(HexFormat.of().formatHex(socket.getInputStream().readNBytes(17)))
                        .isEqualTo("0000000d01%08x%016x".formatted(Wire.VERSION, Roster.numberOf(dispatch.roster())));
            }
        }
        assertThat(new byte[] {Wire.HELLO, Wire.PING, Wire.FRAME, Wire.KEEP, Wire.ROSTER, Wire.RECALL})
                .containsExactly(1, 2, 3, 4, 5, 6);
        assertThat(new String(dispatch.roster().bytes(), US_ASCII)).matches("""
                crosswalk roster, format 1
                number \\d+
                time \\d{4}-\\d\\d-\\d\\dT[\\d:.]+Z
                authority MII[\\w+/=]+
                revocations MII[\\w+/=]+
                peer north MII[\\w+/=]+
                signature [\\w+/=]{344}
                """);
    }
}
