package org.crosswalk.core.replay;

import com.google.common.primitives.Bytes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds rows by a prefix of their key or by an index. An index may list every row that has ever had a value, so callers test what they find. */
final class Indexes {
    /** The most rows of an entry that is remembered. */
    private static final int SMALL = 16;

    private final Rows rows;
    private final RowCache cache;
    private final Batch batch;
    private final int mostFound;
    private final LinkedHashMap<Key, List<Key>> found = new LinkedHashMap<>(1024, 0.75f, true);

    Indexes(Rows rows, RowCache cache, Batch batch, int mostFound) {
        this.rows = rows;
        this.cache = cache;
        this.batch = batch;
        this.mostFound = mostFound;
    }

    /** Short entries that were read whole are remembered. */
    List<Row> find(Access access, Key entry, @Nullable Key after, int limit) {
        batch.pace();
        boolean isWhole = after == null && limit > SMALL && (access.number() >= 0 || access.columns().length > 0);
        if (isWhole && found.get(entry) instanceof List<Key> known) {
            List<Row> listed = new ArrayList<>(known.size());
            for (Key id : known) {
                // One scan of a prefix is cheaper than a read for each of its listed.
                if ((access.number() >= 0 ? rows.get(id) : cache.get(id)) instanceof Row row) {
                    listed.add(row);
                }
            }
            if (listed.size() == known.size()) {
                return listed;
            }
        }
        List<Row> listed = scan(access.number() >= 0, entry, after, limit);
        if (isWhole && listed.size() <= SMALL) {
            List<Key> ids = new ArrayList<>(listed.size());
            listed.forEach(row -> ids.add(row.id));
            found.put(entry, ids);
        }
        return listed;
    }

    /** The rows under a prefix of the key that a table's remote speakers can join. The others are not decoded. */
    List<Row> findFor(Rel reader, Access prefix, Key entry) {
        List<Row> listed = new ArrayList<>(2);
        batch.pace();
        if (found.get(entry) instanceof List<Key> known) {
            for (Key id : known) {
                if (isFor(reader, prefix, entry, id.bytes())) {
                    listed.add(rows.get(id));
                }
            }
            return listed;
        }
        List<Key> ids = new ArrayList<>(4);
        batch.scan(entry.bytes(), entry.bytes(), (key, record) -> {
            ids.add(new Key(key));
            if (isFor(reader, prefix, entry, key)) {
                listed.add(rows.get(ids.getLast(), record));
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

    List<Key> ids(Access access, Key entry) {
        batch.pace();
        if (found.get(entry) instanceof List<Key> known) {
            return known;
        }
        List<Key> ids = new ArrayList<>(4);
        int start = access.number() >= 0 ? entry.bytes().length : 0;
        batch.forEach(
                new Encoder().raw(entry.bytes()),
                (key, _) -> ids.add(new Key(Arrays.copyOfRange(key, start, key.length))));
        if (ids.size() <= SMALL) {
            found.put(entry, ids);
        }
        return ids;
    }

    /** An index has the rows' keys after the entry. Otherwise the entry is a prefix of those keys. */
    private List<Row> scan(boolean isIndex, Key entry, @Nullable Key after, int limit) {
        List<Row> listed = new ArrayList<>(4);
        Encoder prefix = new Encoder().raw(entry.bytes());
        Encoder first = after == null
                ? prefix
                : new Encoder()
                        .raw(isIndex ? entry.bytes() : Batch.NOTHING)
                        .raw(after.bytes())
                        .octet(0);
        batch.scan(prefix, first, (key, value) -> {
            listed.add(
                    isIndex
                            ? rows.get(new Key(Arrays.copyOfRange(key, prefix.size(), key.length)))
                            : rows.get(new Key(key), value));
            return listed.size() < limit;
        });
        return listed;
    }

    void add(Row row, Access access, List<Value> values) {
        Key entry = rows.entryOf(access, values);
        found.remove(entry);
        if (access.number() < 0) {
            batch.put(row.id.bytes(), Rows.BLANK);
        } else {
            rows.occurrences.noteListed(access);
            batch.put(Bytes.concat(entry.bytes(), row.id.bytes()), Batch.NOTHING);
        }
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
            Key entry = rows.entryOf(access, values);
            found.remove(entry);
            batch.delete(Bytes.concat(entry.bytes(), row.id.bytes()));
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
