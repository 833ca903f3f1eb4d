package org.crosswalk.host.credentials;

import com.google.common.primitives.Bytes;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralSubtree;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;

/** The hosts of the peers' {@code api} addresses, as certificates name them. */
final class Hosts {
    /** Reserved by RFC 2606, so nobody has it. */
    private static final String NO_NAME = "invalid";

    private Hosts() {}

    static String of(Peer peer) {
        return plain(peer.api().host());
    }

    static List<String> of(Network network) {
        return network.peers().values().stream().map(Hosts::of).toList();
    }

    static GeneralName nameOf(String host) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        return address == null ? new GeneralName(GeneralName.dNSName, host) : ip(address);
    }

    static boolean isNamedIn(X509Certificate certificate, Peer peer) throws IOException {
        return namedIn(certificate).contains(of(peer));
    }

    /** The one that its peer had when it was made comes first. */
    static List<String> namedIn(X509Certificate certificate) throws IOException {
        try {
            return Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.<List<?>>of()).stream()
                    .map(name -> plain(String.valueOf(name.get(1))))
                    .toList();
        } catch (CertificateParsingException e) {
            throw new IOException("the certificate of " + Tls.peerName(certificate) + " is damaged", e);
        }
    }

    /**
     * Permits these hosts and no others. RFC 5280 leaves a kind of name free unless it is mentioned, and takes a domain to
     * include all below it, so both are ruled out in so many words.
     */
    static NameConstraints only(List<String> named) {
        List<String> hosts = named.stream().distinct().sorted().toList();
        List<GeneralName> domains = new ArrayList<>();
        List<GeneralName> addresses = new ArrayList<>();
        List<GeneralName> excluded = new ArrayList<>();
        for (String host : hosts) {
            byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
            if (address != null) {
                byte[] mask = new byte[address.length];
                Arrays.fill(mask, (byte) -1);
                addresses.add(ip(Bytes.concat(address, mask)));
            } else {
                domains.add(new GeneralName(GeneralName.dNSName, host));
                if (hosts.stream().noneMatch(other -> other.endsWith("." + host))) {
                    excluded.add(new GeneralName(GeneralName.dNSName, "." + host));
                }
            }
        }
        if (domains.isEmpty()) {
            domains.add(new GeneralName(GeneralName.dNSName, NO_NAME));
        }
        if (addresses.isEmpty()) {
            excluded.addAll(List.of(ip(new byte[2 * 4]), ip(new byte[2 * 16])));
        }
        domains.addAll(addresses);
        return new NameConstraints(subtrees(domains), excluded.isEmpty() ? null : subtrees(excluded));
    }

    /** One spelling for each host. */
    private static String plain(String host) {
        byte[] address = NetUtil.createByteArrayFromIpAddressString(host);
        return address == null ? host.toLowerCase(Locale.ROOT) : NetUtil.bytesToIpAddress(address);
    }

    private static GeneralName ip(byte[] octets) {
        return new GeneralName(GeneralName.iPAddress, new DEROctetString(octets));
    }

    private static GeneralSubtree[] subtrees(List<GeneralName> names) {
        return names.stream().map(GeneralSubtree::new).toArray(GeneralSubtree[]::new);
    }
}
