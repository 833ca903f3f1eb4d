package org.crosswalk.credentials;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;

/** One peer's own folder under {@code NETWORK/secrets}. It holds all that the peer needs, and nothing of another's. */
public record Credentials(Path folder) {
    static final String TOKEN = "token";
    static final String READ_TOKEN = "read-token";
    static final String TLS_KEY = "tls.key";
    static final String TLS_CERTIFICATE = "tls.crt";
    static final String AUTHORITY_CERTIFICATE = "ca.crt";
    static final String REVOKED = "revoked";
    static final String NETWORK_KEY = "network.key";
    static final String PEER_KEY = "peer.key";
    static final String TIES_STORES = "ties-stores";
    private static final String HAS_RUN = "has-run";

    public static Credentials of(Path network, String peer) {
        return new Credentials(network.resolve("secrets").resolve(peer));
    }

    public boolean exist() {
        return Files.isDirectory(folder);
    }

    /** The API token that may do everything. */
    public String token() throws IOException {
        return line(TOKEN);
    }

    /** The API token that may only read. */
    public String readToken() throws IOException {
        return line(READ_TOKEN);
    }

    public byte[] networkKey() throws IOException {
        return key(NETWORK_KEY);
    }

    public byte[] peerKey() throws IOException {
        return key(PEER_KEY);
    }

    /** Tells one pair of network key and peer key from another, and gives neither away. */
    public String fingerprint() throws IOException {
        return Hashing.sha256().hashBytes(Bytes.concat(networkKey(), peerKey())).toString();
    }

    /** Whether every store that these keys have written names them. Keys that are older than that rule do not say so. */
    public boolean tieAllTheirStores() {
        return Files.exists(folder.resolve(TIES_STORES));
    }

    public boolean hasRunBefore() {
        return Files.exists(folder.resolve(HAS_RUN));
    }

    /** From now on, an empty disk means that this peer has lost its data. */
    public void markAsRun() throws IOException {
        PrivateFiles.write(folder.resolve(HAS_RUN), "This peer has run. On an empty disk it recovers its data.\n");
    }

    private String line(String name) throws IOException {
        String text = Files.readString(folder.resolve(name)).strip();
        if (text.isEmpty()) {
            throw new IOException(folder.resolve(name) + " is empty");
        }
        return text;
    }

    private byte[] key(String name) throws IOException {
        String digits = line(name);
        if (!digits.matches("[0-9a-f]{64}")) {
            throw new IOException(folder.resolve(name) + " is damaged: it must hold 64 hexadecimal digits");
        }
        return HexFormat.of().parseHex(digits);
    }
}
