package org.crosswalk.log;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Reader;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Writer;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;

/** A committed transaction as its origin logs it: the entries that it makes, in rows of its tables or in aliases. */
public record Transaction(Stamp stamp, List<Write> writes) {
    public record Write(RowId row, List<Entry> entries) {}

    public static Transaction read(Decoder in) {
        Reader reader = new Reader(in);
        return new Transaction(Stamp.read(in), in.list(() -> new Write(RowId.read(in), in.list(reader::entry))));
    }

    public Map<RowId, List<Entry>> byRow() {
        Map<RowId, List<Entry>> byRow = new LinkedHashMap<>();
        writes.forEach(write -> byRow.put(write.row(), write.entries()));
        return byRow;
    }

    /** The same with more entries in some of its rows. */
    Transaction with(Map<RowId, List<Entry>> more) {
        return new Transaction(
                stamp,
                writes.stream()
                        .map(write -> new Write(
                                write.row(),
                                Stream.concat(
                                                write.entries().stream(),
                                                more.getOrDefault(write.row(), List.of()).stream())
                                        .distinct()
                                        .toList()))
                        .toList());
    }

    public Encoder write(Encoder out) {
        Writer writer = new Writer(out);
        return stamp.write(out).list(writes, write -> write.row().write(out).list(write.entries(), writer::entry));
    }
}
