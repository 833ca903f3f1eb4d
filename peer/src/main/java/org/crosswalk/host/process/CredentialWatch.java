package org.crosswalk.host.process;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import org.crosswalk.host.credentials.Keyring;
import org.crosswalk.host.credentials.Lifetime;

/**
 * Keeps a running peer's credentials up to date. It has a thread of its own, so that a revocation does not wait for a store
 * that is being reopened.
 */
final class CredentialWatch implements AutoCloseable {
    private static final Logger LOG = Logger.getLogger("peer");

    /** After a renewal, or one that failed. Two peers whose clocks disagree would otherwise undo each other's without end. */
    private static final Duration REST = Duration.ofHours(1);

    /** The rest ends if the time of day is set by more than this, since the renewal may have gone by a wrong one. */
    private static final Duration JUMP = Duration.ofDays(1);

    /** Renews the certificates if they are due and the authority is at hand, and returns whether it did. */
    interface Renewal {
        boolean run() throws IOException;
    }

    private final Keyring keyring;
    private final Renewal renewal;
    private final CountDownLatch closed = new CountDownLatch(1);
    private final Thread thread =
            Thread.ofPlatform().name("credentials").daemon().unstarted(this::watch);
    private final InstantSource clock;
    private long restsUntilNs = System.nanoTime();
    private Instant renewedAt = Instant.EPOCH;
    private String lastWarning = "";

    CredentialWatch(Keyring keyring, Renewal renewal, InstantSource clock) {
        this.clock = clock;
        this.keyring = keyring;
        this.renewal = renewal;
    }

    void start() {
        thread.start();
    }

    private void watch() {
        try {
            while (!closed.await(1, TimeUnit.SECONDS)) {
                String warning = look();
                if (!warning.isEmpty() && !warning.equals(lastWarning)) {
                    LOG.warning(warning);
                }
                lastWarning = warning;
            }
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
    }

    /** Returns what is wrong, or nothing. */
    String look() {
        try {
            if (keyring.refresh()) {
                LOG.info("read the changed credentials");
            }
            if (Lifetime.PEER.isDue(keyring.certificate(), clock.instant()) && !isResting()) {
                renew();
            }
        } catch (IOException | RuntimeException e) {
            return e.toString();
        }
        X509Certificate own = keyring.certificate();
        if (keyring.isRevoked(own)) {
            return keyring.isReplaced()
                    ? "this peer's certificate and tokens have been replaced; copy its folder under secrets/ here"
                    : "this peer's certificate is revoked";
        }
        return Lifetime.PEER.warning(own, clock.instant()).orElse("");
    }

    private boolean isResting() {
        return System.nanoTime() - restsUntilNs < 0
                && Duration.between(renewedAt, clock.instant()).abs().compareTo(JUMP) < 0;
    }

    private void renew() throws IOException {
        renewedAt = clock.instant();
        restsUntilNs = System.nanoTime() + REST.toNanos();
        if (renewal.run()) {
            LOG.info("renewed the network's certificates");
        } else {
            restsUntilNs = System.nanoTime();
        }
    }

    /** It does not interrupt, which would break off a renewal. */
    @Override
    public void close() {
        closed.countDown();
        Uninterruptibles.joinUninterruptibly(thread);
    }
}
