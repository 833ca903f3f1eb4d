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
import org.jspecify.annotations.Nullable;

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
        if (isListed || !isEmpty()) {
            note(space.key().text(table.name()).tuple(key), isListed ? table.describe(table.key(), key) : null);
        }
    }

    /** The same for a placeholder, which is listed unless the words are null. No table has the empty name. */
    void note(Value placeholder, @Nullable String words) {
        if (words != null || !isEmpty()) {
            note(space.key().text("").value(placeholder), words);
        }
    }

    boolean isEmpty() {
        return batch.hasNone(counter);
    }

    private void note(Encoder entry, @Nullable String words) {
        if ((words != null) != (batch.get(entry) != null)) {
            batch.count(counter, words != null ? 1 : -1);
            if (words != null) {
                batch.put(entry, new Encoder().text(words));
            } else {
                batch.delete(entry);
            }
        }
    }

    public Status.Rows status() {
        List<String> rows = new ArrayList<>();
        if (!isEmpty()) {
            batch.scan(
                    space.key(),
                    space.key(),
                    (_, row) -> rows.add(new Decoder(row).text()) && rows.size() < MOST_NAMED);
        }
        return new Status.Rows(batch.counter(counter), rows);
    }
}
