package org.crosswalk.host.credentials;

import java.io.IOException;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509CRL;
import java.security.cert.X509CRLEntry;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The serial numbers of revoked certificates. A certificate and its renewals share all but the last 64 bits of theirs,
 * which is their <i>line</i>, and to revoke one is to revoke them all.
 */
public record Revoked(Set<BigInteger> serials) {
    public static final Revoked NONE = new Revoked(Set.of());

    static final int RENEWAL_BITS = 64;

    /** A folder without the file knows of none. */
    static Revoked in(Path folder) throws IOException {
        Path file = folder.resolve(Credentials.REVOKED);
        try {
            return new Revoked((Files.exists(file) ? Files.readString(file) : "")
                    .replace("\uFEFF", "")
                    .lines()
                    .filter(line -> !line.isBlank())
                    .map(line -> new BigInteger(line.strip(), 16))
                    .collect(Collectors.toUnmodifiableSet()));
        } catch (NumberFormatException e) {
            throw new IOException(file + " is damaged: each line must be a hexadecimal number", e);
        }
    }

    static Revoked listedIn(X509CRL list) {
        Collection<? extends X509CRLEntry> entries =
                Objects.requireNonNullElse(list.getRevokedCertificates(), List.<X509CRLEntry>of());
        return new Revoked(entries.stream().map(X509CRLEntry::getSerialNumber).collect(Collectors.toUnmodifiableSet()));
    }

    static BigInteger lineOf(X509Certificate certificate) {
        return certificate.getSerialNumber().shiftRight(RENEWAL_BITS);
    }

    public boolean contains(X509Certificate certificate) {
        return hasLine(lineOf(certificate));
    }

    boolean hasLine(BigInteger line) {
        return serials.stream()
                .anyMatch(serial -> serial.shiftRight(RENEWAL_BITS).equals(line));
    }

    boolean covers(Revoked other) {
        return serials.containsAll(other.serials);
    }

    public Revoked plus(Revoked more) {
        Set<BigInteger> all = new HashSet<>(serials);
        all.addAll(more.serials);
        return new Revoked(Set.copyOf(all));
    }

    String text() {
        return serials.stream()
                .sorted()
                .map(serial -> serial.toString(16) + "\n")
                .collect(Collectors.joining());
    }
}
