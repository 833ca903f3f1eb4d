package org.crosswalk.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.crosswalk.credentials.Issuer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** {@code crosswalk revoke}. */
@Command(name = "revoke", description = "Revokes a peer's certificate, so that its neighbours refuse it.")
final class RevokeCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private PeerArguments peer;

    @Option(names = "--replace", description = "Also give the peer a new certificate and new tokens.")
    private boolean replace;

    @Override
    public Integer call() throws IOException {
        Issuer issuer = new Issuer(peer.network.folder, peer.network.read());
        if (replace) {
            issuer.replace(peer.name());
        } else {
            issuer.revoke(peer.name());
        }
        PrintWriter out = spec.commandLine().getOut();
        out.println((replace ? "Replaced the certificate and tokens of " : "Revoked the certificate of ") + peer.name()
                + ".");
        out.println("Peers that run from this folder notice within seconds. To those that run from a bundle, copy "
                + (replace
                        ? "their folders under secrets/: " + peer.name() + ", "
                        : "their file secrets/<peer>/revoked: ")
                + String.join(", ", peer.network.read().neighbours(peer.name())));
        return 0;
    }
}
