package org.crosswalk.log;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.request.IdBlocks;
import org.crosswalk.request.Intake;
import org.crosswalk.request.Memo;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** A peer's own transactions: the only data that cannot be computed again. */
public final class Log {
    /** A transaction as it is stored, followed by its {@link Widths} and by its client's id and {@link Memo} if it has one. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Page(long clock, byte[] bytes) {}

    /** Like the log, the counters whose names start with this survive when the peer starts over. */
    public static final String KEPT = "kept ";

    private static final String CLOCK = KEPT + "clock";
    private static final String LAST = KEPT + "last logged";
    private static final String SIZE = KEPT + "logged";
    private static final int RECENT_BYTES = 64 * 1024;
    private static final long MAX_LEAP_US = 1L << 30;

    private final Exchange.Parts parts;
    private final Batch batch;
    private final IdBlocks ids;

    private final long nonce;
    /** The end of the log, which is deposited at once. It holds every page after {@code recentAfter}. */
    private final NavigableMap<Long, Page> recent = new TreeMap<>();

    private long recentAfter;
    private long recentBytes;

    /** No stamp of this start is earlier. It is kept apart from the clock, which goes back with work that is taken back. */
    private long earliest;

    public Log(Exchange.Parts parts, IdBlocks ids, long nonce) {
        this.ids = ids;
        this.nonce = nonce;
        this.parts = parts;
        batch = parts.batch();
        recentAfter = last();
    }

    /** The clock of the latest transaction. */
    public long last() {
        return lastIn(batch);
    }

    public static long lastIn(Batch batch) {
        return batch.counter(LAST);
    }

    public long size() {
        return batch.counter(SIZE);
    }

    public long clock() {
        return clockIn(batch);
    }

    public static long clockIn(Batch batch) {
        return batch.counter(CLOCK);
    }

    /** Makes later stamps come after one that has been seen here, however wrong this peer's clock is. */
    public void observe(long clock) {
        batch.setCounter(CLOCK, Math.max(clock(), clock));
    }

    /** The answer that a client has had for this id, if any. */
    public static @Nullable Outcome answerTo(@Nullable String id, List<Edit> edits, Exchange.Parts parts) {
        byte[] earlier =
                id == null ? null : parts.batch().get(Space.REQUEST.key().text(id));
        if (id == null || earlier == null) {
            return null;
        }
        Decoder in = new Decoder(earlier);
        Stamp stamp = Stamp.read(in);
        return Memo.read(id, in).answer(edits, stamp.name(parts.catalogue()), stamp.toString());
    }

    /** What {@link #append} takes. */
    public static byte[] encode(Transaction transaction, @Nullable Memo memo, Catalogue catalogue) {
        Encoder out = Widths.write(transaction, catalogue, transaction.write(new Encoder()));
        return (memo == null ? out : memo.write(out.text(memo.id()))).toBytes();
    }

    /** Logs a new transaction, and returns the answer for its client. */
    public Outcome append(Stamp stamp, Intake.Accepted request, byte[] page) {
        add(stamp, request.memo(), page);
        return new Outcome.Committed(stamp.name(parts.catalogue()), stamp.toString(), request.generated());
    }

    /** Logs one that no client has asked for. */
    public void append(Transaction transaction) {
        add(transaction.stamp(), null, encode(transaction, null, parts.catalogue()));
    }

    static @Nullable Transaction stored(long clock, Exchange.Parts parts) {
        byte[] bytes = parts.batch().get(key(clock));
        return bytes == null ? null : read(new Decoder(bytes), parts);
    }

    /** Takes back a page that a neighbour has kept. Returns null if the log has it already. */
    public @Nullable Transaction adopt(byte[] page) {
        Decoder in = new Decoder(page);
        Transaction transaction = read(in, parts);
        if (batch.get(key(transaction.stamp().clock())) != null) {
            return null;
        }
        observe(transaction.stamp().clock());
        for (Transaction.Write write : transaction.writes()) {
            write.row().key().forEach(value -> ids.noteEntered(value, batch));
            write.entries().forEach(entry -> ids.noteEntered(entry.value(), batch));
        }
        add(transaction.stamp(), in.hasMore() ? Memo.read(in.text(), in) : null, page);
        return transaction;
    }

    /** Puts a page in place of the log's, if that has one for its transaction. */
    public void replace(byte[] page) {
        long clock = Stamp.read(new Decoder(page)).clock();
        if (batch.get(key(clock)) != null) {
            batch.put(key(clock), page);
            recent.replace(clock, new Page(clock, page));
        }
    }

    /** The stamp of a repair, after all that this peer has seen. */
    public Stamp drawRepair(long wallMs) {
        Stamp repair = draw(wallMs).nextRepair();
        observe(repair.clock());
        return repair;
    }

    /**
     * A stamp that this peer's clock should not reach for a while. It is good only until that has.
     *
     * @param isFromClock whether the whole lead counts from the clock, too, if that is ahead of the time of day. If it always
     *     did, the leads of a series of transactions would add up.
     */
    public Stamp drawAhead(long wallMs, long leadUs, boolean isFromClock) {
        Stamp now = draw(wallMs);
        long clock = Math.max(wallMs * 1000 + leadUs, now.clock() + (isFromClock ? leadUs : leadUs / 16));
        Stamp ahead = new Stamp(clock, now.origin());
        return ahead.isRepair() ? new Stamp(clock + 1, now.origin()) : ahead;
    }

    public List<Transaction> after(long clock, int limit) {
        List<Transaction> found = new ArrayList<>();
        scan(clock, page -> found.add(read(page)) && found.size() < limit);
        return found;
    }

    public Transaction read(Page page) {
        return read(new Decoder(page.bytes()), parts);
    }

    public @Nullable Page find(long clock) {
        byte[] bytes = batch.get(key(clock));
        return bytes == null ? null : new Page(clock, bytes);
    }

    public Page page(long clock) {
        return clock > recentAfter
                ? requireNonNull(recent.get(clock))
                : new Page(clock, requireNonNull(batch.get(key(clock))));
    }

    /** Visits the pages after a clock while the visitor returns true. */
    public void scan(long afterClock, Predicate<Page> visitor) {
        if (afterClock < recentAfter) {
            batch.scan(
                    Space.LOG.key(),
                    key(afterClock + 1),
                    (key, bytes) -> visitor.test(new Page(Decoder.ofKey(key).fixed64(), bytes)));
            return;
        }
        for (Page page : recent.tailMap(afterClock, false).values()) {
            if (!visitor.test(page)) {
                return;
            }
        }
    }

    private static Transaction read(Decoder in, Exchange.Parts parts) {
        Transaction transaction = Transaction.read(in);
        Widths.widen(transaction, parts.catalogue(), in);
        return transaction;
    }

    /** A stamp after all that this peer has seen. */
    public Stamp draw(long wallMs) {
        if (earliest == 0) {
            long aheadUs = clock() - wallMs * 1000;
            // This disk may be an old copy. Where the time of day does not keep it from counting the same stamps again,
            // chance must.
            earliest = aheadUs > 0
                    ? clock() + Math.floorMod(nonce, Math.clamp(aheadUs / 16, 1, MAX_LEAP_US))
                    : wallMs * 1000;
        }
        Stamp stamp;
        do {
            observe(Math.max(Math.max(clock() + 1, earliest), wallMs * 1000));
            stamp = new Stamp(clock(), parts.policy().self());
        } while (stamp.isRepair());
        return stamp;
    }

    private void add(Stamp stamp, @Nullable Memo memo, byte[] bytes) {
        batch.put(key(stamp.clock()), bytes);
        batch.setCounter(LAST, Math.max(last(), stamp.clock()));
        batch.count(SIZE, 1);
        if (memo != null) {
            remember(stamp, memo);
        }
        if (stamp.clock() > recentAfter) {
            recent.put(stamp.clock(), new Page(stamp.clock(), bytes));
            recentBytes += bytes.length;
        }
        while (recentBytes > RECENT_BYTES) {
            Page oldest = requireNonNull(recent.pollFirstEntry()).getValue();
            recentBytes -= oldest.bytes().length;
            recentAfter = oldest.clock();
        }
    }

    /** An id keeps the answer of its first transaction, whichever of them the log gets first. */
    private void remember(Stamp stamp, Memo memo) {
        Encoder key = Space.REQUEST.key().text(memo.id());
        byte[] known = batch.get(key);
        Stamp other = known == null ? Stamp.LAST : Stamp.read(new Decoder(known));
        if (known != null) {
            new Repeats(batch, parts.catalogue()).add(memo.id(), stamp.min(other), stamp.max(other));
        }
        if (stamp.isBefore(other)) {
            batch.put(key, memo.write(stamp.write(new Encoder())));
        }
    }

    private static Encoder key(long clock) {
        return Space.LOG.key().fixed64(clock);
    }
}
