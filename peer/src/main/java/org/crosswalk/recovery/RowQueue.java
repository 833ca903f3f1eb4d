package org.crosswalk.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.RowWalk;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Relation;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/**
 * The rows of one long job, in the order of the transactions that made them. So those of one transaction come or go together, and
 * no child is there without its parent. It first lists them on disk, and then hands them out. A restart repeats only the listing.
 */
final class RowQueue {
    enum Order {
        OLDEST_FIRST,
        NEWEST_FIRST
    }

    private static final int USUAL_ROWS = 500;

    /** Only a larger transaction is cut. */
    private static final int MOST_ROWS = 5_000;

    private static final int EMPTY = 0;
    private static final int LISTING = 1;
    private static final int LISTED = 2;

    private final Exchange.Parts parts;
    private final Batch batch;
    private final String name;
    private final long flip;

    private @Nullable RowWalk walk;
    private int lastOwner;
    private int tables;

    /** The keys before this are deleted, and a scan would have to step over them all. */
    private Encoder first;

    RowQueue(Exchange.Parts parts, String name, Order order) {
        this.parts = parts;
        this.name = name;
        batch = parts.batch();
        flip = order == Order.OLDEST_FIRST ? 0 : -1;
        first = prefix();
    }

    /** The transaction that has made a row as it is now, or else any that it has had something from. */
    static Stamp maker(Row row) {
        return row.derivations().stream()
                .filter(next -> next.parent() == null && next.fact().column() == Relation.EXISTS && row.isLiving(next))
                .map(Derivation::bornIn)
                .min(Stamp::compareTo)
                .orElse(
                        row.derivations().isEmpty()
                                ? Stamp.FIRST
                                : row.derivations().getFirst().bornIn());
    }

    boolean isEmpty() {
        return batch.counter(name) == EMPTY;
    }

    boolean isListing() {
        return batch.counter(name) == LISTING;
    }

    /** Begins with the first row again. Those that are still listed stay so. */
    void begin() {
        batch.setCounter(name, LISTING);
        walk = null;
        first = prefix();
    }

    /** Lists some more rows, each under the transaction that it is made by, or not at all if that is null. */
    void list(Function<Exchange.Parts, RowWalk> newWalk, Function<Row, @Nullable Stamp> maker) {
        RowWalk current = walk == null ? newWalk.apply(parts) : walk;
        walk = current;
        for (Row row : current.next()) {
            tables += row.id().owner() == lastOwner ? 0 : 1;
            lastOwner = row.id().owner();
            Stamp made = maker.apply(row);
            if (made != null) {
                Encoder key = prefix().fixed64(made.clock() ^ flip).fixed32(made.origin());
                batch.put(row.id().write(key.fixed32(tables ^ (int) flip)), Batch.NOTHING);
            }
        }
        batch.setCounter(name, current.isDone() ? LISTED : LISTING);
    }

    /** Takes out the next rows, which are good for this turn. */
    List<Row> take() {
        List<Row> rows = new ArrayList<>();
        Stamp[] last = {Stamp.LAST};
        long[] weight = {0};
        batch.setCounter(name, EMPTY);
        batch.scan(prefix(), first, (key, _) -> {
            Decoder in = new Decoder(key, prefix().size());
            Stamp made = Stamp.read(in);
            if (weight[0] >= (made.equals(last[0]) ? MOST_ROWS : USUAL_ROWS)) {
                batch.setCounter(name, LISTED);
                first = new Encoder().raw(key);
                return false;
            }
            last[0] = made;
            in.fixed32();
            batch.delete(key);
            rows.add(parts.rows().get(RowId.read(in)));
            weight[0] += rows.getLast().weight();
            return true;
        });
        return rows;
    }

    private Encoder prefix() {
        return Space.CURSOR.key().text(name);
    }
}
