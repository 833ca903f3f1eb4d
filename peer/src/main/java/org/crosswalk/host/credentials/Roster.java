package org.crosswalk.host.credentials;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Base64;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/**
 * What the authority last said: its own certificate, its revocations, and each peer's newest certificate. It holds no
 * secret and is signed as a whole, so anybody may pass it on. One with a higher number replaces it.
 *
 * <p>It is kept as its text, a name and a value on each line, since a peer needs few of the certificates in it.
 */
public final class Roster {
    static final String HEADING = "crosswalk roster, format 1\n";
    static final String ALGORITHM = "SHA256withRSA";

    private static final String SIGNATURE = "\nsignature ";

    private final String text;
    private final long number;

    private Roster(String text) {
        this.text = text;
        this.number = Long.parseLong(field("number"));
    }

    static Roster sign(
            long number,
            Instant time,
            X509Certificate authority,
            X509CRL revocations,
            Collection<X509Certificate> peers,
            PrivateKey key)
            throws GeneralSecurityException {
        Base64.Encoder base64 = Base64.getEncoder();
        StringBuilder text = new StringBuilder(HEADING + "number " + number + "\ntime " + time);
        text.append("\nauthority ").append(base64.encodeToString(authority.getEncoded()));
        text.append("\nrevocations ").append(base64.encodeToString(revocations.getEncoded()));
        for (X509Certificate peer : peers) {
            text.append("\npeer " + Tls.peerName(peer) + " ").append(base64.encodeToString(peer.getEncoded()));
        }
        Signature signature = Signature.getInstance(ALGORITHM);
        signature.initSign(key);
        signature.update(text.toString().getBytes(US_ASCII));
        return new Roster(text + SIGNATURE + base64.encodeToString(signature.sign()) + "\n");
    }

    /** Fails unless that authority signed it. */
    static Roster read(byte[] bytes, PublicKey authority) throws GeneralSecurityException {
        String text = new String(bytes, US_ASCII).replace("\r", "");
        int end = text.indexOf(SIGNATURE);
        if (end < 0 || !text.startsWith(HEADING)) {
            throw new SignatureException("the roster is damaged, or of another version");
        }
        Signature signature = Signature.getInstance(ALGORITHM);
        signature.initVerify(authority);
        signature.update(text.substring(0, end).getBytes(US_ASCII));
        String given = text.substring(end + SIGNATURE.length()).strip();
        if (!given.matches("[A-Za-z0-9+/]{342}==")
                || !signature.verify(Base64.getDecoder().decode(given))) {
            throw new SignatureException("the roster is not signed by this network's authority");
        }
        return new Roster(text);
    }

    /** Null if the folder has none that is whole. Any neighbour then sends it again. */
    static @Nullable Roster in(Path folder) throws IOException {
        return at(folder.resolve(Credentials.ROSTER));
    }

    /** The same for another file beside the authority's certificate. */
    static @Nullable Roster at(Path file) throws IOException {
        try {
            return Files.exists(file)
                    ? read(
                            Files.readAllBytes(file),
                            Pem.certificate(file.resolveSibling(Credentials.AUTHORITY_CERTIFICATE))
                                    .getPublicKey())
                    : null;
        } catch (GeneralSecurityException _) {
            return null;
        }
    }

    /** Rosters are numbered from 1. */
    public static long numberOf(@Nullable Roster roster) {
        return roster == null ? 0 : roster.number;
    }

    public byte[] bytes() {
        return text.getBytes(US_ASCII);
    }

    /** When it was signed, by the authority's clock. */
    Instant time() {
        return Instant.parse(field("time"));
    }

    X509Certificate authority() throws GeneralSecurityException {
        return Pem.certificate(Base64.getDecoder().decode(field("authority")));
    }

    X509CRL revocations() throws GeneralSecurityException {
        return Pem.revocationList(Base64.getDecoder().decode(field("revocations")));
    }

    @Nullable
    X509Certificate certificateOf(String peer) throws GeneralSecurityException {
        String listed = field("peer " + peer);
        return listed.isEmpty() ? null : Pem.certificate(Base64.getDecoder().decode(listed));
    }

    /** The certificate's renewal, or itself if this lists none. */
    X509Certificate newest(X509Certificate certificate) throws GeneralSecurityException {
        X509Certificate listed = certificateOf(Tls.peerName(certificate));
        return listed != null && listed.getPublicKey().equals(certificate.getPublicKey()) ? listed : certificate;
    }

    private String field(String name) {
        int line = text.indexOf("\n" + name + " ");
        return line < 0 ? "" : text.substring(line + name.length() + 2, text.indexOf('\n', line + 1));
    }
}
