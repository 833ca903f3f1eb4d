package org.crosswalk.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.crosswalk.credentials.Issuer;
import org.crosswalk.network.Network;
import org.crosswalk.process.Applied;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

/** {@code crosswalk revoke}. */
@Command(name = "revoke", description = "Revokes a peer's certificate, so that all peers and clients refuse it.")
final class RevokeCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private NetworkArgument network;

    @Parameters(index = "1", paramLabel = "PEER", description = "The peer's name. It may have been retired.")
    private String peer;

    @Option(names = "--replace", description = "Also give the peer a new certificate and new tokens.")
    private boolean replace;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        Network inForce = new Applied(network.folder).inForce(network::read);
        Issuer issuer = new Issuer(network.folder, inForce);
        if (replace) {
            issuer.replace(peer);
            out.println("Replaced the certificate and tokens of %s. If it runs from a bundle, copy secrets/%1$s there."
                    .formatted(peer));
        } else {
            issuer.revoke(peer);
            out.println("Revoked the certificate of " + peer + ".");
        }
        Delivery.toAll(issuer, inForce, out);
        return 0;
    }
}
