package org.crosswalk.core.history;

import java.time.Duration;
import java.time.Instant;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * Says when a change was made. That is the time of its stamp, but stamps follow the fastest clock in the network. So where one is far ahead,
 * a peer notes when it first showed that change.
 *
 * <p>It could be this peer's clock that is behind. So that dates changes only if it has once agreed with the stamps, and has not been set back
 * since. For other peers' changes, it must have agreed with one of theirs.
 */
public final class Dates {
    private static final char DATE = 'd';
    private static final char AGREED = 'a';
    private static final long TOLERANCE_MS = Duration.ofMinutes(1).toMillis();

    private final Batch batch;

    /** No later stamp has a note. */
    private Tau latest;

    /** When the clock has last agreed with any stamp, and with another peer's. */
    private final Agreement withAny, withOthers;

    Dates(Batch batch) {
        this.batch = batch;
        latest = firstStored(Tau.NONE).equals(Tau.NEVER) ? Tau.NONE : Tau.NEVER;
        withAny = new Agreement(false);
        withOthers = new Agreement(true);
    }

    private static Encoder key(char kind) {
        return Space.KEPT_CHANGE.key().octet(kind);
    }

    public Instant of(Tau stamp) {
        return Instant.ofEpochMilli(
                stamp.txn().isAtMost(latest) && batch.get(key(DATE).tau(stamp.txn())) instanceof byte[] note
                        ? new Decoder(note).number()
                        : stamp.wallMs());
    }

    /** The first stamp from this one on that is dated before its own time. */
    Tau firstFrom(Tau from) {
        return from.isAfter(latest) ? Tau.NEVER : firstStored(from);
    }

    private Tau firstStored(Tau from) {
        Tau[] found = {Tau.NEVER};
        batch.scan(key(DATE), key(DATE).tau(from), (key, _) -> {
            found[0] = new Decoder(key, key(DATE).size()).tau();
            return false;
        });
        return found[0];
    }

    /**
     * Whether a change that shows at this time of day is to be dated by it.
     *
     * @param heard the latest stamp that this peer knows of
     */
    boolean needsNote(Tau stamp, boolean isOwn, Tau heard, long wallMs) {
        boolean agrees = stamp.wallMs() > wallMs - TOLERANCE_MS && heard.wallMs() < wallMs + TOLERANCE_MS;
        withAny.update(agrees, wallMs);
        withOthers.update(agrees && !isOwn, wallMs);
        return stamp.wallMs() > wallMs + TOLERANCE_MS
                && (isOwn ? withAny : withOthers).lastMs > 0
                && of(stamp).toEpochMilli() == stamp.wallMs();
    }

    void note(Tau stamp, long wallMs) {
        batch.put(key(DATE).tau(stamp), new Encoder().number(wallMs));
        latest = Tau.max(latest, stamp);
    }

    /** A note that the log has given back also shows that the clock was trusted. */
    void restore(Tau stamp, boolean isOwn, long wallMs) {
        note(stamp, wallMs);
        withAny.update(true, wallMs);
        withOthers.update(!isOwn, wallMs);
    }

    private final class Agreement {
        private final Encoder key;

        /** Or 0. */
        private long lastMs;

        Agreement(boolean isWithOthers) {
            key = key(AGREED).flag(isWithOthers);
            lastMs = batch.get(key) instanceof byte[] record ? new Decoder(record).number() : 0;
        }

        void update(boolean agrees, long wallMs) {
            if (wallMs < lastMs - TOLERANCE_MS || (agrees && wallMs > lastMs + TOLERANCE_MS)) {
                lastMs = agrees ? wallMs : 0;
                batch.put(key, new Encoder().number(lastMs));
            }
        }
    }
}
