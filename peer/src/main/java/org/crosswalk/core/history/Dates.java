package org.crosswalk.core.history;

import com.google.common.collect.Range;
import java.time.Duration;
import java.time.Instant;
import java.util.Collection;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * Says when a change was made. That is the time of its stamp, but stamps follow the fastest clock in the network. So where one is far ahead,
 * a peer notes when it first showed that change.
 *
 * <p>It could be this peer's clock that is behind. So that dates changes only if it has agreed with the stamps in this run, and has not been set
 * since. For other peers' changes, it must have agreed with one of theirs. A run that begins while dated stamps are still ahead goes on dating.
 * The clock also counts if it agrees with most of the neighbours' clocks.
 */
public final class Dates {
    /** @param neighboursAheadMs how far the neighbours' times of day are ahead of the steady clock */
    public record Clocks(long wallMs, long steadyMs, Collection<Long> neighboursAheadMs) {
        boolean agreesWith(long aheadMs) {
            return Range.open(wallMs - steadyMs - TOLERANCE_MS, wallMs - steadyMs + TOLERANCE_MS)
                    .contains(aheadMs);
        }

        /** It has a vote itself, but needs another. */
        boolean agreesWithMost() {
            long agreeing = neighboursAheadMs.stream().filter(this::agreesWith).count();
            return agreeing > 0 && 2 * agreeing >= neighboursAheadMs.size();
        }
    }

    private static final char DATE = 'd';
    private static final int MOST_RECALLED = 1_000;
    private static final long TOLERANCE_MS = Duration.ofMinutes(1).toMillis();

    private final Batch batch;

    /** No later stamp has a note. */
    private Tau latest;

    /** How far the time of day was ahead of the steady clock when it last agreed with any stamp, and with another peer's. */
    private long agreedWithAnyMs = Long.MAX_VALUE, agreedWithOthersMs = Long.MAX_VALUE;

    private boolean hasRecalled;

    Dates(Batch batch) {
        this.batch = batch;
        latest = firstStored(Tau.NONE).equals(Tau.NEVER) ? Tau.NONE : Tau.NEVER;
    }

    private static Encoder key() {
        return Space.KEPT_CHANGE.key().octet(DATE);
    }

    public Instant of(Tau stamp) {
        return Instant.ofEpochMilli(
                stamp.txn().isAtMost(latest) && batch.get(key().tau(stamp.txn())) instanceof byte[] note
                        ? new Decoder(note).number()
                        : stamp.wallMs());
    }

    /** The first stamp from this one on that is dated before its own time. */
    Tau firstFrom(Tau from) {
        return from.isAfter(latest) ? Tau.NEVER : firstStored(from);
    }

    private Tau firstStored(Tau from) {
        Tau[] found = {Tau.NEVER};
        batch.scan(key(), key().tau(from), (key, _) -> {
            found[0] = new Decoder(key, key().size()).tau();
            return false;
        });
        return found[0];
    }

    /**
     * Whether a change that shows at this time of day is to be dated by it.
     *
     * @param heard the latest stamp that this peer knows of
     */
    boolean needsNote(Tau stamp, boolean isOwn, Tau heard, Clocks clocks) {
        long wallMs = clocks.wallMs;
        long offsetMs = wallMs - clocks.steadyMs;
        if (!hasRecalled && latest.isSome()) {
            recall(wallMs, offsetMs);
        }
        hasRecalled = true;
        if (stamp.wallMs() > wallMs - TOLERANCE_MS && heard.wallMs() < wallMs + TOLERANCE_MS) {
            agree(isOwn, offsetMs);
        }
        return stamp.wallMs() > wallMs + TOLERANCE_MS
                && (clocks.agreesWith(isOwn ? agreedWithAnyMs : agreedWithOthersMs) || clocks.agreesWithMost())
                && of(stamp).toEpochMilli() == stamp.wallMs();
    }

    private void agree(boolean isOwn, long offsetMs) {
        agreedWithAnyMs = offsetMs;
        agreedWithOthersMs = isOwn ? agreedWithOthersMs : offsetMs;
    }

    private void recall(long wallMs, long offsetMs) {
        int[] left = {MOST_RECALLED};
        batch.scan(key(), key().tau(Tau.stamp(Tau.clockAt(wallMs + TOLERANCE_MS), 0)), (_, note) -> {
            Decoder in = new Decoder(note);
            if (in.number() < wallMs + TOLERANCE_MS) {
                agree(in.flag(), offsetMs);
            }
            return --left[0] > 0;
        });
    }

    void note(Tau stamp, boolean isOwn, long wallMs) {
        batch.put(key().tau(stamp), new Encoder().number(wallMs).flag(isOwn));
        latest = Tau.max(latest, stamp);
    }
}
