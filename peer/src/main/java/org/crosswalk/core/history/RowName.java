package org.crosswalk.core.history;

import java.util.List;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Value;

/** A key under which readers have seen a row. Unlike an item's, it has the real values in the place of the placeholders that had one. */
record RowName(int table, List<Value> key) {
    Encoder write(Encoder out) {
        return out.number(table).values(key);
    }

    static RowName read(Decoder in) {
        return new RowName(in.integer(), in.values());
    }
}
