package org.crosswalk.host.credentials;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Bytes;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One peer's own folder under {@code NETWORK/secrets}. It holds all that the peer needs, and nothing of another's. */
public record Credentials(Path folder) {
    static final String TOKEN = "token";
    static final String READ_TOKEN = "read-token";
    static final String TLS_KEY = "tls.key";
    static final String TLS_CERTIFICATE = "tls.crt";
    static final String AUTHORITY_CERTIFICATE = "ca.crt";
    static final String REVOKED = "revoked";
    static final String ROSTER = "roster";
    static final String REVOCATION_LIST = "crl.pem";
    static final String NETWORK_KEY = "network.key";
    static final String PEER_KEY = "peer.key";
    static final String TIES_STORES = "ties-stores";
    static final String KEYS_SUM = "keys.sha256";
    static final String ID_RANGE = "id-range";
    private static final String OUTRANKED = "outranked-";
    private static final String HAS_RUN = "has-run";

    public static Credentials of(Path network, String peer) {
        return new Credentials(network.resolve("secrets").resolve(peer));
    }

    /** The names of all folders under {@code secrets/}, whether or not a definition has such a peer. */
    public static List<String> holdersIn(Path network) throws IOException {
        Path secrets = network.resolve("secrets");
        if (!Files.isDirectory(secrets)) {
            return List.of();
        }
        try (Stream<Path> folders = Files.list(secrets)) {
            return folders.map(folder -> folder.getFileName().toString())
                    .sorted()
                    .toList();
        }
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

    /** Takes the other's, if this user can read it. Returns whether it is sound. If not, the damage may still be only in the other's peer key. */
    public boolean takeNetworkKeyOf(Credentials other) throws IOException {
        try {
            var _ = other.networkKey();
        } catch (IOException _) {
            return false;
        }
        PrivateFiles.write(folder.resolve(NETWORK_KEY), Files.readString(other.folder.resolve(NETWORK_KEY)));
        noteKeysAsWhole();
        return !other.hasKeys() || other.areKeysWhole();
    }

    private boolean areKeysWhole() {
        try {
            requireWholeKeys();
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    public byte[] peerKey() throws IOException {
        return key(PEER_KEY);
    }

    /** The first digits of this peer's generated ids. Credentials of format 4 have none. */
    public OptionalInt idRange() throws IOException {
        if (!Files.exists(folder.resolve(ID_RANGE))) {
            return OptionalInt.empty();
        }
        String digits = line(ID_RANGE);
        if (!digits.matches("[1-8][0-9]{3}")) {
            throw new IOException(folder.resolve(ID_RANGE)
                    + " is damaged: it must hold the peer's number in the authority's id-ranges");
        }
        return OptionalInt.of(Integer.parseInt(digits));
    }

    /** Tells one pair of network key and peer key from another, and gives neither away. */
    public String fingerprint() throws IOException {
        return Hashing.sha256().hashBytes(Bytes.concat(networkKey(), peerKey())).toString();
    }

    /** A damaged key is as good as any to an empty disk, whose recovery would then take the peer's rows from everybody. */
    public void requireWholeKeys() throws IOException {
        if (Files.exists(folder.resolve(KEYS_SUM)) && !line(KEYS_SUM).equals(fingerprint())) {
            throw new IOException(
                    "%s, %s or %s in %s is damaged, since they do not agree. Put back a good copy of those files"
                            .formatted(NETWORK_KEY, PEER_KEY, KEYS_SUM, folder));
        }
    }

    /** For keys that are new, or that a store has vouched for. */
    public void noteKeysAsWhole() throws IOException {
        if (Files.isWritable(folder)) {
            writeChanged(Map.of(KEYS_SUM, fingerprint() + "\n"));
        }
    }

    /** Tokens alone, as for another peer's status, are not enough to run a peer. */
    boolean hasKeys() {
        return !Files.notExists(folder.resolve(PEER_KEY));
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

    public boolean hasCertificate() {
        return Files.exists(folder.resolve(TLS_CERTIFICATE));
    }

    public X509Certificate certificate() throws IOException {
        return certificateIn(TLS_CERTIFICATE);
    }

    X509Certificate authority() throws IOException {
        return certificateIn(AUTHORITY_CERTIFICATE);
    }

    public Revoked revoked() throws IOException {
        return Revoked.in(folder);
    }

    /** All that is known in the folders under {@code secrets/} that this user can read. */
    public static Revoked revokedAnywhereIn(Path network) throws IOException {
        Revoked all = Revoked.NONE;
        try (DirectoryStream<Path> folders = Files.newDirectoryStream(network.resolve("secrets"), "[!.]*")) {
            for (Path folder : folders) {
                all = all.plus(Revoked.in(folder));
            }
        }
        return all;
    }

    /** Reads a revocation list, which the authority must have signed, and keeps what is new if the folder may be written. */
    public Revoked learnRevocations(byte[] list) throws IOException {
        Revoked listed;
        try {
            X509CRL signed = Pem.revocationList(list);
            signed.verify(authority().getPublicKey());
            listed = Revoked.listedIn(signed);
        } catch (GeneralSecurityException e) {
            throw new IOException("its revocation list is not from this network's authority", e);
        }
        if (!revoked().covers(listed) && Files.isWritable(folder)) {
            PrivateFiles.underLock(folder, () -> addRevoked(listed));
        }
        return listed;
    }

    /** Keeps a roster, with the revocations and the renewal in it, unless a later one is here. */
    void take(Roster roster) throws IOException {
        PrivateFiles.underLock(folder, () -> {
            addRevoked(Revoked.listedIn(roster.revocations()));
            Roster had = Roster.in(folder);
            if (Roster.numberOf(roster) < Roster.numberOf(had)) {
                return false;
            }
            keepWhatIsUnsaid(had, roster);
            Map<String, String> files = filesOf(roster);
            if (hasCertificate()) {
                files.put(TLS_CERTIFICATE, Pem.of(roster.newest(certificate())));
            }
            return writeChanged(files);
        });
    }

    void write(Map<String, String> files) throws IOException {
        PrivateFiles.underLock(folder, () -> writeChanged(files));
    }

    /** The roster comes first: all else can be read from it, should a crash come between. */
    static Map<String, String> filesOf(Roster roster) throws GeneralSecurityException {
        Map<String, String> files = new LinkedHashMap<>();
        files.put(ROSTER, new String(roster.bytes(), US_ASCII));
        files.put(AUTHORITY_CERTIFICATE, Pem.of(roster.authority()));
        files.put(REVOCATION_LIST, Pem.of(roster.revocations()));
        return files;
    }

    /** The rosters that are the only signed word of some revocation. The authority learns from them what it has forgotten. */
    List<Roster> outranked() throws IOException {
        List<Roster> found = new ArrayList<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, OUTRANKED + "*")) {
            for (Path file : files) {
                Optional.ofNullable(Roster.at(file)).ifPresent(found::add);
            }
        }
        return found;
    }

    private void keepWhatIsUnsaid(@Nullable Roster had, Roster newer) throws IOException, GeneralSecurityException {
        Revoked said = Revoked.listedIn(newer.revocations());
        if (had != null && !said.covers(Revoked.listedIn(had.revocations()))) {
            writeChanged(Map.of(OUTRANKED + Roster.numberOf(had), new String(had.bytes(), US_ASCII)));
        }
        for (Roster earlier : outranked()) {
            if (said.covers(Revoked.listedIn(earlier.revocations()))) {
                Files.deleteIfExists(folder.resolve(OUTRANKED + Roster.numberOf(earlier)));
            }
        }
    }

    private boolean addRevoked(Revoked more) throws IOException {
        return writeChanged(Map.of(REVOKED, revoked().plus(more).text()));
    }

    private boolean writeChanged(Map<String, String> files) throws IOException {
        boolean hasWritten = false;
        for (Map.Entry<String, String> file : files.entrySet()) {
            Path path = folder.resolve(file.getKey());
            if (!Files.exists(path) || !Files.readString(path, ISO_8859_1).equals(file.getValue())) {
                PrivateFiles.writeForFoldersOwner(path, file.getValue());
                hasWritten = true;
            }
        }
        return hasWritten;
    }

    private X509Certificate certificateIn(String name) throws IOException {
        try {
            return Pem.certificate(folder.resolve(name));
        } catch (CertificateException e) {
            throw Tls.damaged(folder, e);
        }
    }

    String line(String name) throws IOException {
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
