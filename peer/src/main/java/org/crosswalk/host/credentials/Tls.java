package org.crosswalk.host.credentials;

import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertPathValidatorException;
import java.security.cert.Certificate;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.PKIXCertPathChecker;
import java.security.cert.TrustAnchor;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.Set;
import javax.net.ssl.CertPathTrustManagerParameters;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLPeerUnverifiedException;
import javax.net.ssl.SSLSession;
import javax.net.ssl.TrustManager;
import javax.net.ssl.TrustManagerFactory;

/** TLS that trusts the network's authority and no other. */
public final class Tls {
    private static final String PROTOCOL = "TLSv1.3";

    private Tls() {}

    /**
     * For one end of a peer's connections, which proves its name with its certificate. This is BoringSSL, because the
     * JDK's own TLS is slow until it has been compiled, and each peer would have to compile it anew.
     */
    static SslContext forPeer(PrivateKey key, X509Certificate certificate, X509Certificate authority, boolean asClient)
            throws IOException {
        return (asClient
                        ? SslContextBuilder.forClient().keyManager(key, certificate)
                        : SslContextBuilder.forServer(key, certificate))
                .sslProvider(SslProvider.OPENSSL)
                .protocols(PROTOCOL)
                .trustManager(new LinkTrust(authority))
                // A link checks the name in the certificate, whatever address the neighbour was reached at.
                .endpointIdentificationAlgorithm(null)
                .build();
    }

    /** For the authority's own calls at the peers' link addresses. */
    static SSLContext forCourier(PrivateKey key, X509Certificate certificate, X509Certificate authority)
            throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        store.setKeyEntry("courier", key, new char[0], new Certificate[] {certificate});
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(store, new char[0]);
        SSLContext context = SSLContext.getInstance(PROTOCOL);
        context.init(keys.getKeyManagers(), new TrustManager[] {new LinkTrust(authority)}, null);
        return context;
    }

    /** For a client of the API, which proves nothing. */
    public static SSLContext forClient(Credentials credentials) throws IOException {
        return forClient(credentials, credentials.revoked());
    }

    public static SSLContext forClient(Credentials credentials, Revoked revoked) throws IOException {
        try {
            PKIXBuilderParameters checks =
                    new PKIXBuilderParameters(Set.of(new TrustAnchor(credentials.authority(), null)), null);
            // The JDK's own check wants a list that is in date, and knows nothing of lines.
            checks.setRevocationEnabled(false);
            checks.addCertPathChecker(new NotRevoked(revoked));
            TrustManagerFactory trust = TrustManagerFactory.getInstance("PKIX");
            trust.init(new CertPathTrustManagerParameters(checks));
            SSLContext context = SSLContext.getInstance(PROTOCOL);
            context.init(null, trust.getTrustManagers(), null);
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

    static IOException damaged(Path folder, Exception cause) {
        return new IOException("the credentials in " + folder + " are damaged: " + cause.getMessage(), cause);
    }

    private static final class NotRevoked extends PKIXCertPathChecker {
        private final Revoked revoked;

        NotRevoked(Revoked revoked) {
            this.revoked = revoked;
        }

        @Override
        public void check(Certificate certificate, Collection<String> unresolved) throws CertPathValidatorException {
            if (certificate instanceof X509Certificate shown && revoked.contains(shown)) {
                throw new CertPathValidatorException("the certificate of " + peerName(shown) + " is revoked");
            }
        }

        @Override
        public void init(boolean forward) {}

        @Override
        public boolean isForwardCheckingSupported() {
            return true;
        }

        @Override
        public Set<String> getSupportedExtensions() {
            return Set.of();
        }
    }
}
