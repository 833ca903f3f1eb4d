package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** A peer's rows, with a cache of those that were used lately. Within a turn each row is one object. */
public final class Rows {
    private static final int GENERATION = 2048;
    private static final int GENERATION_BYTES = 4 << 20;

    /** Enough for most rows, so that the buffer seldom grows. */
    private static final int BYTES_PER_ITEM = 96;

    private final Batch batch;
    private final Marks marks;
    private final Archive archive;
    private final List<Row> dirty = new ArrayList<>();
    private Map<RowId, Row> young = new HashMap<>();
    private Map<RowId, Row> old = new HashMap<>();
    private long youngBytes;
    private boolean isOnlyReading;
    private IntConsumer onRead = _ -> {};

    /** The work that is under way. */
    @Nullable
    Work work;

    public Rows(Batch batch, Marks marks) {
        this.batch = batch;
        this.marks = marks;
        archive = new Archive(batch, marks);
    }

    /** One of which nothing is known is empty. */
    public Row get(RowId id) {
        batch.pace();
        Row row = young.get(id);
        if (row == null) {
            row = old.remove(id);
            row = row == null ? decode(id, batch.get(key(id))) : row;
            if (!isOnlyReading
                    || row.isDirty
                    || (young.size() < 16 * GENERATION && youngBytes < 16 * GENERATION_BYTES)) {
                cache(row);
            }
        }
        return row;
    }

    /** Runs an action that changes no row, and so need not get the same object each time. However many it reads, few are kept. */
    public <T> T onlyReading(Supplier<T> action) {
        isOnlyReading = true;
        try {
            return action.get();
        } finally {
            isOnlyReading = false;
        }
    }

    /** From now on, the watcher is told the stored size of each row that was not in use. It may throw. */
    public void watchReads(IntConsumer watcher) {
        onRead = watcher;
    }

    /** The weight of a row that has just been used, or 1 if it is not in the heap. */
    public int weightOf(RowId id) {
        Row row = young.get(id);
        return row == null ? 1 : row.weight();
    }

    /** Visits the rows whose keys start with a prefix, from the given key on, while the visitor returns true. */
    public void scan(Relation table, List<Value> prefix, List<Value> first, Predicate<Row> visitor) {
        int length = table.table().key().size();
        scan(
                RowId.of(table, prefix).writePrefix(Space.ROW.key(), length),
                RowId.of(table, first).writePrefix(Space.ROW.key(), length),
                visitor);
    }

    /** Visits the keys alone. */
    void scanKeys(Relation table, List<Value> prefix, Predicate<RowId> visitor) {
        scanKeys(table, prefix, null, visitor);
    }

    void scanKeys(Relation table, List<Value> prefix, @Nullable RowId first, Predicate<RowId> visitor) {
        Encoder start = RowId.of(table, prefix)
                .writePrefix(Space.ROW.key(), table.table().key().size());
        batch.scan(start, first == null ? start : key(first), (key, _) -> visitor.test(RowId.read(Decoder.ofKey(key))));
    }

    /** Visits the next rows of one kind and owner, in the store's order, while the visitor returns true. */
    void scanAfter(RowId.Kind kind, int owner, @Nullable RowId after, Predicate<Row> visitor) {
        Encoder prefix = RowId.prefix(Space.ROW, kind, owner);
        scan(prefix, after == null ? prefix : key(after).octet(0), visitor);
    }

    public void show(Row row, @Nullable List<Value> values) {
        row.shown = values;
        touch(row);
    }

    /** Brings back a row's whole history, and returns whether any was archived. */
    public boolean thaw(Row row) {
        boolean hasArchive = row.archived.segments() > 0;
        thaw(row, Stamp.FIRST);
        return hasArchive;
    }

    /** Brings back what had not ended before this transaction. */
    public void thaw(Row row, Stamp since) {
        batch.pace();
        while (row.archived.segments() > 0 && !row.archived.horizon().isBefore(since)) {
            archive.pop(row);
            touch(row);
        }
        if (work != null && row.archived.needs().length > 0) {
            work.rely(row.archived.needs(), row.id);
        }
    }

    /** Brings back the markers that may cut this source. */
    void thawCuts(Row row, Stamp source) {
        while (row.archived.segments() > 0 && !row.archived.latestCut().isBefore(source)) {
            archive.pop(row);
            touch(row);
        }
    }

    /** To be called for each row that changes. */
    void touch(Row row) {
        if (!row.isDirty) {
            row.isDirty = true;
            dirty.add(row);
            if (!row.isStored) {
                // Scans go by the store's keys.
                row.isStored = true;
                batch.put(key(row.id), Batch.NOTHING);
            }
        }
    }

    /** Writes the rows that have changed to the batch. */
    public void save() {
        for (int i = 0; i < dirty.size(); i++) {
            Row row = dirty.get(i);
            batch.pace();
            archive.push(row);
            Encoder out = new Encoder(BYTES_PER_ITEM * (2 + row.derivations.size() + row.ends.size()));
            new Writer(out, marks).row(row);
            batch.put(key(row.id), out);
            youngBytes += out.size() - row.storedBytes;
            row.storedBytes = out.size();
            row.isDirty = false;
        }
        dirty.clear();
    }

    /** Saves, and lets go of rows that have not been used lately. Nobody may keep a row across this. */
    public void trim() {
        save();
        if (young.size() > GENERATION || youngBytes > GENERATION_BYTES) {
            old = young.size() > 4 * GENERATION || youngBytes > 4 * GENERATION_BYTES ? new HashMap<>() : young;
            young = new HashMap<>();
            youngBytes = 0;
        }
    }

    /** Drops all that it has in memory, after the batch has been taken back. */
    public void forget() {
        dirty.clear();
        young.clear();
        old.clear();
        youngBytes = 0;
    }

    private void cache(Row row) {
        young.put(row.id, row);
        youngBytes += row.storedBytes;
        onRead.accept(row.storedBytes);
    }

    private void scan(Encoder prefix, Encoder first, Predicate<Row> visitor) {
        batch.scan(prefix, first, (key, value) -> {
            RowId id = RowId.read(Decoder.ofKey(key));
            if (!young.containsKey(id) && !old.containsKey(id)) {
                cache(decode(id, value));
            }
            return visitor.test(get(id));
        });
    }

    private static Row decode(RowId id, byte @Nullable [] bytes) {
        Row row = bytes == null ? new Row(id) : new Reader(new Decoder(bytes)).row(id);
        row.isStored = bytes != null;
        row.storedBytes = bytes == null ? 0 : bytes.length;
        return row;
    }

    private static Encoder key(RowId id) {
        return id.write(Space.ROW.key());
    }
}
