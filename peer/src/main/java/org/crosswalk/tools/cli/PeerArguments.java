package org.crosswalk.tools.cli;

import java.io.IOException;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.client.RemoteTables;
import org.crosswalk.host.client.TablesInForce;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** The first two arguments of a command that concerns one peer. */
final class PeerArguments {
    @Mixin
    NetworkArgument network;

    @Parameters(index = "1", paramLabel = "PEER", description = "The peer's name.")
    private String name;

    /** Fails with a message for the user if the network has no such peer. */
    String name() {
        return network.peer(name).name();
    }

    PeerClient client() throws IOException {
        return network.client(name);
    }

    /** As the peer runs them. */
    RemoteTables tables() throws IOException {
        return TablesInForce.of(tablesInFolder());
    }

    RemoteTables tablesInFolder() throws IOException {
        return new RemoteTables(network.peer(name), client());
    }
}
