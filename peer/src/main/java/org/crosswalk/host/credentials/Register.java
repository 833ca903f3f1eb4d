package org.crosswalk.host.credentials;

import com.google.common.collect.Comparators;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The authority's file of the certificates that it has issued: a peer's name and a certificate on each line, oldest first. */
final class Register {
    private final Path file;
    private final Map<String, List<X509Certificate>> issued = new TreeMap<>();

    Register(Path file) throws IOException, GeneralSecurityException {
        this.file = file;
        for (String line : Files.exists(file) ? Files.readAllLines(file) : List.<String>of()) {
            if (!line.isBlank()) {
                add(Pem.certificate(Base64.getMimeDecoder().decode(line.substring(line.indexOf(' ') + 1))));
            }
        }
    }

    List<X509Certificate> all(String peer) {
        return issued.getOrDefault(peer, List.of());
    }

    @Nullable
    X509Certificate newest(String peer) {
        return all(peer).isEmpty() ? null : all(peer).getLast();
    }

    List<X509Certificate> allNewest() {
        return issued.values().stream().map(List::getLast).toList();
    }

    void add(X509Certificate certificate) {
        issued.computeIfAbsent(Tls.peerName(certificate), _ -> new ArrayList<>())
                .add(certificate);
    }

    /** Leaves out those that have expired, but for each peer's newest. The clock may be far ahead, so they must have expired before that one began too. */
    void save(Instant now) throws IOException, GeneralSecurityException {
        StringBuilder text = new StringBuilder();
        for (Map.Entry<String, List<X509Certificate>> peer : issued.entrySet()) {
            Instant keptFrom = Comparators.min(
                    now, peer.getValue().getLast().getNotBefore().toInstant());
            for (X509Certificate certificate : peer.getValue()) {
                if (certificate.equals(peer.getValue().getLast())
                        || certificate.getNotAfter().toInstant().isAfter(keptFrom)) {
                    text.append(
                            peer.getKey() + " " + Base64.getEncoder().encodeToString(certificate.getEncoded()) + "\n");
                }
            }
        }
        PrivateFiles.writeForFoldersOwner(file, text.toString());
    }
}
