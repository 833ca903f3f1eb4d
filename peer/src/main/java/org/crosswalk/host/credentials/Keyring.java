package org.crosswalk.host.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.logging.Logger;
import javax.net.ssl.SSLEngine;
import org.jspecify.annotations.Nullable;

/** The credentials that a running peer uses. They change under it, through its files or by a roster from a neighbour. */
public final class Keyring {
    /** What a token allows. */
    public enum Access {
        NONE,
        /** Only what her rights say. */
        PERSON,
        READ,
        WRITE
    }

    /** One whose file cannot be read is null, and opens nothing. */
    private record Tokens(@Nullable String write, @Nullable String read) {}

    private record Proof(X509Certificate certificate, PrivateKey key, SslContext client, SslContext server) {}

    private static final Logger LOG = Logger.getLogger("peer");
    private static final List<String> REPLACEABLE = List.of(
            Credentials.TOKEN,
            Credentials.READ_TOKEN,
            People.FILE,
            Credentials.TLS_KEY,
            Credentials.TLS_CERTIFICATE,
            Credentials.REVOKED,
            Credentials.ROSTER);

    private final Credentials credentials;
    private final People people;
    private final X509Certificate authority;
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private final TokenKeys tokenKeys;

    private List<FileTime> readAt;
    private volatile @Nullable Roster roster;
    private volatile Revoked revoked = Revoked.NONE;
    private volatile Tokens tokens = new Tokens(null, null);
    private volatile Proof proof;
    private volatile boolean isReplaced;

    public Keyring(Credentials credentials) throws IOException {
        this.credentials = credentials;
        people = new People(credentials);
        tokenKeys = new TokenKeys(credentials);
        authority = credentials.authority();
        readAt = changedAt();
        readFiles();
    }

    /** The listener must not block. */
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /** Reads the files again if one has changed, and returns whether one had. A bad certificate delays no revocation. */
    public synchronized boolean refresh() throws IOException {
        List<FileTime> times = changedAt();
        if (times.equals(readAt)) {
            return false;
        }
        try {
            readFiles();
        } finally {
            listeners.forEach(Runnable::run);
        }
        readAt = times;
        return true;
    }

    /**
     * Takes a roster if it is newer, and returns its number. It fails unless the authority signed it, and holds even if it
     * cannot be saved.
     */
    public synchronized long learn(byte[] bytes) throws IOException, GeneralSecurityException {
        Roster offered = Roster.read(bytes, authority.getPublicKey());
        if (!adopt(offered)) {
            return Roster.numberOf(offered);
        }
        try {
            credentials.take(offered);
            refresh();
        } catch (IOException e) {
            LOG.warning("the new roster holds, but is not saved: " + e);
            proof = proofFor(proof.certificate(), proof.key());
        }
        noteIfReplaced();
        listeners.forEach(Runnable::run);
        return Roster.numberOf(offered);
    }

    public @Nullable Roster roster() {
        return roster;
    }

    /** Earlier rosters with revocations that the newest lacks, as when its authority was put back from a copy. */
    public List<Roster> outranked() throws IOException {
        return credentials.outranked();
    }

    /** The revocations as a list that other programs read, or null if the authority has signed none. */
    public @Nullable String revocationList() throws IOException {
        Roster known = roster;
        try {
            return known == null ? null : Pem.of(known.revocations());
        } catch (GeneralSecurityException e) {
            throw Tls.damaged(credentials.folder(), e);
        }
    }

    /** This peer's own. */
    public X509Certificate certificate() {
        return proof.certificate();
    }

    /** Whether the authority has given this peer other credentials, which have not been brought here. */
    public boolean isReplaced() {
        return isReplaced;
    }

    /** How long this takes does not depend on how much of the token is right. */
    public Access access(String token) {
        if (isReplaced || tokenKeys.isOfReplacedKey(token, certificate(), revoked)) {
            return Access.NONE;
        }
        Tokens now = tokens;
        if (matches(token, now.write())) {
            return Access.WRITE;
        }
        if (matches(token, now.read())) {
            return Access.READ;
        }
        return person(token) == null ? Access.NONE : Access.PERSON;
    }

    /** Null unless it is a person's token. */
    public People.@Nullable Person person(String token) {
        return isReplaced ? null : people.holderOf(token);
    }

    /** Whether a bundle has taken the peer's people, and they may yet come back. */
    public boolean awaitsPeople() {
        return people.areLent();
    }

    public String digestOfPeople() {
        return people.digest();
    }

    public SSLEngine newTlsEngine(boolean asClient) {
        return (asClient ? proof.client() : proof.server()).newEngine(ByteBufAllocator.DEFAULT);
    }

    public boolean isRevoked(X509Certificate certificate) {
        return revoked.contains(certificate);
    }

    /** How many certificates the authority is known to have revoked. */
    public int revocations() {
        return revoked.serials().size();
    }

    /** Names the key that the roster lists for a peer. It is 0 if that is revoked, or if the roster is older than the peer. */
    public long keyOf(String peer) {
        Roster known = roster;
        try {
            X509Certificate listed = known == null ? null : known.certificateOf(peer);
            return listed == null || isRevoked(listed)
                    ? 0
                    : Hashing.sha256()
                                            .hashBytes(listed.getPublicKey().getEncoded())
                                            .asLong()
                                    >>> 1
                            | 1;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the authority has signed a roster that cannot be read", e);
        }
    }

    /**
     * Why a link must not rest on a certificate of the authority, or null if it may. Expiry goes by the authority's clock
     * as of its last roster, so that neither a wrong clock here nor a late renewal cuts a peer off.
     */
    public @Nullable String objectionTo(X509Certificate certificate) {
        Roster known = roster;
        String subject = "the certificate of " + Tls.peerName(certificate);
        if (isRevoked(certificate)) {
            return subject + " is revoked";
        }
        try {
            return known != null
                            && known.newest(certificate)
                                    .getNotAfter()
                                    .toInstant()
                                    .isBefore(known.time())
                    ? subject + " has expired"
                    : null;
        } catch (GeneralSecurityException e) {
            return subject + " cannot be checked: " + e.getMessage();
        }
    }

    private static boolean matches(String given, @Nullable String token) {
        return token != null && MessageDigest.isEqual(given.getBytes(UTF_8), token.getBytes(UTF_8));
    }

    /** No damaged file keeps a token in force, and no damaged token delays the rest. */
    private void readFiles() throws IOException {
        List<IOException> failures = new ArrayList<>();
        tokens = new Tokens(readToken(Credentials.TOKEN, failures), readToken(Credentials.READ_TOKEN, failures));
        try {
            readRefusals();
            proof = proofFor(credentials.certificate(), readKey());
            tokenKeys.seen(certificate(), Credentials.TOKEN, tokens.write());
            tokenKeys.seen(certificate(), Credentials.READ_TOKEN, tokens.read());
            noteIfReplaced();
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw Tls.damaged(credentials.folder(), e);
        }
        if (!failures.isEmpty()) {
            throw failures.getFirst();
        }
    }

    private @Nullable String readToken(String file, List<IOException> failures) {
        try {
            return credentials.line(file);
        } catch (IOException e) {
            failures.add(e);
            return null;
        }
    }

    private void readRefusals() throws IOException, GeneralSecurityException {
        Roster saved = Roster.in(credentials.folder());
        if (saved != null) {
            adopt(saved);
        }
        revoked = revoked.plus(credentials.revoked());
    }

    /** Revocations only add up, so no later roster can take one back. */
    private boolean adopt(Roster offered) throws GeneralSecurityException {
        boolean isNewer = Roster.numberOf(offered) > Roster.numberOf(roster);
        if (isNewer) {
            revoked = revoked.plus(Revoked.listedIn(offered.revocations()));
            roster = offered;
        }
        return isNewer;
    }

    /** Given the file instead, Netty would load all of BouncyCastle to read it. */
    private PrivateKey readKey() throws IOException, GeneralSecurityException {
        return Pem.privateKey(credentials.folder().resolve(Credentials.TLS_KEY), "EC");
    }

    private Proof proofFor(X509Certificate own, PrivateKey key) throws IOException, GeneralSecurityException {
        if (!credentials.folder().endsWith(Tls.peerName(own))) {
            // Neighbours would take this peer for the other one, and tell it that it had lost its data.
            throw new IOException(
                    "the certificate in %s was issued to %s".formatted(credentials.folder(), Tls.peerName(own)));
        }
        Roster known = roster;
        X509Certificate newest = known == null ? own : known.newest(own);
        return new Proof(
                newest, key, Tls.forPeer(key, newest, authority, true), Tls.forPeer(key, newest, authority, false));
    }

    private void noteIfReplaced() throws GeneralSecurityException {
        Roster known = roster;
        X509Certificate own = certificate();
        X509Certificate listed = known == null ? null : known.certificateOf(Tls.peerName(own));
        if (known != null && listed != null) {
            tokenKeys.replacedBy(Revoked.lineOf(listed), revoked, known.time());
        }
        isReplaced = isRevoked(own) && listed != null && !listed.getPublicKey().equals(own.getPublicKey());
        try {
            tokenKeys.save();
        } catch (IOException e) {
            LOG.warning("a restart will forget which tokens came with which key: " + e);
        }
    }

    private List<FileTime> changedAt() throws IOException {
        List<FileTime> times = new ArrayList<>();
        for (String name : REPLACEABLE) {
            Path file = credentials.folder().resolve(name);
            times.add(Files.exists(file) ? Files.getLastModifiedTime(file) : FileTime.fromMillis(0));
        }
        return times;
    }
}
