package org.crosswalk.host.credentials;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;

/**
 * A copy of the {@link Register} outside {@code secrets/}, with a certificate for each key. It tells an authority that is put back from an
 * older copy which peers have had keys since.
 */
final class RegisterCopy {
    static final String FILE = ".issued";

    private final Path networkFolder;
    private final PublicKey authority;
    private final Register copy;

    RegisterCopy(Path networkFolder, PublicKey authority) throws IOException {
        this.networkFolder = networkFolder;
        this.authority = authority;
        Path file = networkFolder.resolve(FILE);
        try {
            copy = new Register(file);
        } catch (GeneralSecurityException | IllegalArgumentException e) {
            throw new IOException(file + " is damaged. Put it back from a copy, or delete it and it is made anew", e);
        }
    }

    /** Oldest first. A network that has started afresh has another authority, whose certificates these are not. */
    List<X509Certificate> of(String peer) {
        return copy.all(peer).stream().filter(this::isOfAuthority).toList();
    }

    void update(Register register, Instant now) throws IOException, GeneralSecurityException {
        List<X509Certificate> news = register.allNewest().stream()
                .filter(next -> copy.all(Tls.peerName(next)).stream()
                        .noneMatch(known -> known.getPublicKey().equals(next.getPublicKey())))
                .toList();
        if (!news.isEmpty() && Files.isWritable(networkFolder)) {
            news.forEach(copy::add);
            copy.save(now);
        }
    }

    private boolean isOfAuthority(X509Certificate certificate) {
        try {
            certificate.verify(authority);
            return true;
        } catch (GeneralSecurityException _) {
            return false;
        }
    }
}
