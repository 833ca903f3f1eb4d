package org.crosswalk.host.credentials;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Comparators;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PublicKey;
import java.security.SecureRandom;
import java.security.cert.X509CRL;
import java.security.cert.X509Certificate;
import java.security.spec.AlgorithmParameterSpec;
import java.security.spec.ECGenParameterSpec;
import java.security.spec.RSAKeyGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.CRLNumber;
import org.bouncycastle.asn1.x509.CRLReason;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.NameConstraints;
import org.bouncycastle.cert.X509v2CRLBuilder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Writes X.509 certificates and revocation lists with the authority's keys, dated {@code now}. */
record Signer(KeyPair keys, Instant now) {
    private static final X500Name NAME = new X500Name("CN=Crosswalk network authority");
    private static final SecureRandom RANDOM = new SecureRandom();

    /** Peers check the authority's signatures in Java, where RSA's are far cheaper than a curve's. */
    static KeyPair newAuthorityKeys() throws GeneralSecurityException {
        return newKeys("RSA", new RSAKeyGenParameterSpec(2048, RSAKeyGenParameterSpec.F4));
    }

    static KeyPair newPeerKeys() throws GeneralSecurityException {
        return newKeys("EC", new ECGenParameterSpec("secp256r1"));
    }

    /** See {@link Revoked}. */
    static BigInteger newLine() {
        return new BigInteger(63, RANDOM);
    }

    /** That of a peer's first key. An old copy of the authority, which does not know that key, still comes to the same line. */
    BigInteger firstLineOf(String peer) {
        return BigInteger.valueOf(Hashing.sha256()
                        .newHasher()
                        .putBytes(keys.getPublic().getEncoded())
                        .putString(peer, UTF_8)
                        .hash()
                        .asLong()
                >>> 1);
    }

    /** Every one has the same key and name, so a client that has an earlier one goes on working. */
    X509Certificate authority(NameConstraints hosts) throws IOException, GeneralSecurityException {
        return sign(draft(NAME, keys.getPublic(), newLine(), start(), Lifetime.AUTHORITY)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign))
                .addExtension(Extension.nameConstraints, true, hosts));
    }

    X509Certificate certificate(String name, PublicKey key, BigInteger line, GeneralName... hosts)
            throws IOException, GeneralSecurityException {
        return certificate(name, key, line, start(), hosts);
    }

    /** It is valid from when the last one was made, so that a clock which is far ahead makes none that clients refuse. */
    X509Certificate renewal(X509Certificate last, GeneralName... hosts) throws IOException, GeneralSecurityException {
        Date made = Date.from(
                last.getNotAfter().toInstant().minus(Lifetime.PEER.length()).minus(Lifetime.CLOCK_SLACK));
        return certificate(
                Tls.peerName(last), last.getPublicKey(), Revoked.lineOf(last), Comparators.min(made, start()), hosts);
    }

    private X509Certificate certificate(String name, PublicKey key, BigInteger line, Date start, GeneralName... hosts)
            throws IOException, GeneralSecurityException {
        X509v3CertificateBuilder draft = draft(new X500Name("CN=" + name), key, line, start, Lifetime.PEER)
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature));
        return sign(
                hosts.length == 0
                        ? draft
                        : draft.addExtension(Extension.subjectAlternativeName, false, new GeneralNames(hosts)));
    }

    X509CRL revocations(long number, Revoked revoked) throws IOException, GeneralSecurityException {
        X509v2CRLBuilder list = new X509v2CRLBuilder(NAME, start())
                .setNextUpdate(end(Lifetime.PEER.length()))
                .addExtension(Extension.cRLNumber, false, new CRLNumber(BigInteger.valueOf(number)))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(keys.getPublic()));
        revoked.serials().stream().sorted().forEach(serial -> list.addCRLEntry(serial, start(), CRLReason.unspecified));
        return Pem.revocationList(list.build(contentSigner()).getEncoded());
    }

    private X509v3CertificateBuilder draft(X500Name subject, PublicKey key, BigInteger line, Date start, Lifetime term)
            throws IOException, GeneralSecurityException {
        BigInteger serial = line.shiftLeft(Revoked.RENEWAL_BITS).or(new BigInteger(Revoked.RENEWAL_BITS, RANDOM));
        JcaX509ExtensionUtils identifiers = new JcaX509ExtensionUtils();
        KeyPurposeId[] tlsOnly = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        return new JcaX509v3CertificateBuilder(NAME, serial, start, end(term.length()), subject, key)
                .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(tlsOnly))
                .addExtension(Extension.subjectKeyIdentifier, false, identifiers.createSubjectKeyIdentifier(key))
                .addExtension(
                        Extension.authorityKeyIdentifier,
                        false,
                        identifiers.createAuthorityKeyIdentifier(keys.getPublic()));
    }

    private Date start() {
        return Date.from(now.minus(Lifetime.CLOCK_SLACK));
    }

    private Date end(Duration length) {
        return Date.from(now.plus(length));
    }

    private X509Certificate sign(X509v3CertificateBuilder draft) throws IOException, GeneralSecurityException {
        return Pem.certificate(draft.build(contentSigner()).getEncoded());
    }

    private ContentSigner contentSigner() throws GeneralSecurityException {
        try {
            return new JcaContentSignerBuilder(Roster.ALGORITHM).build(keys.getPrivate());
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static KeyPair newKeys(String algorithm, AlgorithmParameterSpec size) throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance(algorithm);
        generator.initialize(size);
        return generator.generateKeyPair();
    }
}
