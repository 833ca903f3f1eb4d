package org.crosswalk.tools.cli;

import java.io.IOException;
import java.nio.file.Path;
import org.crosswalk.host.client.Informants;
import org.crosswalk.host.client.PeerClient;
import org.crosswalk.host.definition.DefinitionException;
import org.crosswalk.host.process.Applied;
import org.crosswalk.model.api.TransactionId;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Parameters;

/** The first argument of most commands. */
final class NetworkArgument {
    @Parameters(index = "0", paramLabel = "NETWORK", description = "The folder that holds peers/ and mappings/.")
    Path folder;

    private @Nullable Network network;
    private @Nullable Network inForce;

    Network read() {
        if (network == null) {
            network = new Applied(folder).inFolder();
        }
        return network;
    }

    /** For commands that only call peers. Those run on while the folder has a mistake that has not been applied. */
    Network running() {
        try {
            return inForce == null ? read() : inForce;
        } catch (DefinitionException mistake) {
            try {
                inForce = new Applied(folder).inForce(() -> {
                    throw mistake;
                });
                return inForce;
            } catch (IOException _) {
                throw mistake;
            }
        }
    }

    /** Fails with a message for the user if there is none of this name. */
    Peer peer(String name) {
        return running().peer(name);
    }

    /** The peer that committed the transaction with this id. */
    String originOf(String transaction) {
        return TransactionId.parse(transaction)
                .map(TransactionId::origin)
                .orElseThrow(
                        () -> new IllegalArgumentException(
                                "'" + transaction
                                        + "' is not the id of a transaction of this network, which is a peer's name, a colon and a number"));
    }

    Informants informants() {
        return Informants.of(folder, running());
    }

    PeerClient client(String name) throws IOException {
        return PeerClient.of(folder, peer(name));
    }
}
