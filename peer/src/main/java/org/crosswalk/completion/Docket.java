package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/** The transactions that are cleared but could not be admitted in the same turn. Their gates stay closed until they are. */
public final class Docket {
    public record Item(long serial, Cleared cleared) {}

    private static final String COUNT = "on the docket";
    private static final String WAITED = "on the docket after waiting";
    private static final int MAX_REMEMBERED = 4_096;

    private final Batch batch;
    private final Waiting waiting;
    private final Map<Stamp, Boolean> remembered = new HashMap<>();

    Docket(Batch batch, Waiting waiting) {
        this.batch = batch;
        this.waiting = waiting;
    }

    /** In the order in which they were cleared. */
    public List<Item> items() {
        List<Item> items = new ArrayList<>();
        batch.forEach(Space.DOCKET.key(), (key, value) -> {
            Decoder in = new Decoder(value);
            Stamp transaction = Stamp.read(in);
            Set<RowId> rows = new LinkedHashSet<>(in.list(() -> RowId.read(in)));
            items.add(new Item(
                    Decoder.ofKey(key).fixed64(), new Cleared(transaction, rows, in.flag(), in.flag(), in.flag())));
        });
        return items;
    }

    public Item add(Cleared cleared) {
        Item item = new Item(batch.count("dockets", 1), cleared);
        Encoder out = cleared.transaction().write(new Encoder());
        out.list(cleared.rows(), row -> row.write(out))
                .flag(cleared.hasWaited())
                .flag(cleared.isLate())
                .flag(cleared.mayPark());
        batch.put(Space.DOCKET.key().fixed64(item.serial()), out);
        batch.count(COUNT, 1);
        batch.count(WAITED, cleared.hasWaited() || cleared.isLate() ? 1 : 0);
        remembered.remove(cleared.transaction());
        batch.put(key(cleared.transaction(), cleared.isLate()), Batch.NOTHING);
        if (cleared.hasWaited() && !cleared.rows().isEmpty()) {
            // Later ones of its origin may show already, so it must stay on the list.
            waiting.list(
                    cleared.transaction(),
                    "all of it has arrived, and it is about to show",
                    cleared.rows().iterator().next());
        }
        return item;
    }

    public void remove(Item item) {
        Cleared cleared = item.cleared();
        batch.delete(Space.DOCKET.key().fixed64(item.serial()));
        batch.count(COUNT, -1);
        batch.count(WAITED, cleared.hasWaited() || cleared.isLate() ? -1 : 0);
        remembered.remove(cleared.transaction());
        batch.delete(key(cleared.transaction(), cleared.isLate()));
        if (cleared.hasWaited()) {
            waiting.unlist(cleared.transaction());
        }
    }

    boolean keepsAnyWaiting() {
        return batch.counter(WAITED) > 0;
    }

    public boolean hides(Stamp transaction) {
        if (batch.hasNone(COUNT)) {
            return false;
        }
        if (remembered.size() > MAX_REMEMBERED) {
            forget();
        }
        return remembered.computeIfAbsent(transaction, _ -> batch.get(key(transaction, false)) != null);
    }

    boolean hasLate(Stamp transaction) {
        return !batch.hasNone(COUNT) && batch.get(key(transaction, true)) != null;
    }

    /** Drops what it has in memory, after its batch was changed by other means. */
    void forget() {
        remembered.clear();
    }

    private static Encoder key(Stamp transaction, boolean isLate) {
        return transaction.write(Space.CLEARED.key()).flag(isLate);
    }
}
