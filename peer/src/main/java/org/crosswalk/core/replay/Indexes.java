package org.crosswalk.core.replay;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds rows by a prefix of their key or by an index. An index may list every row that has ever had a value, so callers test what they find. */
final class Indexes {
    /**
     * A row, and how it spells the values of its entry: see {@link SpelledEntries}.
     *
     * @param last its second value if the index {@link Access#hasConstants}, and else NULL
     */
    private record Listed(Key id, int spelling, Value last) {
        Listed(Key id) {
            this(id, SpelledEntries.USUAL, Value.NULL);
        }
    }

    /** All that an index with constants has ever had under the spellings of a first value. */
    static final class Group {
        private final Access index;
        private final Value usual;
        private final @Nullable List<Listed> few;

        private Group(Access index, Value usual, @Nullable List<Listed> few) {
            this.index = index;
            this.usual = usual;
            this.few = few;
        }

        boolean isOf(Access other, Value first) {
            return index == other && usual.equals(Unknown.usual(first));
        }

        boolean mayHave(Value constant) {
            for (int i = 0; few != null && i < few.size(); i++) {
                if (few.get(i).last.equals(constant)) {
                    return true;
                }
            }
            return few == null;
        }
    }

    /** The most rows of an entry that is remembered. */
    private static final int SMALL = 16;

    private final Rows rows;
    private final RowCache cache;
    private final Batch batch;
    private final int mostFound;
    /** By the {@link #headOf} some values. */
    private final LinkedHashMap<Key, List<Listed>> found = new LinkedHashMap<>(1024, 0.75f, true);

    private final Encoder scratch = new Encoder();

    Indexes(Rows rows, RowCache cache, Batch batch, int mostFound) {
        this.rows = rows;
        this.cache = cache;
        this.batch = batch;
        this.mostFound = mostFound;
    }

    /** What the records of all rows with these values begin with. In an index, that is the same for all their spellings. */
    private Key entryOf(Access access, List<Value> values) {
        if (access.number() < 0) {
            return rows.entryOf(access, values);
        }
        scratch.clear().octet(Space.INDEX.code).number(access.rel().index).number(access.number());
        return new Key(SpelledEntries.writeUsual(scratch, values).toBytes());
    }

    /** What is scanned and remembered as one. That is an entry, but for an index with constants all that have the same first value. */
    private Key headOf(Access access, List<Value> values) {
        return entryOf(access, access.hasConstants() ? List.of(values.getFirst()) : values);
    }

    Group groupOf(Access index, Value first) {
        return new Group(index, Unknown.usual(first), rows.isEmpty(index) ? List.of() : ifFew(index, List.of(first)));
    }

    /** Short entries that were read whole are remembered. */
    List<Row> find(Access access, List<Value> values, @Nullable Key after, int limit) {
        batch.pace();
        boolean isWhole = after == null && limit > SMALL;
        if (access.number() < 0) {
            return findByPrefix(entryOf(access, values), isWhole && access.columns().length > 0, after, limit);
        }
        List<Key> ids = inIndex(access, values, isWhole, after, limit);
        List<Row> listed = new ArrayList<>(ids.size());
        for (int i = 0; i < ids.size(); i++) {
            listed.add(rows.get(ids.get(i)));
        }
        return listed;
    }

    private List<Row> findByPrefix(Key prefix, boolean isWhole, @Nullable Key after, int limit) {
        List<Row> listed = new ArrayList<>(4);
        if (isWhole && found.get(prefix) instanceof List<Listed> known) {
            for (Listed one : known) {
                if (cache.get(one.id) instanceof Row row) {
                    listed.add(row);
                }
            }
            // One scan of a prefix is cheaper than a read for each of its rows.
            if (listed.size() == known.size()) {
                return listed;
            }
            listed.clear();
        }
        byte[] first = after == null ? prefix.bytes() : Bytes.concat(after.bytes(), new byte[1]);
        batch.scan(prefix.bytes(), first, (key, record) -> {
            listed.add(rows.get(new Key(key), record));
            return listed.size() < limit;
        });
        if (isWhole && listed.size() <= SMALL) {
            List<Listed> ids = new ArrayList<>(listed.size());
            listed.forEach(row -> ids.add(new Listed(row.id)));
            found.put(prefix, ids);
        }
        return listed;
    }

    private List<Key> inIndex(Access index, List<Value> values, boolean isWhole, @Nullable Key after, int limit) {
        int spelling = SpelledEntries.of(values);
        if (isWhole && ifFew(index, values) instanceof List<Listed> few) {
            return idsOf(few, spelling, index.hasConstants() ? values.getLast() : Value.NULL);
        }
        Key entry = entryOf(index, values);
        int end = entry.bytes().length;
        Encoder prefix = new Encoder().raw(entry.bytes()).octet(spelling);
        Encoder first = after == null
                ? prefix
                : SpelledEntries.write(new Encoder().raw(entry.bytes()), spelling, after.bytes())
                        .octet(0);
        List<Key> ids = new ArrayList<>();
        batch.scan(prefix, first, (key, _) -> ids.add(SpelledEntries.rowIn(key, end)) && ids.size() < limit);
        return ids;
    }

    /** The rows under the head of these values, or null if they are too many to remember. */
    private @Nullable List<Listed> ifFew(Access index, List<Value> values) {
        Key head = headOf(index, values);
        if (found.get(head) instanceof List<Listed> known) {
            return known;
        }
        List<Listed> all = new ArrayList<>(1);
        batch.scan(head.bytes(), head.bytes(), (key, _) -> {
            Decoder in = new Decoder(key, head.bytes().length);
            Value last = index.hasConstants() ? in.value() : Value.NULL;
            all.add(new Listed(SpelledEntries.rowIn(key, in.position()), in.octet(), last));
            return all.size() <= SMALL;
        });
        if (all.size() > SMALL) {
            return null;
        }
        found.put(head, all);
        return all;
    }

    private static List<Key> idsOf(List<Listed> listed, int spelling, Value last) {
        List<Key> ids = new ArrayList<>(0);
        for (int i = 0; i < listed.size(); i++) {
            if (listed.get(i).spelling == spelling && listed.get(i).last.equals(last)) {
                ids.add(listed.get(i).id);
            }
        }
        return ids;
    }

    /** The rows under a prefix of the key that a table's remote speakers can join. The others are not decoded. */
    List<Row> findFor(Rel reader, Access prefix, Key entry) {
        List<Row> listed = new ArrayList<>(2);
        batch.pace();
        if (found.get(entry) instanceof List<Listed> known) {
            for (Listed one : known) {
                if (isFor(reader, prefix, entry, one.id.bytes())) {
                    listed.add(rows.get(one.id));
                }
            }
            return listed;
        }
        List<Listed> ids = new ArrayList<>(4);
        batch.scan(entry.bytes(), entry.bytes(), (key, record) -> {
            ids.add(new Listed(new Key(key)));
            if (isFor(reader, prefix, entry, key)) {
                listed.add(rows.get(ids.getLast().id, record));
            }
            return true;
        });
        if (ids.size() <= SMALL) {
            found.put(entry, ids);
        }
        return listed;
    }

    private static boolean isFor(Rel reader, Access prefix, Key entry, byte[] id) {
        return prefix.picksFor(reader, new Decoder(id, entry.bytes().length).value());
    }

    List<Key> ids(Access access, List<Value> values) {
        batch.pace();
        if (access.number() >= 0) {
            return inIndex(access, values, true, null, Integer.MAX_VALUE);
        }
        Key prefix = entryOf(access, values);
        if (found.get(prefix) instanceof List<Listed> known) {
            return idsOf(known, SpelledEntries.USUAL, Value.NULL);
        }
        List<Listed> all = new ArrayList<>(4);
        batch.scan(prefix.bytes(), prefix.bytes(), (key, _) -> all.add(new Listed(new Key(key))));
        if (all.size() <= SMALL) {
            found.put(prefix, all);
        }
        return idsOf(all, SpelledEntries.USUAL, Value.NULL);
    }

    void add(Row row, Access access, List<Value> values) {
        Key entry = entryOf(access, values);
        found.remove(access.hasConstants() ? headOf(access, values) : entry);
        if (access.number() < 0) {
            batch.put(row.id.bytes(), Rows.BLANK);
        } else {
            rows.noteListed(access, values);
            batch.put(recordOf(row, entry, values), Batch.NOTHING);
        }
    }

    /** For a key that is copied at once. */
    private Encoder recordOf(Row row, Key entry, List<Value> values) {
        return SpelledEntries.write(scratch.clear().raw(entry.bytes()), SpelledEntries.of(values), row.id.bytes());
    }

    /** Lists the row under the values outside its key that it takes in these states. Those follow the first that it had, in place of the rest. */
    void add(Row row, List<State> had, List<State> states) {
        for (Access access : row.rel.accesses) {
            if (access.isOfThePresent()) {
                relist(row, access, had.getLast());
                continue;
            }
            if (access.number() < 0 || states.isEmpty() || access.isByKeyColumns()) {
                continue;
            }
            List<List<Value>> known = access.entries(row.key, had.getFirst());
            for (State state : states) {
                List<List<Value>> entries = access.entries(row.key, state);
                for (List<Value> values : entries) {
                    if (!known.contains(values)) {
                        add(row, access, values);
                    }
                }
                known = entries;
            }
        }
    }

    private void relist(Row row, Access access, State was) {
        for (List<Value> values : access.entries(row.key, was)) {
            Key entry = entryOf(access, values);
            found.remove(access.hasConstants() ? headOf(access, values) : entry);
            batch.delete(recordOf(row, entry, values));
        }
        for (List<Value> values : access.entries(row.key, row.state())) {
            add(row, access, values);
        }
    }

    void forget() {
        found.clear();
    }

    void trim() {
        while (found.size() > mostFound) {
            found.pollFirstEntry();
        }
    }
}
