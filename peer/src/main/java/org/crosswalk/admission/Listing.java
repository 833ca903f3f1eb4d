package org.crosswalk.admission;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Status;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;

/** Rows that somebody has to look at, listed so that the status can name them without a search. */
public record Listing(Batch batch, Space space, String counter) {
    private static final int MOST_NAMED = 3;

    /** The keys under which two origins have inserted different rows. */
    public static Listing collisions(Batch batch) {
        return new Listing(batch, Space.COLLISION, "collisions");
    }

    /** The keys that have {@link Orphans}. */
    public static Listing orphans(Batch batch) {
        return new Listing(batch, Space.ORPHAN, "orphans");
    }

    /** To be called whenever the values that have reached a row change, even if what it shows does not. */
    void note(Table table, List<Value> key, boolean isListed) {
        if (!isListed && batch.hasNone(counter)) {
            return;
        }
        Encoder entry = space.key().text(table.name()).tuple(key);
        if (isListed != (batch.get(entry) != null)) {
            batch.count(counter, isListed ? 1 : -1);
            if (isListed) {
                batch.put(entry, new Encoder().text(table.describe(table.key(), key)));
            } else {
                batch.delete(entry);
            }
        }
    }

    public Status.Rows status() {
        List<String> rows = new ArrayList<>();
        if (!batch.hasNone(counter)) {
            batch.scan(
                    space.key(),
                    space.key(),
                    (_, row) -> rows.add(new Decoder(row).text()) && rows.size() < MOST_NAMED);
        }
        return new Status.Rows(batch.counter(counter), rows);
    }
}
