package org.crosswalk.credentials;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.Base64;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;
import org.jspecify.annotations.Nullable;

/** TLS that trusts the network's authority and no other. */
public final class Tls {
    public static final String PROTOCOL = "TLSv1.3";

    private Tls() {}

    /** For a peer, which proves its name with its certificate. */
    public static SSLContext forPeer(Credentials credentials) throws IOException {
        Path folder = credentials.folder();
        try {
            char[] password = {};
            KeyStore keys = emptyStore();
            keys.setKeyEntry("peer", privateKey(folder.resolve(Credentials.TLS_KEY)), password, new X509Certificate[] {
                certificate(folder.resolve(Credentials.TLS_CERTIFICATE))
            });
            KeyManagerFactory managers = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            managers.init(keys, password);
            return context(managers.getKeyManagers(), credentials);
        } catch (GeneralSecurityException e) {
            throw new IOException("the credentials in " + folder + " are damaged: " + e.getMessage(), e);
        }
    }

    /** For a client of the API, which proves nothing. */
    public static SSLContext forClient(Credentials credentials) throws IOException {
        try {
            return context(null, credentials);
        } catch (GeneralSecurityException e) {
            throw new IOException("the credentials in " + credentials.folder() + " are damaged: " + e.getMessage(), e);
        }
    }

    /** The certificate that the other end of a finished handshake proved to be its own. */
    public static X509Certificate remoteCertificate(SSLSession session) throws SSLPeerUnverifiedException {
        return (X509Certificate) session.getPeerCertificates()[0];
    }

    /** The peer that a certificate of the network's authority was issued to. */
    public static String peerName(X509Certificate certificate) {
        return certificate.getSubjectX500Principal().getName().substring("CN=".length());
    }

    static X509Certificate certificate(Path file) throws IOException, CertificateException {
        try (InputStream in = Files.newInputStream(file)) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(in);
        }
    }

    static PrivateKey privateKey(Path file) throws IOException, GeneralSecurityException {
        byte[] encoded = Base64.getMimeDecoder().decode(Files.readString(file).replaceAll("-----[A-Z ]+-----", ""));
        return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encoded));
    }

    private static SSLContext context(KeyManager @Nullable [] keys, Credentials credentials)
            throws IOException, GeneralSecurityException {
        KeyStore trusted = emptyStore();
        trusted.setCertificateEntry(
                "authority", certificate(credentials.folder().resolve(Credentials.AUTHORITY_CERTIFICATE)));
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trusted);
        SSLContext context = SSLContext.getInstance(PROTOCOL);
        context.init(keys, trust.getTrustManagers(), null);
        return context;
    }

    /** It lives in memory only, and PKCS12 would spend a tenth of a second stretching its empty password. */
    private static KeyStore emptyStore() throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }
}
