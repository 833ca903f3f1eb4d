package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * The rows in which a repair changes nothing that a reader sees. After a lost disk that is nearly all of them, so they are left
 * out of the repair's step and opened a few at a time afterwards.
 */
final class Formalities {
    private static final int ROWS_AT_A_TIME = 1_000;

    private final Batch batch;
    private final Set<Stamp> repairs = new LinkedHashSet<>();

    Formalities(Batch batch) {
        this.batch = batch;
        batch.forEach(Space.FORMALITY.key(), (key, _) -> repairs.add(Stamp.read(Decoder.ofKey(key))));
    }

    void add(Stamp repair, RowId row) {
        repairs.add(repair);
        batch.put(row.write(prefix(repair)), Batch.NOTHING);
    }

    void remove(Stamp repair, RowId row) {
        if (has(repair, row)) {
            batch.delete(row.write(prefix(repair)));
        }
    }

    boolean has(Stamp repair, RowId row) {
        return repairs.contains(repair) && batch.get(row.write(prefix(repair))) != null;
    }

    boolean areAnyOf(Predicate<Stamp> isShown) {
        return repairs.stream().anyMatch(isShown);
    }

    /** Removes and returns some rows of a repair that shows. */
    List<RowId> take(Predicate<Stamp> isShown) {
        List<RowId> rows = new ArrayList<>(0);
        repairs.stream().filter(isShown).findFirst().ifPresent(repair -> {
            Encoder prefix = prefix(repair);
            batch.scan(prefix, prefix, (key, _) -> {
                rows.add(RowId.read(new Decoder(key, prefix.size())));
                batch.delete(key);
                return rows.size() < ROWS_AT_A_TIME;
            });
            if (rows.size() < ROWS_AT_A_TIME) {
                repairs.remove(repair);
            }
        });
        return rows;
    }

    private static Encoder prefix(Stamp repair) {
        return repair.write(Space.FORMALITY.key());
    }
}
