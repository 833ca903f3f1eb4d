package org.crosswalk.host.process;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.StatusSurvey;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.crosswalk.model.value.Tau;

/** Asks peers for their clocks. An edition that is stamped after them follows all that those peers have done, however wrong a clock is. */
public final class Clocks {
    private interface Question {
        long ask(PeerClient client) throws IOException;
    }

    private static final Pattern DEFINITION = Pattern.compile("(\\d+)-\\p{XDigit}+");

    private Clocks() {}

    /** The latest of this machine and of the peers that answer. */
    static long latest(Path folder, Network network) throws IOException {
        long latest = ask(
                        folder,
                        network,
                        client -> client.get("/v1/clock").path("clock").asLong())
                .values()
                .stream()
                .reduce(0L, Math::max);
        return Math.max(latest, Tau.clockAt(System.currentTimeMillis()));
    }

    /** For each peer that of the edition which it runs. */
    static Map<String, Long> ofEditions(Path folder, Network network) throws IOException {
        return ask(
                folder,
                network,
                client -> clockOf(client.get("/v1/status").path("definition").asText()));
    }

    /** That of the edition which a status names. Releases that had no editions name their definition otherwise. */
    public static long clockOf(String definition) {
        Matcher named = DEFINITION.matcher(definition);
        return named.matches() ? Long.parseLong(named.group(1)) : 0;
    }

    /** A peer that does not answer has 0. */
    private static Map<String, Long> ask(Path folder, Network network, Question question) throws IOException {
        try {
            return StatusSurvey.each(network.peers().keySet(), name -> ask(folder, network.peer(name), question));
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }

    private static long ask(Path folder, Peer peer, Question question) {
        try {
            return question.ask(PeerClient.reach(folder, peer));
        } catch (IOException _) {
            return 0;
        }
    }
}
