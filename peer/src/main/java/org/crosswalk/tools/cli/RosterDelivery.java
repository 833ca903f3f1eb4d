package org.crosswalk.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import javax.net.ssl.SSLContext;
import org.crosswalk.host.client.StatusSurvey;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.link.Courier;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;

/** Takes the authority's roster to every peer that has a link address, and says how that went. */
final class RosterDelivery {
    private RosterDelivery() {}

    /** Asks the peers what the authority has said before, since it cannot tell by itself that it is an old copy. */
    static void recall(Issuer issuer, Network network) throws IOException, InterruptedException {
        SSLContext tls = issuer.courier();
        Map<String, List<byte[]>> heard = StatusSurvey.each(campuses(network), name -> {
            try {
                return Courier.collect(
                        tls, name, Objects.requireNonNull(network.peer(name).link()));
            } catch (IOException _) {
                // The delivery that follows names it.
                return List.of();
            }
        });
        issuer.recall(heard.values().stream().flatMap(List::stream).toList());
    }

    /** Returns the peers that have confirmed it. */
    static List<String> toAll(Issuer issuer, Network network, PrintWriter out)
            throws IOException, InterruptedException {
        Courier courier = new Courier(issuer.dispatch());
        List<String> campuses = campuses(network);
        Map<String, String> problems = StatusSurvey.each(campuses, name -> {
            try {
                courier.deliver(name, Objects.requireNonNull(network.peer(name).link()));
                return "";
            } catch (IOException e) {
                return Objects.requireNonNullElse(e.getMessage(), "it hung up");
            }
        });
        List<String> told =
                campuses.stream().filter(name -> "".equals(problems.get(name))).toList();
        problems.forEach((name, problem) -> {
            if (!problem.isEmpty()) {
                out.println("Not reached: " + name + " (" + problem + ")");
            }
        });
        out.println(
                told.isEmpty()
                        ? "No peer was reached, so only those that run from this folder know. 'crosswalk renew' tries again."
                        : "Told %d of %d peers that have a link address. The others, and laptops, hear it from their neighbours."
                                .formatted(told.size(), campuses.size()));
        return told;
    }

    private static List<String> campuses(Network network) {
        return network.peers().values().stream()
                .filter(peer -> peer.link() != null)
                .map(Peer::name)
                .toList();
    }
}
