package org.crosswalk.host.credentials;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.SignatureException;
import java.time.InstantSource;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import org.crosswalk.model.network.Network;
import org.crosswalk.model.network.Peer;

/** Makes, renews, replaces and revokes the credentials under {@code NETWORK/secrets}, one process at a time. */
public final class Issuer {
    /** The name of the authority's folder, and its name on a link. No peer's name starts with an underscore. */
    public static final String AUTHORITY = "_authority";

    private final Path networkFolder;
    private final Network network;
    private final InstantSource clock;
    private final Path secrets;
    private final Path authorityFolder;

    /** What it takes to bring the roster to peers on other machines. */
    public record Dispatch(Roster roster, SSLContext tls) {}

    public Issuer(Path networkFolder, Network network) {
        this(networkFolder, network, InstantSource.system());
    }

    public Issuer(Path networkFolder, Network network, InstantSource clock) {
        this.networkFolder = networkFolder;
        this.network = network;
        this.clock = clock;
        this.secrets = networkFolder.resolve("secrets");
        this.authorityFolder = secrets.resolve(AUTHORITY);
    }

    /**
     * If one of these peers has no credentials, makes them for every peer of the network that has never had any. It also
     * does {@link #renewIfDue(Collection)}.
     */
    public void ensure(Collection<String> needed) throws IOException {
        if (needed.stream().allMatch(this::hasCredentials)) {
            renewIfDue(needed);
            if (Files.isWritable(authorityFolder) && !Files.exists(networkFolder.resolve(RegisterCopy.FILE))) {
                withAuthority(() -> {
                    authority().updateCopy();
                    return true;
                });
            }
            return;
        }
        PrivateFiles.underLock(PrivateFiles.createFolder(secrets), () -> {
            if (!Files.exists(authorityFolder) && issued().isEmpty()) {
                Authority.create(authorityFolder, network, clock.instant());
            }
            Authority authority = authority();
            for (String peer : needed) {
                if (!hasCredentials(peer) && authority.hasEverIssuedTo(peer)) {
                    throw new IOException(
                            ("%s is missing, and new keys could not read the log that %s has left with its"
                                            + " neighbours. Put it back from a copy or from its bundle, or retire %2$s and add"
                                            + " the peer under a new name")
                                    .formatted(credentials(peer).folder(), peer));
                }
            }
            Roster roster = authority.roster();
            if (roster == null || isAnyDue(authority)) {
                roster = renewAll(authority);
            }
            for (Peer peer : network.peers().values()) {
                if (!hasCredentials(peer.name()) && !authority.hasEverIssuedTo(peer.name())) {
                    create(authority, peer, roster);
                }
            }
            authority.saveRegister();
            authority.updateCopy();
            return true;
        });
    }

    /**
     * Renews all certificates if one of these peers' is old or names another host, and the authority is here to do it.
     * Returns whether it did.
     */
    public boolean renewIfDue(Collection<String> peers) throws IOException {
        return Files.isWritable(authorityFolder)
                && isDue(peers)
                && PrivateFiles.underLock(secrets, () -> {
                    boolean isStillDue = isDue(peers);
                    if (isStillDue) {
                        renewAll(authority());
                    }
                    return isStillDue;
                });
    }

    /** The same for all peers, and for the authority's own certificate. */
    public boolean renewIfDue() throws IOException {
        return Files.isWritable(authorityFolder)
                && PrivateFiles.underLock(secrets, () -> {
                    Authority authority = authority();
                    boolean isDue = isAnyDue(authority);
                    if (isDue) {
                        renewAll(authority);
                    }
                    return isDue;
                });
    }

    /** Renews the certificate of every peer that is in the network and is not revoked. */
    public void renew() throws IOException {
        withAuthority(() -> {
            Authority authority = authority();
            authority.updateCopy();
            return renewAll(authority);
        });
    }

    /** Revokes a peer's certificate, and gives it a new one and new tokens. It keeps the key of its stored log. */
    public void replace(String peer) throws IOException {
        Peer defined = network.peer(peer);
        withAuthority(() -> {
            Authority authority = revoking(peer);
            PrivateFiles.createFolder(credentials(peer).folder());
            credentials(peer).write(authority.issue(defined));
            return renewAll(authority);
        });
    }

    /** The peer may be one that has been retired. */
    public void revoke(String peer) throws IOException {
        withAuthority(() -> renewAll(revoking(peer)));
    }

    /**
     * Takes up what these rosters and those in this folder say, should the authority be an old copy. What it did not sign is left out.
     *
     * @param heard the rosters that peers have
     */
    public void recall(Collection<byte[]> heard) throws IOException {
        withAuthority(() -> {
            Authority authority = authority();
            Set<ByteBuffer> different =
                    new HashSet<>(heard.stream().map(ByteBuffer::wrap).toList());
            for (String holder : issued()) {
                Stream.concat(
                                Stream.ofNullable(Roster.in(credentials(holder).folder())),
                                credentials(holder).outranked().stream())
                        .forEach(roster -> different.add(ByteBuffer.wrap(roster.bytes())));
            }
            for (ByteBuffer roster : different) {
                try {
                    authority.recall(roster.array(), network.peers().keySet());
                } catch (SignatureException _) {
                    // A dishonest peer must not be able to stop its own revocation.
                }
            }
            authority.saveRegister();
            return true;
        });
    }

    /** Whether the peer's newest certificate is revoked. It may be one that has been retired. */
    public boolean hasRevoked(String peer) throws IOException {
        return Files.exists(authorityFolder) && withAuthority(() -> authority().hasRevoked(peer));
    }

    /** TLS under the authority's name. */
    public SSLContext courier() throws IOException {
        return withAuthority(() -> authority().courier());
    }

    public Dispatch dispatch() throws IOException {
        return withAuthority(() -> {
            Authority authority = authority();
            Roster roster = authority.roster();
            return new Dispatch(roster == null ? renewAll(authority) : roster, authority.courier());
        });
    }

    /** A bundle has none. */
    public static boolean hasAuthority(Path networkFolder) {
        return Files.exists(networkFolder.resolve("secrets").resolve(AUTHORITY));
    }

    /** The peers to start from this folder: all, unless it is one peer's bundle. */
    public Collection<String> residents() {
        return isBundle() ? withKeys() : network.peers().keySet();
    }

    public boolean isBundle() {
        return !Files.exists(authorityFolder) && withKeys().size() == 1;
    }

    private List<String> withKeys() {
        return issued().stream().filter(peer -> credentials(peer).hasKeys()).toList();
    }

    /** The peers that have credentials in this folder. */
    public List<String> issued() {
        return network.peers().keySet().stream().filter(this::hasCredentials).toList();
    }

    private void create(Authority authority, Peer peer, Roster roster) throws IOException, GeneralSecurityException {
        Map<String, String> files = new HashMap<>(authority.issue(peer));
        files.putAll(Credentials.filesOf(roster));
        files.putAll(authority.idRanges.fileFor(peer.name()));
        files.put(Credentials.PEER_KEY, Authority.newSecret());
        files.put(Credentials.TIES_STORES, "A store that does not name these keys is not theirs.\n");
        for (String file : List.of(Credentials.NETWORK_KEY, Credentials.REVOKED)) {
            files.put(file, authority.shared(file));
        }
        PrivateFiles.writeFolder(credentials(peer.name()).folder(), files);
        credentials(peer.name()).noteKeysAsWhole();
    }

    private Authority revoking(String peer) throws IOException, GeneralSecurityException {
        Authority authority = authority();
        authority.enter(peer, credentials(peer));
        authority.enterForgotten(peer);
        if (!authority.hasIssuedTo(peer)) {
            throw new IOException("no certificate has been issued to " + peer);
        }
        authority.revoke(peer);
        return authority;
    }

    /** Every roster renews all who belong, so none of them has expired by the time at which it was signed. */
    private Roster renewAll(Authority authority) throws IOException, GeneralSecurityException {
        for (Peer peer : network.peers().values()) {
            Credentials own = credentials(peer.name());
            authority.renew(peer, !own.exist() || own.hasRunBefore());
        }
        Roster roster = authority.publish(network);
        IOException failure = null;
        for (String holder : issued()) {
            try {
                credentials(holder).take(roster);
                credentials(holder).write(authority.idRanges.fileFor(holder));
            } catch (IOException e) {
                // One peer's damaged file must not keep a revocation from the others.
                failure = e;
            }
        }
        if (failure != null) {
            throw failure;
        }
        return roster;
    }

    private boolean isAnyDue(Authority authority) throws IOException, GeneralSecurityException {
        for (Peer peer : network.peers().values()) {
            if (authority.isDue(peer)) {
                return true;
            }
        }
        return authority.hasNews() || !authority.fits(network) || isDue(issued());
    }

    /** It goes by the peers' own files, which is quick, and notices a renewal that was cut short. */
    private boolean isDue(Collection<String> peers) throws IOException {
        for (String peer : peers) {
            Credentials own = credentials(peer);
            if (own.hasCertificate()
                    && Authority.isDue(own.certificate(), network.peer(peer), own.revoked(), clock.instant())) {
                return true;
            }
        }
        return false;
    }

    private Authority authority() throws IOException, GeneralSecurityException {
        requireAuthority();
        Authority authority = new Authority(authorityFolder, networkFolder, clock.instant());
        for (String peer : issued()) {
            authority.enter(peer, credentials(peer));
        }
        return authority;
    }

    private <T> T withAuthority(PrivateFiles.Change<T> change) throws IOException {
        requireAuthority();
        return PrivateFiles.underLock(secrets, change);
    }

    private void requireAuthority() throws IOException {
        if (!Files.exists(authorityFolder)) {
            throw new IOException("credentials can be made, renewed or revoked only where " + AUTHORITY
                    + " is, and it is not in " + secrets + "; use 'crosswalk bundle', 'renew' or 'revoke' there");
        }
    }

    private boolean hasCredentials(String peer) {
        return credentials(peer).exist();
    }

    private Credentials credentials(String peer) {
        return Credentials.of(networkFolder, peer);
    }
}
