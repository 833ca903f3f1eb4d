package org.crosswalk.upgrade;

import static com.google.common.base.Preconditions.checkArgument;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Identifier;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Value;

/** Converts one page of the log. Its entries name rows as they showed, so its markers become wide ones. */
record OldPage(Stamp stamp, List<Identifier> identifiers, Stamp referenceOfPatches) {
    /** The lowest bits of a named placeholder. */
    private static final long NAMED = 2;

    static byte[] convert(byte[] page, List<Identifier> identifiers, Batch batch, UnaryOperator<Transaction> amend) {
        Decoder in = new Decoder(page);
        OldReader reader = new OldReader(in);
        Stamp stamp = Stamp.read(in);
        OldPage old = new OldPage(stamp, identifiers, stamp.max(OldEntry.referenceOfPatches(batch)));
        List<Transaction.Write> writes = in.list(() -> old.write(OldRow.readId(in), in.list(reader::entry)));
        Transaction transaction = new Transaction(old.stamp, writes).with(renamed(writes));
        Encoder out = amend.apply(transaction).write(new Encoder());
        // The widths of its tables, and its client's memo, are as they were.
        while (in.hasMore()) {
            out.octet(in.octet());
        }
        return out.toBytes();
    }

    /** What is computed from a placeholder that may be replaced was loose, and is now named. An edit of such a row goes to both. */
    private static Map<RowId, List<Entry>> renamed(List<Transaction.Write> writes) {
        Map<RowId, List<Entry>> renamed = new LinkedHashMap<>();
        for (Transaction.Write write : writes) {
            RowId row = write.row();
            List<Value> key = row.key().stream().map(OldPage::asNamed).toList();
            if (!key.equals(row.key())) {
                renamed.put(
                        new RowId(row.kind(), row.owner(), key),
                        write.entries().stream()
                                .filter(entry -> entry.isMarker() || entry.patch())
                                .toList());
            }
        }
        return renamed;
    }

    private Transaction.Write write(RowId row, List<OldEntry> entries) {
        return new Transaction.Write(
                row,
                entries.stream()
                        .map(entry -> entry(row, entry, entries))
                        .distinct()
                        .toList());
    }

    private Entry entry(RowId row, OldEntry old, List<OldEntry> all) {
        checkArgument(old.source().equals(stamp), "an entry is of another transaction");
        int column = old.column();
        Stamp reference = old.patch() ? referenceOfPatches : stamp;
        boolean isWide = old.kind().isMarker() && (isOwn(old.target()) || !unbinds(row, column, all));
        return switch (old.kind()) {
            case VALUE -> new Entry(column, Entry.Kind.VALUE, old.value(), reference, old.patch(), false);
            case DEFAULT -> new Entry(column, Entry.Kind.DEFAULT, old.value(), reference, old.patch(), false);
            case UNDO -> Entry.of(column, Entry.Kind.UNDO, Value.NULL, old.target());
            case ERASE -> new Entry(column, Entry.Kind.ERASE, old.value(), old.target(), isWide, false);
            case REJECT ->
                new Entry(column, Entry.Kind.REJECT, Value.NULL, old.target(), isWide, isWide && fills(column, all));
            case FAILED -> throw new IllegalArgumentException("an edit has logged a failure");
        };
    }

    /** Whether it takes back an own id, or what that is known by. The row that the id had drawn here then left, and was not cut. */
    private boolean unbinds(RowId row, int column, List<OldEntry> all) {
        return identifiers.stream()
                        .anyMatch(identifier -> identifier.relation().id() == row.owner()
                                && (column == Relation.EXISTS
                                        || identifier.columns().contains(column)))
                && row.key().stream().allMatch(Value::isReal)
                && all.stream()
                        .anyMatch(entry ->
                                entry.column() == column && entry.kind().isMarker() && isOwn(entry.target()));
    }

    static Value asNamed(Value value) {
        return value instanceof Value.Placeholder loose && !Names.isBindable(loose)
                ? new Value.Placeholder(loose.high(), loose.low() | NAMED)
                : value;
    }

    private boolean isOwn(Stamp other) {
        return other.origin() == stamp.origin();
    }

    private static boolean fills(int column, List<OldEntry> all) {
        return all.stream()
                .anyMatch(entry -> entry.column() == column
                        && entry.kind() == OldEntry.Kind.VALUE
                        && entry.value().isReal());
    }
}
