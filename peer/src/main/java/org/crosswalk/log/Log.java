package org.crosswalk.log;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Tables;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** A peer's own transactions: the only data that cannot be computed again. */
public final class Log {
    /** A transaction as it is stored, followed by its {@link Widths} and by its client's id if it has one. */
    @SuppressWarnings("ArrayRecordComponent")
    public record Page(long clock, byte[] bytes) {}

    /** Like the log, the counters whose names start with this survive when the peer starts over. */
    public static final String KEPT = "kept ";

    private static final String CLOCK = KEPT + "clock";
    private static final String LAST = KEPT + "last logged";
    private static final String SIZE = KEPT + "logged";
    private static final int RECENT_BYTES = 64 * 1024;
    private static final long MAX_LEAP_US = 1L << 30;

    private final String self;
    private final Exchange.Parts parts;
    private final Batch batch;
    private final Tables tables;
    private final Admission admission;

    private final long nonce;
    /** The end of the log, which is deposited at once. It holds every page after {@code recentAfter}. */
    private final NavigableMap<Long, Page> recent = new TreeMap<>();

    private long recentAfter;
    private long recentBytes;
    private boolean hasLeapt;

    public Log(String self, Exchange.Parts parts, Tables tables, Admission admission, long nonce) {
        this.nonce = nonce;
        this.self = self;
        this.parts = parts;
        this.tables = tables;
        this.admission = admission;
        batch = parts.batch();
        recentAfter = last();
    }

    /** The clock of the latest transaction. */
    public long last() {
        return batch.counter(LAST);
    }

    public long size() {
        return batch.counter(SIZE);
    }

    public long clock() {
        return batch.counter(CLOCK);
    }

    /** Makes later stamps come after one that has been seen here, however wrong this peer's clock is. */
    public void observe(long clock) {
        batch.setCounter(CLOCK, Math.max(clock(), clock));
    }

    /** Checks a transaction against the visible tables and, if it is sound and new, runs it on the stage and logs it. */
    public Outcome commit(@Nullable String id, List<Edit> edits, long wallMs, Rehearsal.Stage stage) {
        byte[] earlier = id == null ? null : batch.get(Space.REQUEST.key().text(id));
        if (earlier != null) {
            return committed(Stamp.read(new Decoder(earlier)));
        }
        Transaction transaction;
        try {
            transaction = apply(edits, wallMs, stage);
        } catch (RefusedException e) {
            return e.outcome();
        }
        Encoder out = Widths.write(transaction, parts.catalogue(), transaction.write(new Encoder()));
        add(transaction.stamp(), id, (id == null ? out : out.text(id)).toBytes());
        return committed(transaction.stamp());
    }

    private Transaction apply(List<Edit> edits, long wallMs, Rehearsal.Stage stage) {
        Rehearsal rehearsal = new Rehearsal(parts, tables, admission, stage);
        if (edits.size() == 1 && edits.getFirst() instanceof Edit.Undo undo) {
            return new Undo(self, parts, admission, this).apply(undo, draw(wallMs), rehearsal);
        }
        Editor editor = new Editor(tables);
        for (Edit edit : edits) {
            if (!(edit instanceof Edit.OfRow ofRow)) {
                throw new RefusedException(Undo.REFUSED, "an undo must be the only edit of its transaction");
            }
            editor.apply(parts.catalogue().relation(self, ofRow.table().name()), ofRow);
        }
        editor.drafts.forEach((row, draft) -> Checks.draft(row, draft, tables, editor.overlay));
        Stamp stamp = draw(wallMs);
        List<Transaction.Write> writes = new ArrayList<>();
        editor.drafts.forEach((row, draft) ->
                writes.add(new Transaction.Write(row, draft.entries(stamp, admission.inspect(row), parts.policy()))));
        editor.bindings.forEach((placeholder, value) -> writes.add(new Transaction.Write(
                RowId.alias(placeholder), List.of(Entry.own(0, Entry.Kind.VALUE, value, stamp, false)))));
        return rehearsal.apply(new Transaction(stamp, writes), editor.drafts);
    }

    /** Takes back a page that a neighbour has kept. Returns null if the log has it already. */
    public @Nullable Transaction adopt(byte[] page) {
        Decoder in = new Decoder(page);
        Transaction transaction = read(in);
        if (batch.get(key(transaction.stamp().clock())) != null) {
            return null;
        }
        observe(transaction.stamp().clock());
        add(transaction.stamp(), in.hasMore() ? in.text() : null, page);
        return transaction;
    }

    /** The stamp of a repair, after all that this peer has seen. */
    public Stamp drawRepair(long wallMs) {
        Stamp repair = draw(wallMs).nextRepair();
        observe(repair.clock());
        return repair;
    }

    public List<Transaction> after(long clock, int limit) {
        List<Transaction> found = new ArrayList<>();
        scan(clock, page -> found.add(read(page)) && found.size() < limit);
        return found;
    }

    public Transaction read(Page page) {
        return read(new Decoder(page.bytes()));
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

    private Transaction read(Decoder in) {
        Transaction transaction = Transaction.read(in);
        Widths.widen(transaction, parts.catalogue(), in);
        return transaction;
    }

    private Stamp draw(long wallMs) {
        long aheadUs = clock() - wallMs * 1000;
        if (!hasLeapt && aheadUs > 0) {
            // This disk may be an old copy. Where the time of day does not keep it from counting the same stamps again,
            // chance must.
            observe(clock() + Math.floorMod(nonce, Math.clamp(aheadUs / 16, 1, MAX_LEAP_US)));
        }
        hasLeapt = true;
        Stamp stamp;
        do {
            observe(Math.max(clock() + 1, wallMs * 1000));
            stamp = new Stamp(clock(), parts.policy().self());
        } while (stamp.isRepair());
        return stamp;
    }

    private void add(Stamp stamp, @Nullable String id, byte[] bytes) {
        batch.put(key(stamp.clock()), bytes);
        batch.setCounter(LAST, Math.max(last(), stamp.clock()));
        batch.count(SIZE, 1);
        if (id != null) {
            batch.put(Space.REQUEST.key().text(id), stamp.write(new Encoder()));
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

    private static Encoder key(long clock) {
        return Space.LOG.key().fixed64(clock);
    }

    private Outcome committed(Stamp stamp) {
        return new Outcome.Committed(stamp.name(parts.catalogue()), stamp.toString());
    }
}
