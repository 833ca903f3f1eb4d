package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * Rows to be dealt with, sorted on disk by the transaction that made them. So one transaction's rows come and go together,
 * and parents come before their children and go after them.
 */
final class Agenda {
    private static final int ROWS_AT_A_TIME = 300;
    /** A larger transaction is split. */
    private static final int MOST_ROWS = 5_000;

    private final Batch batch;
    private final boolean isLatestFirst;
    /** All before this key has been taken, and a scan would have to step over the deletions. */
    private Encoder next;

    Agenda(Batch batch, boolean isLatestFirst) {
        this.batch = batch;
        this.isLatestFirst = isLatestFirst;
        next = prefix();
    }

    void add(Stamp made, RowId row) {
        batch.put(row.write(prefix().fixed64(isLatestFirst ? ~made.clock() : made.clock())), Batch.NOTHING);
    }

    /** Removes and returns the next rows, or none at the end. */
    List<RowId> take() {
        List<RowId> rows = new ArrayList<>();
        long[] last = {0};
        batch.scan(prefix(), next, (key, _) -> {
            Decoder in = new Decoder(key, prefix().size());
            long clock = in.fixed64();
            if (rows.size() >= (clock == last[0] ? MOST_ROWS : ROWS_AT_A_TIME)) {
                return false;
            }
            last[0] = clock;
            next = new Encoder().raw(key);
            batch.delete(key);
            return rows.add(RowId.read(in));
        });
        return rows;
    }

    private Encoder prefix() {
        return Space.AGENDA.key().flag(isLatestFirst);
    }
}
