package org.crosswalk.upgrade;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosswalk.core.request.Memo;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * One transaction of an old log.
 *
 * @param widths how many columns each of its tables had then
 * @param memo null if its client gave it no id
 */
record OldPage(
        OldStamp stamp,
        List<Write> writes,
        Map<Integer, Integer> widths,
        @Nullable Memo memo) {
    /** @param table a hash of its name, or {@link #FILLS} */
    record Write(int table, List<Value> key, List<OldEntry> entries) {
        /** Such a write says what the placeholder in its key stands for. */
        static final int FILLS = 0;

        boolean has(Predicate<OldEntry> test) {
            return entries.stream().anyMatch(test);
        }

        /** Whether it gives the marker's column a value or a NULL, or inserts or deletes its row. */
        private boolean explains(OldEntry marker) {
            return has(entry -> entry.isOfRow()
                    ? entry.kind() != OldEntry.Kind.RECALLED
                    : entry.column() == marker.column() && entry.setsCell());
        }

        private boolean maySpell(Write other) {
            return table == other.table
                    && IntStream.range(0, key.size())
                            .allMatch(i -> key.get(i).equals(other.key.get(i))
                                    || !key.get(i).isReal()
                                    || !other.key.get(i).isReal());
        }
    }

    /** All formats end a page alike. */
    static OldPage finish(OldStamp stamp, List<Write> writes, Decoder in) {
        Map<Integer, Integer> widths = new HashMap<>();
        for (int left = in.count(); left > 0; left--) {
            widths.put(in.fixed32(), in.integer());
        }
        List<Write> completed =
                writes.stream().map(write -> withNulls(write, writes, stamp)).toList();
        return new OldPage(stamp, completed, widths, in.hasMore() ? Memo.read(in.text(), in) : null);
    }

    /**
     * Up to format 6 a NULL was only markers. So are the values that an edit overrides in another spelling of its row, but then the
     * page has a value for that column, or deletes a row. A marker of format 4 is flagged as a patch, and is always in the row itself.
     */
    private static Write withNulls(Write write, List<Write> all, OldStamp stamp) {
        Write completed = new Write(write.table, write.key, new ArrayList<>(write.entries));
        for (OldEntry marker : write.entries) {
            if (marker.ends()
                    && !completed.explains(marker)
                    && (marker.isPatch()
                            || all.stream().noneMatch(other -> other.maySpell(write) && other.explains(marker)))) {
                completed.entries.add(OldEntry.typedNull(marker.column(), stamp));
            }
        }
        return completed;
    }

    /** What later entries call the row that one of its writes inserts. */
    long rowOf(int write) {
        long hash = mix(mix(mix(0, stamp.clock()), stamp.origin()), write);
        return ((long) writes.get(write).table << Integer.SIZE) | (hash >>> Integer.SIZE);
    }

    private static long mix(long hash, long more) {
        long mixed = (hash ^ (more + 0x9e3779b97f4a7c15L + (hash << 6))) * 0xbf58476d1ce4e5b9L;
        mixed = (mixed ^ (mixed >>> 29)) * 0x94d049bb133111ebL;
        return mixed ^ (mixed >>> 32);
    }
}
