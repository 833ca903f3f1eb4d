package org.crosswalk.replay;

import java.util.*;
import org.crosswalk.meaning.*;
import org.crosswalk.store.*;
import org.crosswalk.value.Value;

/** The rows in the store, with a bounded cache. An index lists every row that has ever had a value, so callers test what they find. */
public final class Rows {
    /** What readers do not see yet. It decides only what may be archived. */
    public interface Hiding {
        boolean isPending(long serial);

        /** What readers see of an item after this event. */
        State shownAfter(State shown, Row row, Event event);

        boolean showsAsItIs(Row row, Event event);
    }

    private record Hit(Key id, Value[] key) {}

    private static final int CACHED = Integer.getInteger("crosswalk.cachedRows", 4_000);
    private static final int SEGMENT = Integer.getInteger("crosswalk.segment", 8);
    private static final int MOST_PENDING = 4 * SEGMENT;
    private static final int SMALL = 16;
    private static final byte[] BLANK = {0, 0};

    public Hiding hiding;
    /** Whether some reader may not see a transaction yet. */
    public java.util.function.LongPredicate isUnsettled;
    private final Plan plan;
    private final Batch batch;
    private final LinkedHashMap<Key, Row> cache = new LinkedHashMap<>(1024, 0.75f, true);
    private final LinkedHashMap<Key, List<Hit>> found = new LinkedHashMap<>(1024, 0.75f, true);
    private final Map<Rel, Boolean> hasItems = new HashMap<>();
    private final List<Row> dirty = new ArrayList<>();

    public Rows(Plan plan, Batch batch) {
        this.plan = plan;
        this.batch = batch;
    }

    private static Encoder tuple(Encoder out, Value[] values) {
        for (Value value : values) {
            out.value(value);
        }
        return out;
    }

    private static Encoder prefix(Rel.Access access, Value[] values) {
        Encoder out = (access.number() < 0 ? Space.ROW : Space.INDEX).key().number(access.rel().index);
        return tuple(access.number() < 0 ? out : out.number(access.number()), values);
    }

    public Row get(Rel rel, Value[] key) {
        Key id = new Key(tuple(Space.ROW.key().number(rel.index), key).toBytes());
        Row row = cache.get(id);
        return row != null ? row : load(new Row(id, rel, key), batch.get(id.bytes()));
    }

    public Row get(Key id) {
        Row row = cache.get(id);
        return row != null ? row : load(new Row(id, plan.rels.get(Decoder.ofKey(id.bytes()).integer()), keyOf(id)), batch.get(id.bytes()));
    }

    private Row get(Rel rel, Hit hit, byte[] record) {
        Row row = cache.get(hit.id);
        return row != null ? row : load(new Row(hit.id, rel, hit.key), record != null ? record : batch.get(hit.id.bytes()));
    }

    private Value[] keyOf(Key id) {
        Decoder in = Decoder.ofKey(id.bytes());
        Value[] key = new Value[plan.rels.get(in.integer()).key.length];
        for (int i = 0; i < key.length; i++) {
            key[i] = in.value();
        }
        return key;
    }

    private Row load(Row row, byte[] record) {
        if (record != null) {
            row.isStored = record.length > BLANK.length;
            row.read(record);
        }
        cache.put(row.id, row);
        return row;
    }

    /** Up to so many rows that may have these values, after the given row. */
    public List<Row> find(Rel.Access access, Value[] values, Key after, int limit) {
        return find(access, values, after, limit, null);
    }

    /** Where there may be several, those whose key is not wanted are not read. Null wants all. */
    List<Row> find(Rel.Access access, Value[] values, Key after, int limit, java.util.function.Predicate<Value[]> isWanted) {
        List<Row> rows = new ArrayList<>(4);
        if (access.isKey()) {
            if (after == null) {
                rows.add(get(access.rel(), values));
            }
            return rows;
        }
        if (access.rel().sort == Rel.Sort.LEFT && access.number() >= 0 && isEmpty(access.rel())) {
            return rows;
        }
        Encoder prefix = prefix(access, values);
        Key asked = new Key(prefix.toBytes());
        List<Hit> known = after == null && limit > SMALL && values.length > 0 ? found.get(asked) : null;
        if (known != null) {
            for (int i = 0; i < known.size(); i++) {
                if (isWanted == null || isWanted.test(known.get(i).key)) {
                    rows.add(get(access.rel(), known.get(i), null));
                }
            }
            return rows;
        }
        List<Hit> hits = new ArrayList<>(4);
        Encoder first = after == null ? prefix : (access.number() < 0 ? new Encoder() : prefix(access, values)).raw(after.bytes()).octet(0);
        batch.scan(prefix, first, (key, value) -> {
            Key id = new Key(access.number() < 0 ? key : Arrays.copyOfRange(key, asked.bytes().length, key.length));
            Hit hit = new Hit(id, keyOf(id));
            if (hits.size() <= SMALL) {
                hits.add(hit);
            }
            if (isWanted == null || isWanted.test(hit.key)) {
                rows.add(get(access.rel(), hit, access.number() < 0 ? value : null));
            }
            return rows.size() < limit;
        });
        if (after == null && hits.size() <= SMALL && limit > SMALL) {
            found.put(asked, hits);
        }
        return rows;
    }

    /** Whether a kind has never had an item. For the rare kinds, which need not be searched then. */
    public boolean isEmpty(Rel rel) {
        return !hasItems.computeIfAbsent(rel, _ -> !page(rel, null, 1).isEmpty());
    }

    public List<Row> page(Rel rel, Key after, int limit) {
        return find(new Rel.Access(rel, new int[0], -1, false), new Value[0], after, limit);
    }

    /** Brings back the archived events from this tau on, and says whether there were any. */
    public boolean reach(Row row, long tau) {
        int before = row.segments;
        while (row.segments > 0 && row.baseTau >= tau) {
            row.read(batch.get(segment(row, row.segments - 1)));
            row.isUnpacked = true;
        }
        return row.segments != before;
    }

    private static Encoder segment(Row row, int number) {
        return Space.ARCHIVE.key().raw(row.id.bytes()).number(number);
    }

    public void changed(Row row) {
        if (!row.isDirty) {
            row.isDirty = true;
            dirty.add(row);
        }
        if (!row.isStored) {
            row.isStored = true;
            hasItems.put(row.rel, true);
            for (Rel.Access access : row.rel.accesses) {
                Value[] values = values(row, access, null);
                if (values != null) {
                    index(row, access, values);
                }
            }
        }
    }

    public void index(Row row, Rel.Access access, Value[] values) {
        Encoder prefix = prefix(access, values);
        found.remove(new Key(prefix.toBytes()));
        batch.put(access.number() < 0 ? row.id.bytes() : prefix.raw(row.id.bytes()).toBytes(), access.number() < 0 ? BLANK : Batch.NOTHING);
    }

    /** Lists the row under the values outside its key that it takes from this tau on. */
    void index(Row row, Line line, long from) {
        for (Rel.Access access : row.rel.accesses) {
            if (access.number() >= 0 && values(row, access, null) == null) {
                for (Line at = line; at.tau() >= from && at.earlier() != null; at = at.earlier()) {
                    Value[] values = values(row, access, at.image());
                    if (values != null && !Arrays.equals(values, values(row, access, at.earlier().image()))) {
                        index(row, access, values);
                    }
                }
            }
        }
    }

    public static Value[] values(Row row, Rel.Access access, Claim image) {
        Value[] values = new Value[access.columns().length];
        for (int i = 0; i < values.length; i++) {
            int column = access.columns()[i];
            values[i] = row.rel.value(row.key, image, column);
            if (values[i] instanceof Value.Null || row.rel.sort == Rel.Sort.ENTRIES && values[i].equals(Ids.NONE)) {
                return null;
            }
        }
        return values;
    }

    /** Writes each changed row once. No job reads rows as of a serial before {@code oldestRead}. */
    public void flush(long oldestRead) {
        for (Row row : dirty) {
            for (int i = row.events.size() - 1; i >= 0; i--) {
                Event event = row.events.get(i);
                if (event.died != 0 && event.died <= oldestRead && !hiding.isPending(event.died)) {
                    row.events.remove(i);
                    row.forget();
                }
            }
            archive(row, oldestRead);
            batch.put(row.id.bytes(), row.write(0, row.events.size()));
            row.isDirty = row.isUnpacked = false;
        }
        dirty.clear();
        trim();
    }

    /** Only while nobody has a row in hand. */
    public void trim() {
        while (dirty.isEmpty() && cache.size() > CACHED) {
            cache.pollFirstEntry();
        }
        while (found.size() > CACHED / 4) {
            found.pollFirstEntry();
        }
    }

    /** Hidden events are archived too, and left out of the readers' checkpoint. Whoever uncovers one brings it back. */
    private void archive(Row row, long oldestRead) {
        int from = 0;
        for (int end = 1; end < row.events.size() && row.events.size() - from > SEGMENT + SEGMENT / 2; end++) {
            Event last = row.events.get(end - 1);
            if (last.anti || last.died != 0 || last.born > oldestRead || row.events.size() < MOST_PENDING && hiding.isPending(last.born)) {
                break;
            } else if (end - from < SEGMENT || row.events.get(end).tau == last.tau) {
                continue;
            }
            batch.put(segment(row, row.segments), row.write(from, end));
            row.segments++;
            for (; from < end; from++) {
                Event event = row.events.get(from);
                State next = row.base.next(row.rel, event.tau, event.source, event.kind, event.body);
                row.shownBase = row.shownBase == row.base && hiding.showsAsItIs(row, event) ? next : hiding.shownAfter(row.shownBase, row, event);
                row.base = next;
                row.baseTau = event.tau;
            }
        }
        if (from > 0) {
            row.events.subList(0, from).clear();
            row.events.trimToSize();
            row.forget();
        }
    }
}
