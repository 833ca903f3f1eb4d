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
import picocli.CommandLine.Spec;

/** {@code crosswalk renew}. */
@Command(
        name = "renew",
        description =
                "Renews the certificates if they are due, and brings them and all revocations to the running peers.")
final class RenewCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    private NetworkArgument network;

    @Option(names = "--now", description = "Renew them even if they are not due.")
    private boolean now;

    @Override
    public Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        Network inForce = new Applied(network.folder).inForce(network::read);
        Issuer issuer = new Issuer(network.folder, inForce);
        if (now) {
            issuer.renew();
        }
        if (now || issuer.renewIfDue()) {
            out.println("Renewed the certificates.");
        }
        return Delivery.toAll(issuer, inForce, out).isEmpty() ? 1 : 0;
    }
}
