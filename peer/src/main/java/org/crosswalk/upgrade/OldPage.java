package org.crosswalk.upgrade;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.request.Memo;
import org.crosswalk.store.Decoder;
import org.crosswalk.value.Value;

/** One transaction in a log of formats 6 to 9. Its tables had {@code widths} columns then. {@code memo} is null if its client gave it no id. */
public record OldPage(Stamp stamp, List<Write> writes, Map<Integer, Integer> widths, Memo memo) {
    static final int EXISTS = -1;

    /** Stored by position. REJECT, ERASE and UNDO are markers, each of which ends what one transaction said in a cell. */
    public enum Kind { VALUE, DEFAULT, REJECT, ERASE, UNDO, LATE_DEFAULT, RECALLED, MOVE }

    /** With 0 for its table, it says what the placeholder in its key stands for. */
    public record Write(int table, List<Value> key, List<Entry> entries) {
        /** Whether it gives the marker's column a value or a NULL, or inserts or deletes its row. */
        private boolean explains(Entry marker) {
            return entries.stream().anyMatch(entry -> entry.column == EXISTS ? entry.kind != Kind.RECALLED
                    : entry.column == marker.column && (entry.isValue() || entry.clears()));
        }

        private boolean maySpell(Write other) {
            return table == other.table
                    && IntStream.range(0, key.size()).allMatch(i -> key.get(i).equals(other.key.get(i)) || !key.get(i).isReal() || !other.key.get(i).isReal());
        }
    }

    /**
     * @param reference of a marker: the transaction that it ends. Of a patch: the latest insert that its author saw in the row
     * @param row a hash of the insert that began the row, or 0 to 2 if there is no single one
     * @param beatsOthers a patch has beaten values for which there is no marker
     */
    public record Entry(int column, Kind kind, Value value, Stamp reference, boolean isPatch, boolean isReplacing, long row, boolean beatsOthers) {
        boolean isValue() {
            return kind == Kind.VALUE || kind == Kind.MOVE;
        }

        /** The marker that a NULL was typed. */
        boolean clears() {
            return kind == Kind.REJECT && isReplacing && !isPatch;
        }

        boolean ends() {
            return kind == Kind.ERASE || kind == Kind.REJECT && !clears();
        }

        boolean namesRow() {
            return row < 0 || row > 2;
        }
    }

    public static OldPage read(byte[] page) {
        Decoder in = new Decoder(page);
        Stamp stamp = Stamp.read(in);
        List<Write> writes = in.list(() -> {
            in.octet();
            Write write = new Write(in.fixed32(), in.values(), in.list(() -> readEntry(in, stamp)));
            in.octet();
            return write;
        });
        return readRest(stamp, writes, in);
    }

    static OldPage readRest(Stamp stamp, List<Write> writes, Decoder in) {
        Map<Integer, Integer> widths = new HashMap<>();
        in.list(() -> widths.put(in.fixed32(), in.integer()));
        addNulls(stamp, writes);
        return new OldPage(stamp, writes, widths, in.hasMore() ? Memo.read(in.text(), in) : null);
    }

    /**
     * Up to format 6 a NULL was only markers. So are the values that an edit overrides in another spelling of its row, but then the
     * page has a value for that column, or deletes a row. A marker of format 4 is flagged as a patch, and is always in the row itself.
     */
    private static void addNulls(Stamp stamp, List<Write> writes) {
        for (Write write : writes) {
            for (Entry marker : List.copyOf(write.entries)) {
                if (marker.ends() && !write.explains(marker)
                        && (marker.isPatch || writes.stream().noneMatch(other -> other.maySpell(write) && other.explains(marker)))) {
                    write.entries.add(new Entry(marker.column, Kind.REJECT, Value.NULL, stamp, false, true, 0, false));
                }
            }
        }
    }

    private static Entry readEntry(Decoder in, Stamp stamp) {
        int head = in.octet();
        Entry entry = new Entry(in.integer() - 1, Kind.values()[head & 7], in.value(), (head & 32) != 0 ? Stamp.read(in) : stamp,
                (head & 8) != 0, (head & 16) != 0, (head & 64) != 0 ? in.fixed64() : 0, (head & 136) == 136);
        if (entry.isReplacing && entry.column == EXISTS && entry.kind == Kind.VALUE) {
            skipAges(in);
        }
        return entry;
    }

    private static void skipAges(Decoder in) {
        if (in.flag()) {
            Stamp.read(in);
        }
        in.list(() -> List.of(in.list(in::integer), Stamp.read(in)));
    }

    /** What later entries call the row that one of its writes inserts. */
    long rowOf(int write) {
        return (long) writes.get(write).table << Integer.SIZE | mix(mix(mix(0, stamp.clock()), stamp.origin()), write) >>> Integer.SIZE;
    }

    private static long mix(long hash, long more) {
        long mixed = (hash ^ (more + 0x9e3779b97f4a7c15L + (hash << 6))) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 29)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 32);
    }
}
