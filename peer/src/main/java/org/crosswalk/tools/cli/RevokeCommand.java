package org.crosswalk.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.process.Bundle;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code crosswalk revoke}. */
@Command(name = "revoke", description = "Revokes a peer's certificate, so that all peers and clients refuse it.")
final class RevokeCommand extends RosterCommand {
    @Parameters(index = "1", paramLabel = "PEER", description = "The peer's name. It may have been retired.")
    private String peer;

    @Option(names = "--replace", description = "Also give the peer a new certificate and new tokens.")
    private boolean replace;

    @Override
    void change(Issuer issuer, PrintWriter out) throws IOException {
        if (replace) {
            issuer.replace(peer);
            Bundle.dropOutdatedPeople(network.folder, peer);
            out.println("Replaced the certificate and tokens of %s. If it runs from a bundle, copy secrets/%1$s there."
                    .formatted(peer));
        } else {
            issuer.revoke(peer);
            out.println("Revoked the certificate of " + peer + ".");
        }
    }

    @Override
    boolean mustReachAPeer() {
        return false;
    }
}
