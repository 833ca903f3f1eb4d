package org.crosswalk.host.process;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.model.network.Network;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Peers start without a word if the rehearsal fails, so nothing else would notice. */
@Timeout(300)
class RehearsalTest {
    @Test
    void itsEditsAndQueriesAreTaken(@TempDir Path folder) throws Exception {
        Network network = RehearsedNetwork.write(folder);
        new Issuer(folder, network).ensure(RehearsedNetwork.PEERS);
        List<RunningPeer> peers = new ArrayList<>();
        try {
            for (String name : RehearsedNetwork.PEERS) {
                peers.add(RunningPeer.start(folder, network, name, folder.resolve("data-" + name)));
            }
            Map<String, PeerClient> clients = Rehearsal.clients(folder, network);
            assertThat(Rehearsal.exercise(clients, Rehearsal.FEWEST_ROUNDS))
                    .as("the part that is refused")
                    .isLessThan(0.25);
            for (RehearsedCampus campus : RehearsedNetwork.CAMPUSES) {
                String revised = "SELECT name FROM student WHERE number LIKE '" + campus.name() + "-%'";
                assertThat(clients.get(campus.name()).query(List.of(revised)).toString())
                        .contains("Zoë");
            }
        } finally {
            for (RunningPeer peer : peers) {
                peer.close();
            }
        }
    }
}
