package org.crosswalk.tools.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.util.concurrent.Callable;
import org.crosswalk.host.credentials.Issuer;
import org.crosswalk.host.process.Applied;
import org.crosswalk.model.network.Network;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that changes the authority's roster, and then takes it to the peers of the definition that is in force. */
abstract class RosterCommand implements Callable<Integer> {
    @Spec
    private CommandSpec spec;

    @Mixin
    NetworkArgument network;

    abstract void change(Issuer issuer, PrintWriter out) throws IOException;

    abstract boolean mustReachAPeer();

    @Override
    public final Integer call() throws IOException, InterruptedException {
        PrintWriter out = spec.commandLine().getOut();
        Network inForce = new Applied(network.folder).inForce(network::read);
        Issuer issuer = new Issuer(network.folder, inForce);
        RosterDelivery.recall(issuer, inForce);
        change(issuer, out);
        return RosterDelivery.toAll(issuer, inForce, out).isEmpty() && mustReachAPeer() ? 1 : 0;
    }
}
