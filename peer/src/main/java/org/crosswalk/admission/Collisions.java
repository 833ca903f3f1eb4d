package org.crosswalk.admission;

import java.util.ArrayList;
import java.util.List;
import org.crosswalk.network.Table;
import org.crosswalk.protocol.Explanation;
import org.crosswalk.protocol.Loss;
import org.crosswalk.protocol.Status;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Chunks;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** Lists the keys under which two origins have inserted different rows, so that the status can say so without a search. */
public record Collisions(Batch batch) {
    private static final String COUNT = "collisions";
    private static final int MOST_NAMED = 3;

    /**
     * To be called whenever the values that have reached a row change, even if what it shows does not.
     *
     * @param row may be null if no value has lost in it
     */
    public void note(Table table, List<Value> key, @Nullable Explanation row) {
        boolean collides = row != null && Loss.in(row).stream().anyMatch(Loss::isCollision);
        if (!collides && batch.hasNone(COUNT)) {
            return;
        }
        Encoder entry = Space.COLLISION.key().text(table.name()).tuple(key);
        if (collides != (batch.get(entry) != null)) {
            batch.count(COUNT, collides ? 1 : -1);
            if (collides) {
                batch.put(entry, new Encoder().text(table.describe(table.key(), key)));
            } else {
                batch.delete(entry);
            }
        }
    }

    public Status.Collisions status() {
        List<String> rows = new ArrayList<>();
        if (!batch.hasNone(COUNT)) {
            batch.scan(
                    Space.COLLISION.key(),
                    Space.COLLISION.key(),
                    (_, row) -> rows.add(new Decoder(row).text()) && rows.size() < MOST_NAMED);
        }
        return new Status.Collisions(batch.counter(COUNT), rows);
    }

    /** For when all rows have been taken away. */
    public void clear() {
        Chunks.clear(batch, Space.COLLISION.key());
        batch.setCounter(COUNT, 0);
    }
}
