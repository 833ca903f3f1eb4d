package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.crosswalk.admission.Holds;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;
import org.jspecify.annotations.Nullable;

/** The sealed transactions that this peer holds because a part of them is stuck. */
public final class Waiting {
    private static final String COUNT = "waiting";
    private static final int MAX_REMEMBERED = 4_096;

    private final Batch batch;
    private final Holds holds;
    private final Map<Stamp, Boolean> remembered = new HashMap<>();

    public Waiting(Batch batch, Holds holds) {
        this.batch = batch;
        this.holds = holds;
    }

    public boolean has(Stamp transaction) {
        if (batch.hasNone(COUNT)) {
            return false;
        }
        if (remembered.size() > MAX_REMEMBERED) {
            remembered.clear();
        }
        return remembered.computeIfAbsent(transaction, _ -> batch.get(key(transaction)) != null);
    }

    /** Drops what it has in memory, after its batch was changed by other means. */
    void forget() {
        remembered.clear();
    }

    long count() {
        return batch.counter(COUNT);
    }

    void add(Stamp transaction, String message, RowId row) {
        add(transaction, Holds.WAITING, message, row);
    }

    void add(Stamp transaction, String code, String message, RowId row) {
        batch.count(COUNT, has(transaction) ? 0 : 1);
        batch.put(key(transaction), Batch.NOTHING);
        remembered.remove(transaction);
        holds.putWhole(transaction, code, message, row);
    }

    /** Only tells clients, of a transaction that is hidden anyway because it has no seal. */
    void list(Stamp transaction, String message, RowId row) {
        holds.putWhole(transaction, Holds.WAITING, message, row);
    }

    void remove(Stamp transaction) {
        if (has(transaction)) {
            batch.count(COUNT, -1);
            batch.delete(key(transaction));
            remembered.remove(transaction);
            holds.remove(transaction);
        }
        holds.removeWaiting(transaction);
    }

    List<Stamp> all() {
        List<Stamp> all = new ArrayList<>();
        batch.forEach(Space.WAITING.key(), (key, _) -> all.add(Stamp.readByOrigin(Decoder.ofKey(key))));
        return all;
    }

    /** Undoes {@link #list}. */
    void unlist(Stamp transaction) {
        holds.removeWaiting(transaction);
    }

    /** The earliest of an origin that passes the test. */
    @Nullable
    Stamp first(int origin, Predicate<Stamp> test) {
        Stamp[] first = new Stamp[1];
        batch.scan(Space.WAITING.key().fixed32(origin), Space.WAITING.key().fixed32(origin), (key, _) -> {
            Stamp transaction = Stamp.readByOrigin(Decoder.ofKey(key));
            first[0] = test.test(transaction) ? transaction : null;
            return first[0] == null;
        });
        return first[0];
    }

    private static Encoder key(Stamp transaction) {
        return transaction.writeByOrigin(Space.WAITING.key());
    }
}
