package org.crosswalk.admission;

import com.dynatrace.hash4j.hashing.Hashing;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/** For each transaction, the rows whose history names it. It is kept for good, since a late one can cause any to be held. */
final class Touched {
    private final Batch batch;

    Touched(Batch batch) {
        this.batch = batch;
    }

    void add(Map<Stamp, List<RowId>> rows) {
        rows.forEach((stamp, ids) -> {
            Encoder out = new Encoder();
            byte[] bytes = out.list(ids, id -> id.write(out)).toBytes();
            batch.put(
                    stamp.writeByOrigin(Space.TOUCHED.key())
                            .fixed64(Hashing.komihash5_0().hashBytesToLong(bytes)),
                    bytes);
        });
    }

    Set<RowId> rowsOf(Stamp stamp) {
        return from(stamp, false).getOrDefault(stamp, Set.of());
    }

    /** The rows of this transaction and, if asked, those of its origin's later ones. */
    NavigableMap<Stamp, Set<RowId>> from(Stamp stamp, boolean withLater) {
        NavigableMap<Stamp, Set<RowId>> found = new TreeMap<>();
        Encoder first = stamp.writeByOrigin(Space.TOUCHED.key());
        batch.scan(withLater ? Space.TOUCHED.key().fixed32(stamp.origin()) : first, first, (key, value) -> {
            Decoder in = new Decoder(value);
            found.computeIfAbsent(Stamp.readByOrigin(Decoder.ofKey(key)), _ -> new LinkedHashSet<>())
                    .addAll(in.list(() -> RowId.read(in)));
            return true;
        });
        return found;
    }
}
