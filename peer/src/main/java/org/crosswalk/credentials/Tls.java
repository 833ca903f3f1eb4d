package org.crosswalk.credentials;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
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
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManagerFactory;

/** TLS that trusts the network's authority and no other. */
public final class Tls {
    private static final String PROTOCOL = "TLSv1.3";

    private Tls() {}

    /**
     * For one end of a peer's connections, which proves its name with its certificate. This is BoringSSL, because the
     * JDK's own TLS is slow until it has been compiled, and each peer would have to compile it anew.
     */
    static SslContext forPeer(Credentials credentials, boolean asClient) throws IOException {
        try {
            // Given the files instead, Netty would load all of BouncyCastle to read them.
            PrivateKey key = privateKey(credentials.folder().resolve(Credentials.TLS_KEY), "EC");
            X509Certificate certificate = certificate(credentials.folder().resolve(Credentials.TLS_CERTIFICATE));
            if (!credentials.folder().endsWith(peerName(certificate))) {
                // Neighbours would take this peer for the other one, and tell it that it had lost its data.
                throw new IOException("the certificate in %s was issued to %s"
                        .formatted(credentials.folder(), peerName(certificate)));
            }
            return (asClient
                            ? SslContextBuilder.forClient().keyManager(key, certificate)
                            : SslContextBuilder.forServer(key, certificate))
                    .sslProvider(SslProvider.OPENSSL)
                    .protocols(PROTOCOL)
                    .trustManager(trust(credentials))
                    // A link checks the name in the certificate, whatever address the neighbour was reached at.
                    .endpointIdentificationAlgorithm(null)
                    .build();
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw damaged(credentials.folder(), e);
        }
    }

    /** For a client of the API, which proves nothing. */
    public static SSLContext forClient(Credentials credentials) throws IOException {
        try {
            SSLContext context = SSLContext.getInstance(PROTOCOL);
            context.init(null, trust(credentials).getTrustManagers(), null);
            return context;
        } catch (GeneralSecurityException e) {
            throw damaged(credentials.folder(), e);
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

    static PrivateKey privateKey(Path file, String algorithm) throws IOException, GeneralSecurityException {
        byte[] encoded = Base64.getMimeDecoder().decode(Files.readString(file).replaceAll("-----[A-Z ]+-----", ""));
        return KeyFactory.getInstance(algorithm).generatePrivate(new PKCS8EncodedKeySpec(encoded));
    }

    static IOException damaged(Path folder, Exception cause) {
        return new IOException("the credentials in " + folder + " are damaged: " + cause.getMessage(), cause);
    }

    private static TrustManagerFactory trust(Credentials credentials) throws IOException, GeneralSecurityException {
        KeyStore trusted = KeyStore.getInstance("JKS");
        trusted.load(null, null);
        trusted.setCertificateEntry(
                "authority", certificate(credentials.folder().resolve(Credentials.AUTHORITY_CERTIFICATE)));
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trusted);
        return trust;
    }
}
