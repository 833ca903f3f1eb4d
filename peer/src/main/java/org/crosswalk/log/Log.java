package org.crosswalk.log;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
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
    private static final String CLOCK = "clock";

    private final String self;
    private final Exchange.Parts parts;
    private final Batch batch;
    private final Tables tables;
    private final Admission admission;

    public Log(String self, Exchange.Parts parts, Tables tables, Admission admission) {
        this.self = self;
        this.parts = parts;
        this.tables = tables;
        this.admission = admission;
        batch = parts.batch();
    }

    public long clock() {
        return batch.counter(CLOCK);
    }

    /** Makes later stamps come after one that has been seen here, however wrong this peer's clock is. */
    public void observe(long clock) {
        batch.setCounter(CLOCK, Math.max(clock(), clock));
    }

    /** Checks a transaction against the visible tables and, if it is sound and new, logs it and hands it to {@code apply}. */
    public Outcome commit(@Nullable String id, List<Edit> edits, long wallMs, Consumer<Transaction> apply) {
        byte[] earlier = id == null ? null : batch.get(Space.REQUEST.key().text(id));
        if (earlier != null) {
            return committed(Stamp.read(new Decoder(earlier)));
        }
        Editor editor = new Editor(tables);
        try {
            edits.forEach(edit ->
                    editor.apply(parts.catalogue().relation(self, edit.table().name()), edit));
            editor.drafts.forEach((row, draft) -> Checks.draft(row, draft, tables, editor.overlay));
        } catch (RefusedException e) {
            return e.outcome();
        }
        observe(Math.max(clock() + 1, wallMs * 1000));
        Stamp stamp = new Stamp(clock(), parts.policy().self());
        List<Transaction.Write> writes = new ArrayList<>();
        editor.drafts.forEach((row, draft) -> writes.add(new Transaction.Write(
                row, draft.entries(stamp, admission.inspect(row).seen(), parts.policy()))));
        editor.bindings.forEach((placeholder, value) -> writes.add(new Transaction.Write(
                RowId.alias(placeholder), List.of(Entry.own(0, Entry.Kind.VALUE, value, stamp, false)))));
        Transaction transaction = new Transaction(stamp, writes);
        batch.put(Space.LOG.key().fixed64(stamp.clock()), transaction.write(new Encoder()));
        if (id != null) {
            batch.put(Space.REQUEST.key().text(id), stamp.write(new Encoder()));
        }
        apply.accept(transaction);
        return committed(stamp);
    }

    public List<Transaction> after(long clock, int limit) {
        List<Transaction> found = new ArrayList<>();
        batch.scan(
                Space.LOG.key(),
                Space.LOG.key().fixed64(clock + 1),
                (_, value) -> found.add(Transaction.read(new Decoder(value))) && found.size() < limit);
        return found;
    }

    private Outcome committed(Stamp stamp) {
        return new Outcome.Committed(stamp.name(parts.catalogue()), stamp.toString());
    }
}
