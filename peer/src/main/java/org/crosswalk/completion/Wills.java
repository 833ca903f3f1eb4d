package org.crosswalk.completion;

import java.util.List;
import java.util.NavigableMap;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * The wills of one neighbour's unsealed transactions, by which this peer seals for it if it vanishes. They are stored with the
 * messages that they came with, since nobody else may have them.
 */
final class Wills {
    private final Batch batch;
    private final int origin;
    private final NavigableMap<Long, List<Frame.Will>> byClock = new TreeMap<>();

    Wills(Batch batch, int origin) {
        this.batch = batch;
        this.origin = origin;
        batch.forEach(Space.WILL.key().fixed32(origin), (_, value) -> {
            Decoder in = new Decoder(value);
            List<Frame.Will> wills = in.list(() -> Frame.Will.read(in));
            byClock.put(wills.getFirst().carrier().clock(), wills);
        });
    }

    boolean isEmpty() {
        return byClock.isEmpty();
    }

    /** In the order of their transactions. */
    List<Frame.Will> all() {
        return byClock.values().stream().flatMap(List::stream).toList();
    }

    /** A frame has all of a transaction's wills or none, so these replace any earlier ones of theirs. */
    void put(List<Frame.Will> wills) {
        wills.stream()
                .collect(Collectors.groupingBy(will -> will.carrier().clock()))
                .forEach((clock, ofOne) -> {
                    byClock.put(clock, ofOne);
                    Encoder out = new Encoder();
                    batch.put(key(clock), out.list(ofOne, will -> will.write(out)));
                });
    }

    void dropUpTo(long sealed) {
        SortedMap<Long, List<Frame.Will>> spent = byClock.headMap(sealed, true);
        spent.keySet().forEach(clock -> batch.delete(key(clock)));
        spent.clear();
    }

    private Encoder key(long clock) {
        return Space.WILL.key().fixed32(origin).fixed64(clock);
    }
}
