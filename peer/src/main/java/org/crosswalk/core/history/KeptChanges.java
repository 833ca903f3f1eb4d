package org.crosswalk.core.history;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/** Stores what is {@link Kept}, and {@link Dates}. Nobody could send that again, so it also goes into the peer's own log, a page at a time. */
public final class KeptChanges {
    private static final char BY_ROW = 'r';
    private static final char BY_TIME = 't';
    private static final char UNLOGGED = 'u';
    private static final char LATEST = 'l';
    private static final int BYTES_OF_A_PAGE = 64 << 10;
    private static final int ROWS_OF_A_PAGE = 256;

    /** Begins a date in a page. No row has it. */
    private static final RowName NO_ROW = new RowName(0, List.of());

    public final Dates dates;

    private final Batch batch;
    private Tau latest;
    /** All that is unlogged comes after this key. It is null if nothing is. */
    private byte @Nullable [] loggedUpTo = key(UNLOGGED).toBytes();

    public KeptChanges(Batch batch) {
        this.batch = batch;
        dates = new Dates(batch);
        latest = batch.get(key(LATEST)) instanceof byte[] record ? new Decoder(record).tau() : Tau.NONE;
    }

    private static Encoder key(char kind) {
        return Space.KEPT_CHANGE.key().octet(kind);
    }

    /** Nothing is kept at a later place. */
    Tau latest() {
        return latest;
    }

    /** All that bears on a row's history from this place on. Before the first of them, the row is as its events say. */
    NavigableMap<Tau, Kept> of(RowName row, Tau from) {
        NavigableMap<Tau, Kept> all = new TreeMap<>();
        if (from.isAfter(latest)) {
            return all;
        }
        batch.scan(row.write(key(BY_ROW)), row.write(key(BY_ROW)).tau(from), (_, record) -> {
            Kept kept = Kept.read(new Decoder(record));
            all.put(kept.at(), kept);
            return true;
        });
        Tau since = all.values().stream()
                .map(kept -> kept instanceof Kept.CatchUp end ? end.since() : from)
                .reduce(from, Tau::min);
        return since.isBefore(from) ? of(row, since) : all;
    }

    Tau firstFrom(Tau from) {
        Tau[] found = {Tau.NEVER};
        if (from.isAtMost(latest)) {
            batch.scan(key(BY_TIME), key(BY_TIME).tau(from), (key, _) -> {
                found[0] = new Decoder(key, key(BY_TIME).size()).tau();
                return false;
            });
        }
        return found[0];
    }

    /** The next rows that have something at this place, in the order of their written names. */
    List<RowName> pageAt(Tau at, byte[] afterName) {
        List<RowName> page = new ArrayList<>();
        Encoder prefix = key(BY_TIME).tau(at);
        if (at.isAtMost(latest)) {
            batch.scan(
                    prefix,
                    key(BY_TIME).tau(at).raw(afterName).octet(0),
                    (key, _) ->
                            page.add(RowName.read(new Decoder(key, prefix.size()))) && page.size() < ROWS_OF_A_PAGE);
        }
        return page;
    }

    /** The last of them is a catch-up. */
    void add(RowName row, List<Kept> more) {
        put(row, more);
        Encoder out = row.write(new Encoder());
        addUnlogged(more.getLast().at(), row.write(new Encoder()), out.list(more, kept -> kept.write(out)));
    }

    /** A change shows at this time of day. {@code now} is after all that is stored. */
    void date(Tau stamp, boolean isOwn, Tau now, Dates.Clocks clocks) {
        long wallMs = clocks.wallMs();
        if (dates.needsNote(stamp, isOwn, now, clocks)) {
            dates.note(stamp, isOwn, wallMs);
            addUnlogged(
                    now,
                    NO_ROW.write(new Encoder()).tau(stamp),
                    NO_ROW.write(new Encoder()).tau(stamp).flag(isOwn).number(wallMs));
        }
    }

    private void addUnlogged(Tau now, Encoder name, Encoder record) {
        batch.put(key(UNLOGGED).tau(now).raw(name.toBytes()), record);
        byte[] start = key(UNLOGGED).tau(now).toBytes();
        loggedUpTo = loggedUpTo == null || Arrays.compareUnsigned(start, loggedUpTo) < 0 ? start : loggedUpTo;
    }

    /** A catch-up can become a shown change, but never the other way round. So the order of calls does not matter. */
    private void put(RowName row, List<Kept> more) {
        for (Kept kept : more) {
            Encoder key = row.write(key(BY_ROW)).tau(kept.at());
            if (kept instanceof Kept.Shown || batch.get(key) == null) {
                batch.put(key, kept.write(new Encoder()));
                batch.put(row.write(key(BY_TIME).tau(kept.at())), Batch.NOTHING);
            }
            if (kept.at().isAfter(latest)) {
                latest = kept.at();
                batch.put(key(LATEST), new Encoder().tau(latest));
            }
        }
    }

    /** The next page for the log, which is empty if that has all. */
    public byte[] takeUnlogged() {
        if (loggedUpTo == null) {
            return Batch.NOTHING;
        }
        Encoder page = new Encoder();
        List<byte[]> keys = new ArrayList<>();
        batch.scan(
                key(UNLOGGED),
                new Encoder().raw(loggedUpTo),
                (key, record) -> keys.add(key) && page.raw(record).size() < BYTES_OF_A_PAGE);
        keys.forEach(batch::delete);
        loggedUpTo = page.size() < BYTES_OF_A_PAGE ? null : keys.getLast();
        return page.toBytes();
    }

    /** Takes a page that the log has given back. */
    public void restore(byte[] page) {
        Decoder in = new Decoder(page);
        while (in.hasMore()) {
            RowName row = RowName.read(in);
            if (row.equals(NO_ROW)) {
                dates.note(in.tau(), in.flag(), in.number());
            } else {
                put(row, in.list(() -> Kept.read(in)));
            }
        }
    }
}
