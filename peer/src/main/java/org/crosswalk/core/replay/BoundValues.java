package org.crosswalk.core.replay;

import java.util.BitSet;
import java.util.List;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Tells of most values that no binding has ever had them, as its key or as an offer. Every id of every joined row is asked about, and few
 * are bound. It is filled from the store when it is first needed, so all bindings must be written through it.
 */
final class BoundValues {
    private static final int BITS_FOR_A_CACHED_ROW = 1_024;

    /** With more values it would spare too little to be worth its filling. */
    private static final int LEAST_BITS_FOR_A_VALUE = 16;

    private final Plan plan;
    private final Rows rows;
    private final int size;
    private @Nullable BitSet bits;

    BoundValues(Plan plan, Rows rows, int cachedRows) {
        this.plan = plan;
        this.rows = rows;
        size = BITS_FOR_A_CACHED_ROW * Integer.highestOneBit(Math.clamp(cachedRows, 1, 1 << 14));
    }

    boolean mayHave(Value value) {
        return bits().get(bitOf(value));
    }

    void add(Value value) {
        bits().set(bitOf(value));
    }

    private int bitOf(Value value) {
        return (int) (Unknown.usual(value).hashCode() * 0x9E3779B97F4A7C15L >>> 32) & size - 1;
    }

    private BitSet bits() {
        if (bits == null) {
            BitSet stored = new BitSet();
            for (Key all :
                    List.of(rows.entryOf(plan.bindings.byKey, List.of()), rows.entryOf(plan.byBoundValue, List.of()))) {
                fill(stored, rows.batch, all.bytes());
            }
            bits = stored;
        }
        return bits;
    }

    /** With the value that follows this prefix in each key. */
    private void fill(BitSet stored, Batch batch, byte[] prefix) {
        int[] room = {size / LEAST_BITS_FOR_A_VALUE};
        batch.scan(prefix, prefix, (key, _) -> {
            stored.set(bitOf(new Decoder(key, prefix.length).value()));
            return --room[0] > 0;
        });
        if (room[0] == 0) {
            stored.set(0, size);
        }
    }
}
