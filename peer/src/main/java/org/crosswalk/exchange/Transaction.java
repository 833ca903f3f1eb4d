package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** A committed transaction as its origin logs it: the entries that it makes, in rows of its tables or in aliases. */
public record Transaction(Stamp stamp, List<Write> writes) {
    /** {@code hint} goes into the tokens of the entries. Only logs of format 6 have another than 0. */
    public record Write(RowId row, List<Entry> entries, int hint) {
        public Write(RowId row, List<Entry> entries) {
            this(row, entries, 0);
        }

        /** Whether it edits nothing, and only keeps what an edit has seen. */
        public boolean isRecollection() {
            return !entries.isEmpty() && entries.stream().allMatch(entry -> entry.kind() == Entry.Kind.RECALLED);
        }
    }

    public static Transaction read(Decoder in) {
        Stamp stamp = Stamp.read(in);
        return new Transaction(
                stamp, in.list(() -> new Write(RowId.read(in), in.list(() -> Entry.read(in, stamp)), in.octet())));
    }

    public Encoder write(Encoder out) {
        stamp.write(out).number(writes.size());
        for (Write write : writes) {
            write.row().write(out).number(write.entries().size());
            for (Entry entry : write.entries()) {
                entry.write(out, stamp);
            }
            out.octet(write.hint());
        }
        return out;
    }

    /** The same with more entries. */
    public Transaction with(Map<RowId, List<Entry>> more) {
        Map<RowId, List<Entry>> left = new LinkedHashMap<>(more);
        List<Write> all = new ArrayList<>();
        for (Write write : writes) {
            List<Entry> added = write.isRecollection() ? null : left.remove(write.row());
            all.add(
                    added == null
                            ? write
                            : new Write(
                                    write.row(),
                                    Stream.concat(write.entries().stream(), added.stream())
                                            .distinct()
                                            .toList(),
                                    write.hint()));
        }
        left.forEach((row, entries) ->
                all.add(new Write(row, entries.stream().distinct().toList())));
        return new Transaction(stamp, all);
    }
}
