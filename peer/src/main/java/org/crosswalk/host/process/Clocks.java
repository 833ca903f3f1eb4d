package org.crosswalk.host.process;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.StatusSurvey;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.value.Tau;

/** Asks peers for their clocks. An edition that is stamped after them follows all that those peers have done, however wrong a clock is. */
final class Clocks {
    private Clocks() {}

    /** The latest of this machine and of the peers that answer. */
    static long latest(Path folder, Network network) throws IOException {
        try {
            long latest =
                    StatusSurvey.each(network.peers().keySet(), name -> of(folder, network.peer(name)))
                            .values()
                            .stream()
                            .reduce(0L, Math::max);
            return Math.max(latest, Tau.clockAt(System.currentTimeMillis()));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private static long of(Path folder, Peer peer) {
        try {
            return PeerClient.reach(folder, peer).get("/v1/clock").path("clock").asLong();
        } catch (IOException _) {
            return 0;
        }
    }
}
