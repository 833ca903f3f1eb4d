package org.crosswalk.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.attribute.FileTime;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import javax.net.ssl.SSLEngine;

/** The credentials that a running peer uses. They can be replaced under it. */
public final class Keyring {
    /** What a token allows. */
    public enum Access {
        NONE,
        READ,
        WRITE
    }

    private record Loaded(
            List<FileTime> changedAt,
            String token,
            String readToken,
            SslContext client,
            SslContext server,
            Set<String> revoked) {}

    private static final List<String> REPLACEABLE = List.of(
            Credentials.TOKEN,
            Credentials.READ_TOKEN,
            Credentials.TLS_KEY,
            Credentials.TLS_CERTIFICATE,
            Credentials.REVOKED);

    private final Credentials credentials;
    private volatile Loaded loaded;

    public Keyring(Credentials credentials) throws IOException {
        this.credentials = credentials;
        this.loaded = load(credentials);
    }

    /** Reads the files again if one has changed, and returns whether one had. */
    public boolean refresh() throws IOException {
        if (changedAt(credentials).equals(loaded.changedAt())) {
            return false;
        }
        loaded = load(credentials);
        return true;
    }

    /** How long this takes does not depend on how much of the token is right. */
    public Access access(String token) {
        Loaded now = loaded;
        byte[] given = token.getBytes(UTF_8);
        if (MessageDigest.isEqual(given, now.token().getBytes(UTF_8))) {
            return Access.WRITE;
        }
        return MessageDigest.isEqual(given, now.readToken().getBytes(UTF_8)) ? Access.READ : Access.NONE;
    }

    public SSLEngine newTlsEngine(boolean asClient) {
        return (asClient ? loaded.client() : loaded.server()).newEngine(ByteBufAllocator.DEFAULT);
    }

    public boolean isRevoked(X509Certificate certificate) {
        return loaded.revoked().contains(serial(certificate));
    }

    static String serial(X509Certificate certificate) {
        return certificate.getSerialNumber().toString(16);
    }

    private static Loaded load(Credentials credentials) throws IOException {
        return new Loaded(
                changedAt(credentials),
                credentials.token(),
                credentials.readToken(),
                Tls.forPeer(credentials, true),
                Tls.forPeer(credentials, false),
                Set.copyOf(Files.readAllLines(credentials.folder().resolve(Credentials.REVOKED))));
    }

    private static List<FileTime> changedAt(Credentials credentials) throws IOException {
        List<FileTime> times = new ArrayList<>();
        for (String file : REPLACEABLE) {
            times.add(Files.getLastModifiedTime(credentials.folder().resolve(file)));
        }
        return times;
    }
}
