package org.crosswalk.credentials;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.spec.AlgorithmParameterSpec;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.RSAKeyGenParameterSpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Date;
import java.util.HexFormat;
import java.util.Map;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.crosswalk.network.Peer;

/** The network's certificate authority. Its folder stays on the machine where the credentials were made. */
final class Authority {
    private static final String KEY = "ca.key";
    private static final X500Name NAME = new X500Name("CN=Crosswalk network authority");
    private static final SecureRandom RANDOM = new SecureRandom();

    // A wrong clock must not cut a peer off, so certificates end by being revoked and never by their dates.
    private static final Date NOT_BEFORE = Date.from(Instant.EPOCH);
    private static final Date NOT_AFTER = Date.from(Instant.parse("9999-12-31T23:59:59Z"));

    private final Path folder;
    private final PrivateKey key;
    private final PublicKey publicKey;

    Authority(Path folder) throws IOException, GeneralSecurityException {
        this.folder = folder;
        key = Tls.privateKey(folder.resolve(KEY), "RSA");
        publicKey = Tls.certificate(folder.resolve(Credentials.AUTHORITY_CERTIFICATE))
                .getPublicKey();
    }

    static void create(Path folder) throws IOException, GeneralSecurityException {
        // Peers check the authority's signatures in Java, where RSA's are far cheaper than a curve's.
        KeyPair keys = newKeys("RSA", new RSAKeyGenParameterSpec(2048, RSAKeyGenParameterSpec.F4));
        X509v3CertificateBuilder certificate = draft(NAME, keys.getPublic(), keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
        PrivateFiles.writeFolder(
                folder,
                Map.of(
                        KEY,
                        pem("PRIVATE KEY", keys.getPrivate().getEncoded()),
                        Credentials.AUTHORITY_CERTIFICATE,
                        sign(certificate, keys.getPrivate()),
                        Credentials.NETWORK_KEY,
                        newSecret(),
                        Credentials.REVOKED,
                        ""));
    }

    /** One of the files that every peer has a copy of. */
    String shared(String file) throws IOException {
        return Files.readString(folder.resolve(file));
    }

    /** The files of a peer's folder that can be replaced: its tokens, and a key with a certificate for its name. */
    Map<String, String> issue(Peer peer) throws IOException, GeneralSecurityException {
        KeyPair keys = newKeys("EC", new ECGenParameterSpec("secp256r1"));
        String host = peer.api().host().replaceAll("[\\[\\]]", "");
        GeneralName api = new GeneralName(IPAddress.isValid(host) ? GeneralName.iPAddress : GeneralName.dNSName, host);
        X509v3CertificateBuilder certificate = draft(new X500Name("CN=" + peer.name()), keys.getPublic(), publicKey)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(api));
        return Map.of(
                Credentials.TOKEN, newSecret().strip(),
                Credentials.READ_TOKEN, newSecret().strip(),
                Credentials.TLS_KEY, pem("PRIVATE KEY", keys.getPrivate().getEncoded()),
                Credentials.TLS_CERTIFICATE, sign(certificate, key));
    }

    static String newSecret() {
        byte[] bytes = new byte[32];
        RANDOM.nextBytes(bytes);
        return HexFormat.of().formatHex(bytes) + "\n";
    }

    private static KeyPair newKeys(String algorithm, AlgorithmParameterSpec size) throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
        generator.initialize(size);
        return generator.generateKeyPair();
    }

    private static X509v3CertificateBuilder draft(X500Name subject, PublicKey subjectKey, PublicKey signerKey)
            throws IOException, GeneralSecurityException {
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        NAME, new BigInteger(127, RANDOM), NOT_BEFORE, NOT_AFTER, subject, subjectKey)
                .addExtension(Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(subjectKey))
                .addExtension(
                        Extension.authorityKeyIdentifier, false, identifiers.createAuthorityKeyIdentifier(signerKey));
    }

    private static String sign(X509v3CertificateBuilder certificate, PrivateKey key)
            throws IOException, GeneralSecurityException {
        try {
            return pem(
                    "CERTIFICATE",
                    certificate
                            .build(new JcaContentSignerBuilder("SHA256withRSA").build(key))
                            .getEncoded());
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static String pem(String label, byte[] bytes) {
        String text = Base64.getMimeEncoder(64, "\n".getBytes(US_ASCII)).encodeToString(bytes);
        return "-----BEGIN " + label + "-----\n" + text + "\n-----END " + label + "-----\n";
    }
}
