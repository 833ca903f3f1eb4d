package org.crosswalk.host.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.crosswalk.model.network.Network;

/** The peers that are asked in order to trace something. They answer as the API does. */
public interface Informants {
    /** {@code with} are the transactions in which it was sent to that peer. */
    JsonNode receipt(String peer, String transaction, List<String> with) throws IOException;

    JsonNode premises(String peer, String transaction, String mapping, String witness) throws IOException;

    /** The running peers of a network, with the tokens in its folder. */
    static Informants of(Path folder, Network network) {
        return new Informants() {
            @Override
            public JsonNode receipt(String peer, String transaction, List<String> with) throws IOException {
                PeerClient client = PeerClient.reach(folder, network.peer(peer));
                return with.equals(List.of(transaction))
                        ? client.receipt(transaction)
                        : client.receipt(transaction, with);
            }

            @Override
            public JsonNode premises(String peer, String transaction, String mapping, String witness)
                    throws IOException {
                return PeerClient.reach(folder, network.peer(peer)).premises(transaction, mapping, witness);
            }
        };
    }
}
