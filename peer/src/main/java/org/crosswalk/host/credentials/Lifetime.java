package org.crosswalk.host.credentials;

import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;

/** How long a certificate lasts. It is renewed after a third of that, and is overdue after two. */
public record Lifetime(Duration length) {
    public static final Lifetime PEER = new Lifetime(Duration.ofDays(180));
    static final Lifetime AUTHORITY = new Lifetime(Duration.ofDays(3650));

    /** A certificate starts this long before it is made, for clients whose clocks are behind. */
    static final Duration CLOCK_SLACK = Duration.ofDays(7);

    /** One that lasts too long is due as well: it never expires, or was made when the clock was wrong. */
    public boolean isDue(X509Certificate certificate, Instant now) {
        return !isWithin(certificate, now)
                || left(certificate, now).compareTo(length.multipliedBy(2).dividedBy(3)) < 0;
    }

    /** Whether it has not expired, and will do so within this term. */
    boolean isWithin(X509Certificate certificate, Instant now) {
        Duration left = left(certificate, now);
        return left.isPositive() && left.compareTo(length.plus(CLOCK_SLACK)) <= 0;
    }

    /** What to tell the operator if it is overdue. */
    public Optional<String> warning(X509Certificate certificate, Instant now) {
        return left(certificate, now).compareTo(length.dividedBy(3)) < 0
                ? Optional.of("the certificate of %s lasts until %s; run 'crosswalk renew' where the authority is"
                        .formatted(
                                Tls.peerName(certificate),
                                certificate.getNotAfter().toInstant()))
                : Optional.empty();
    }

    private static Duration left(X509Certificate certificate, Instant now) {
        return Duration.between(now, certificate.getNotAfter().toInstant());
    }
}
