package org.crosswalk.core.history;

import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.crosswalk.core.lineage.StampClock;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * Says when a change was made. That is the time of its stamp, unless another peer's clock had run the stamps far ahead. For such stamps
 * this peer notes its own time of day when it passed them.
 */
public final class Dates {
    /** The stamps after one clock and up to another. */
    private record Span(long after, long upTo, long wallMs) {}

    /** Beside the kinds of {@link KeptChanges}. */
    private static final char KIND = 'd';

    private static final long PRECISION_MS = 1_000;

    private final Batch batch;

    /** The clock when rows last changed. */
    private long datedUpTo;

    private @Nullable Span last;

    public Dates(Batch batch, long clock) {
        this.batch = batch;
        datedUpTo = clock;
    }

    /** The stamps up to this clock are of another time, as are those that a recovery brings. */
    public void skipTo(long clock) {
        datedUpTo = clock;
        last = null;
    }

    /** After a turn that has changed rows. */
    public void note(long clock, long wallMs) {
        if (clock <= datedUpTo) {
            return;
        }
        if (!StampClock.isFarAhead(clock, wallMs) || hasGoneBack(wallMs)) {
            skipTo(clock);
            return;
        }
        Span span = new Span(datedUpTo, clock, wallMs);
        if (last != null && wallMs < last.wallMs + PRECISION_MS) {
            span = new Span(last.after, clock, last.wallMs);
            batch.delete(key().fixed64(last.upTo));
        }
        batch.put(key().fixed64(clock), new Encoder().fixed64(span.after).fixed64(span.wallMs));
        last = span;
        datedUpTo = clock;
    }

    /** Whether no stamp has ever leapt ahead here, so that it is this peer's own time of day that is wrong. */
    private boolean hasGoneBack(long wallMs) {
        return StampClock.isFarAhead(
                spanFrom(0).map(first -> Tau.clockAt(first.wallMs)).orElse(datedUpTo), wallMs);
    }

    Instant of(Tau stamp) {
        return Instant.ofEpochMilli(wallMsOf(stamp.clock()));
    }

    /** The first stamp from this one on that is dated earlier than it says, and before a time. */
    Tau firstDatedBefore(Instant until, Tau from) {
        return spanFrom(from.clock())
                .filter(span -> Instant.ofEpochMilli(span.wallMs).isBefore(until))
                .map(span -> Tau.max(from, Tau.stamp(span.after + 1, 0)))
                .orElse(Tau.NEVER);
    }

    private long wallMsOf(long clock) {
        long stampedMs = Tau.stamp(clock, 0).wallMs();
        return spanFrom(clock)
                .filter(span -> span.after < clock)
                .map(span -> Math.min(stampedMs, span.wallMs))
                .orElse(stampedMs);
    }

    private Optional<Span> spanFrom(long clock) {
        List<Span> found = new ArrayList<>(1);
        batch.scan(key(), key().fixed64(clock), (key, record) -> {
            Decoder in = new Decoder(record);
            found.add(new Span(in.fixed64(), new Decoder(key, key().size()).fixed64(), in.fixed64()));
            return false;
        });
        return found.stream().findFirst();
    }

    private static Encoder key() {
        return Space.KEPT_CHANGE.key().octet(KIND);
    }
}
