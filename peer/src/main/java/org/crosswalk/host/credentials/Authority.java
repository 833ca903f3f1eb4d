package org.crosswalk.host.credentials;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HexFormat;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import javax.net.ssl.SSLContext;
import org.bouncycastle.asn1.DEROctetString;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;
import org.jspecify.annotations.Nullable;

/** The network's certificate authority, opened for one change. Its folder stays on the machine where it was made. */
final class Authority {
    private static final String KEY = "ca.key";
    private static final SecureRandom RANDOM = new SecureRandom();

    final IdRanges idRanges;

    private final Path folder;
    private final Path networkFolder;
    private final Signer signer;
    private final Register register;
    private X509Certificate certificate;
    private Revoked revoked;
    private @Nullable RegisterCopy copy;

    Authority(Path folder, Path networkFolder, Instant now) throws IOException, GeneralSecurityException {
        this.networkFolder = networkFolder;
        this.folder = folder;
        certificate = Pem.certificate(folder.resolve(Credentials.AUTHORITY_CERTIFICATE));
        signer = new Signer(new KeyPair(certificate.getPublicKey(), Pem.privateKey(folder.resolve(KEY), "RSA")), now);
        register = new Register(folder.resolve("issued"));
        revoked = Revoked.in(folder);
        idRanges = new IdRanges(folder.resolve("id-ranges"));
    }

    static void create(Path folder, Network network, Instant now) throws IOException, GeneralSecurityException {
        KeyPair keys = Signer.newAuthorityKeys();
        PrivateFiles.writeFolder(
                folder,
                Map.of(
                        KEY,
                        Pem.of(keys.getPrivate()),
                        Credentials.AUTHORITY_CERTIFICATE,
                        Pem.of(new Signer(keys, now).authority(Hosts.only(Hosts.of(network)))),
                        Credentials.NETWORK_KEY,
                        newSecret(),
                        Credentials.REVOKED,
                        ""));
    }

    static String newSecret() {
        byte[] bytes = new byte[32];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes) + "\n";
    }

    /** One of the files that every peer has a copy of. */
    String shared(String file) throws IOException {
        return Files.readString(folder.resolve(file));
    }

    boolean hasIssuedTo(String peer) {
        return register.newest(peer) != null;
    }

    /** Whether it has issued to the peer, even if it is an old copy that has forgotten so. */
    boolean hasEverIssuedTo(String peer) throws IOException {
        return hasIssuedTo(peer) || !copy().of(peer).isEmpty();
    }

    /** Enters those certificates, if it has. It is done only to revoke them: they may have been revoked already, and must not be renewed. */
    void enterForgotten(String peer) throws IOException {
        if (!hasIssuedTo(peer)) {
            copy().of(peer).forEach(register::add);
        }
    }

    private RegisterCopy copy() throws IOException {
        copy = copy == null ? new RegisterCopy(networkFolder, certificate.getPublicKey()) : copy;
        return copy;
    }

    void updateCopy() throws IOException, GeneralSecurityException {
        copy().update(register, signer.now());
    }

    boolean hasRevoked(String peer) {
        X509Certificate newest = register.newest(peer);
        return newest != null && revoked.contains(newest);
    }

    /** Enters the certificate in a peer's folder, which the register may lack after a crash, or if it is an old copy. */
    void enter(String peer, Credentials credentials) throws IOException, GeneralSecurityException {
        try {
            if (credentials.hasCertificate()) {
                enter(credentials.certificate());
            }
        } catch (IOException | GeneralSecurityException e) {
            // A damaged file must not stop the revocation or replacement that mends it.
            if (!hasIssuedTo(peer)) {
                throw e;
            }
        }
    }

    /** Takes up the revocations and certificates of a roster that it has signed, and may have forgotten since. */
    void recall(byte[] said, Collection<String> peers) throws IOException, GeneralSecurityException {
        Roster roster = Roster.read(said, certificate.getPublicKey());
        revoke(Revoked.listedIn(roster.revocations()));
        for (String peer : peers) {
            X509Certificate listed = roster.certificateOf(peer);
            if (listed != null) {
                enter(listed);
            }
        }
    }

    private void enter(X509Certificate found) throws GeneralSecurityException {
        List<X509Certificate> known = register.all(Tls.peerName(found));
        boolean isNew = known.stream().map(X509Certificate::getPublicKey).noneMatch(found.getPublicKey()::equals);
        if (isNew && (known.isEmpty() || !revoked.contains(found))) {
            found.verify(certificate.getPublicKey());
            register.add(found);
        }
    }

    /** Whether it knows of a revocation that its roster does not list. */
    boolean hasNews() throws IOException, GeneralSecurityException {
        Roster last = roster();
        return last != null && !Revoked.listedIn(last.revocations()).covers(revoked);
    }

    boolean isDue(Peer peer) throws IOException {
        X509Certificate newest = register.newest(peer.name());
        return newest != null && isDue(newest, peer, revoked, signer.now());
    }

    /** Whether a peer's certificate is to be renewed. */
    static boolean isDue(X509Certificate certificate, Peer peer, Revoked revoked, Instant now) throws IOException {
        return !revoked.contains(certificate)
                && (Lifetime.PEER.isDue(certificate, now) || !Hosts.isNamedIn(certificate, peer));
    }

    /** The files of a peer's folder that can be replaced: its tokens, and a key with a certificate for its name. */
    Map<String, String> issue(Peer peer) throws IOException, GeneralSecurityException {
        KeyPair keys = Signer.newPeerKeys();
        BigInteger first = signer.firstLineOf(peer.name());
        BigInteger line = hasIssuedTo(peer.name()) || revoked.hasLine(first) ? Signer.newLine() : first;
        X509Certificate issued = signer.certificate(peer.name(), keys.getPublic(), line, Hosts.nameOf(Hosts.of(peer)));
        register.add(issued);
        return Map.of(
                Credentials.TOKEN, TokenKeys.newToken(line),
                Credentials.READ_TOKEN, TokenKeys.newToken(line),
                Credentials.TLS_KEY, Pem.of(keys.getPrivate()),
                Credentials.TLS_CERTIFICATE, Pem.of(issued));
    }

    /**
     * A renewal is for the same key, so nothing secret has to travel.
     *
     * @param mayListenStill whether the peer may still be at a former host, as a bundle is until it is changed. That is then named too,
     *     until the last certificate that was made for it has expired
     */
    void renew(Peer peer, boolean mayListenStill) throws IOException, GeneralSecurityException {
        X509Certificate last = register.newest(peer.name());
        if (last != null && !revoked.contains(last)) {
            Set<String> hosts = new LinkedHashSet<>(List.of(Hosts.of(peer)));
            for (X509Certificate earlier : register.all(peer.name())) {
                if (mayListenStill && Lifetime.PEER.isWithin(earlier, signer.now())) {
                    Hosts.namedIn(earlier).stream().findFirst().ifPresent(hosts::add);
                }
            }
            GeneralName[] names = hosts.stream().map(Hosts::nameOf).toArray(GeneralName[]::new);
            register.add(signer.renewal(last, names));
        }
    }

    /** Lists each of the peer's certificates, since other programs do not know of lines. */
    void revoke(String peer) throws IOException {
        revoke(new Revoked(register.all(peer).stream()
                .map(X509Certificate::getSerialNumber)
                .collect(Collectors.toSet())));
    }

    private void revoke(Revoked more) throws IOException {
        revoked = revoked.plus(more);
        PrivateFiles.writeForFoldersOwner(folder.resolve(Credentials.REVOKED), revoked.text());
    }

    /** Whether its own certificate is fresh, and is for just this network's hosts. */
    boolean fits(Network network) throws IOException {
        return !Lifetime.AUTHORITY.isDue(certificate, signer.now())
                && Arrays.equals(
                        certificate.getExtensionValue(Extension.nameConstraints.getId()),
                        new DEROctetString(constraints(network)).getEncoded());
    }

    private NameConstraints constraints(Network network) throws IOException {
        List<String> hosts = new ArrayList<>(Hosts.of(network));
        for (String peer : network.peers().keySet()) {
            X509Certificate newest = register.newest(peer);
            if (newest != null && !revoked.contains(newest)) {
                hosts.addAll(Hosts.namedIn(newest));
            }
        }
        return Hosts.only(hosts);
    }

    @Nullable
    Roster roster() throws IOException {
        return Roster.in(folder);
    }

    Roster publish(Network network) throws IOException, GeneralSecurityException {
        saveRegister();
        if (!fits(network)) {
            certificate = signer.authority(constraints(network));
        }
        List<X509Certificate> peers = new ArrayList<>();
        for (String peer : network.peers().keySet()) {
            X509Certificate newest = register.newest(peer);
            if (newest != null) {
                peers.add(newest);
            }
        }
        // By the clock, so that an authority which is put back from a copy still outranks what it had said since.
        long number = Math.max(Roster.numberOf(roster()) + 1, signer.now().toEpochMilli());
        Roster roster = Roster.sign(
                number,
                signer.now(),
                certificate,
                signer.revocations(number, revoked),
                peers,
                signer.keys().getPrivate());
        PrivateFiles.writeForFoldersOwner(folder.resolve(Credentials.ROSTER), new String(roster.bytes(), US_ASCII));
        PrivateFiles.writeForFoldersOwner(folder.resolve(Credentials.AUTHORITY_CERTIFICATE), Pem.of(certificate));
        return roster;
    }

    void saveRegister() throws IOException, GeneralSecurityException {
        register.save(signer.now());
    }

    /** TLS under the authority's own name, with a key that is never written down. */
    SSLContext courier() throws IOException, GeneralSecurityException {
        KeyPair keys = Signer.newPeerKeys();
        return Tls.forCourier(
                keys.getPrivate(),
                signer.certificate(Issuer.AUTHORITY, keys.getPublic(), Signer.newLine()),
                certificate);
    }
}
