package org.crosswalk.host.client;

import java.net.InetAddress;
import java.net.URI;
import org.crosswalk.model.network.Peer;

/** The rule, shared by a peer and its clients, for how its API is spoken. */
public final class Addresses {
    private Addresses() {}

    /** It goes by the address as written, so that a peer and a client with different resolvers still agree. */
    public static boolean isLoopback(Peer.Address address) {
        try {
            return address.host().equalsIgnoreCase("localhost")
                    || InetAddress.ofLiteral(address.host()).isLoopbackAddress();
        } catch (IllegalArgumentException _) {
            return false;
        }
    }

    public static URI apiUri(Peer peer) {
        String host = peer.api().host();
        boolean bareIpv6 = host.contains(":") && !host.startsWith("[");
        URI uri = URI.create((isLoopback(peer.api()) ? "http://" : "https://")
                + (bareIpv6 ? "[" + host + "]" : host)
                + ":"
                + peer.api().port());
        if (uri.getHost() == null) {
            throw new IllegalArgumentException(
                    "cannot call %s at the host %s; 'crosswalk check' says why".formatted(peer.name(), host));
        }
        return uri;
    }
}
