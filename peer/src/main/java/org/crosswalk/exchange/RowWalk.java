package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** Goes through all rows of a peer a few at a time, so that other work can go on in between. */
final class RowWalk {
    private static final int ROWS_AT_A_TIME = 200;

    private RowWalk() {}

    /** The rows that follow one, or the first rows; none at the end. */
    static List<RowId> after(@Nullable RowId last, Rows rows, Batch batch) {
        // A hidden row can be found in the store only once it is saved.
        rows.save();
        List<RowId> ids = new ArrayList<>();
        Encoder first =
                last == null ? Space.ROW.key() : last.write(Space.ROW.key()).octet(0);
        batch.scan(Space.ROW.key(), first, (key, _) -> {
            ids.add(RowId.read(Decoder.ofKey(key)));
            return ids.size() < ROWS_AT_A_TIME;
        });
        return ids;
    }
}
