package org.crosswalk.credentials;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.network.Network;
import org.crosswalk.network.Peer;

/** Makes, replaces and revokes the credentials under {@code NETWORK/secrets}, one process at a time. */
public final class Issuer {
    private final Path networkFolder;
    private final Network network;
    private final Path authorityFolder;

    private interface Change {
        void make() throws IOException, GeneralSecurityException;
    }

    public Issuer(Path networkFolder, Network network) {
        this.networkFolder = networkFolder;
        this.network = network;
        // No peer's name starts with an underscore.
        this.authorityFolder = networkFolder.resolve("secrets").resolve("_authority");
    }

    /** If one of these peers has no credentials, makes them for every peer of the network that has none. */
    public void ensure(Collection<String> needed) throws IOException {
        if (needed.stream().allMatch(this::hasCredentials)) {
            return;
        }
        underLock(() -> {
            if (!Files.exists(authorityFolder) && issued().isEmpty()) {
                Authority.create(authorityFolder);
            }
            Authority authority = authority();
            for (Peer peer : network.peers().values()) {
                if (!hasCredentials(peer.name())) {
                    Map<String, String> files = new HashMap<>(authority.issue(peer));
                    files.put(Credentials.PEER_KEY, Authority.newSecret());
                    files.put(Credentials.TIES_STORES, "A store that does not name these keys is not theirs.\n");
                    for (String file :
                            List.of(Credentials.AUTHORITY_CERTIFICATE, Credentials.NETWORK_KEY, Credentials.REVOKED)) {
                        files.put(file, authority.shared(file));
                    }
                    PrivateFiles.writeFolder(folder(peer.name()), files);
                }
            }
        });
    }

    /** Revokes a peer's certificate, and gives it a new one and new tokens. It keeps the key of its stored log. */
    public void replace(String peer) throws IOException {
        underLock(() -> {
            Authority authority = authority();
            addToRevoked(authority, peer);
            for (Map.Entry<String, String> file :
                    authority.issue(network.peer(peer)).entrySet()) {
                PrivateFiles.write(folder(peer).resolve(file.getKey()), file.getValue());
            }
        });
    }

    /** Lists a peer's certificate as revoked in the folder of every peer. */
    public void revoke(String peer) throws IOException {
        underLock(() -> addToRevoked(authority(), peer));
    }

    private void addToRevoked(Authority authority, String peer) throws IOException, GeneralSecurityException {
        String serial = Keyring.serial(Tls.certificate(folder(peer).resolve(Credentials.TLS_CERTIFICATE)));
        String revoked = authority.shared(Credentials.REVOKED);
        if (revoked.lines().noneMatch(serial::equals)) {
            revoked += serial + "\n";
        }
        PrivateFiles.write(authorityFolder.resolve(Credentials.REVOKED), revoked);
        for (String holder : issued()) {
            PrivateFiles.write(folder(holder).resolve(Credentials.REVOKED), revoked);
        }
    }

    private Authority authority() throws IOException, GeneralSecurityException {
        if (!Files.exists(authorityFolder)) {
            throw new IOException("credentials can be made only where " + authorityFolder.getFileName()
                    + " is, and it is not in " + authorityFolder.getParent() + "; use 'crosswalk bundle' there");
        }
        return new Authority(authorityFolder);
    }

    /** The peers to start from this folder: all, unless it is one peer's bundle. */
    public Collection<String> residents() {
        return !Files.exists(authorityFolder) && issued().size() == 1
                ? issued()
                : network.peers().keySet();
    }

    /** The peers that have credentials in this folder. */
    public List<String> issued() {
        return network.peers().keySet().stream().filter(this::hasCredentials).toList();
    }

    private boolean hasCredentials(String peer) {
        return Credentials.of(networkFolder, peer).exist();
    }

    private Path folder(String peer) {
        return Credentials.of(networkFolder, peer).folder();
    }

    private void underLock(Change change) throws IOException {
        Path secrets = PrivateFiles.createFolder(networkFolder.resolve("secrets"));
        // A file lock keeps other processes out, but not this one's other threads.
        synchronized (Issuer.class) {
            try (FileChannel lock = FileChannel.open(secrets.resolve(".lock"), CREATE, WRITE)) {
                lock.lock();
                change.make();
            } catch (GeneralSecurityException e) {
                throw Tls.damaged(secrets, e);
            }
        }
    }
}
