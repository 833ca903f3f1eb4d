package org.crosswalk.completion;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/** The complete transactions that stay behind their gates, because they would break a constraint without one that waits. */
final class Parking {
    private static final String ALL = "parked";
    private static final String WAITING = "parked and waiting";
    private static final String OBJECTIONS = "objections";

    private final Batch batch;

    Parking(Batch batch) {
        this.batch = batch;
    }

    boolean isEmpty() {
        return batch.counter(ALL) == 0;
    }

    /** How many of them are among the {@link Waiting}. The others are late parts of transactions that already show. */
    long waiting() {
        return batch.counter(WAITING);
    }

    /** How often anything has been parked for an objection. */
    long objections() {
        return batch.counter(OBJECTIONS);
    }

    void add(Stamp transaction, boolean isWaiting, Set<RowId> watched) {
        remove(transaction);
        Encoder out = new Encoder().flag(isWaiting);
        batch.put(key(transaction), out.list(watched, row -> row.write(out)));
        watched.forEach(row -> batch.put(transaction.write(prefix(row)), Batch.NOTHING));
        batch.count(ALL, 1);
        batch.count(OBJECTIONS, watched.isEmpty() ? 0 : 1);
        batch.count(WAITING, isWaiting ? 1 : 0);
    }

    boolean has(Stamp transaction) {
        return !isEmpty() && batch.get(key(transaction)) != null;
    }

    /** Keeps shut the gates of what has come late, until its transaction is judged again. */
    void withhold(Stamp transaction) {
        if (!has(transaction)) {
            add(transaction, false, Set.of());
        }
    }

    /** Returns whether it was parked. */
    boolean remove(Stamp transaction) {
        byte[] value = batch.hasNone(ALL) ? null : batch.get(key(transaction));
        if (value != null) {
            Decoder in = new Decoder(value);
            batch.count(WAITING, in.flag() ? -1 : 0);
            batch.count(ALL, -1);
            in.list(() -> RowId.read(in)).forEach(row -> batch.delete(transaction.write(prefix(row))));
            batch.delete(key(transaction));
        }
        return value != null;
    }

    List<Stamp> all() {
        return stampsAfter(Space.PARKED.key());
    }

    /** All but those that are only {@linkplain #withhold withheld}, the oldest first. */
    List<Stamp> objectedTo() {
        List<Stamp> found = new ArrayList<>();
        batch.forEach(Space.PARKED.key(), (key, value) -> {
            Decoder in = new Decoder(value);
            if (in.flag() || !in.list(() -> RowId.read(in)).isEmpty()) {
                found.add(Stamp.read(Decoder.ofKey(key)));
            }
        });
        return found;
    }

    List<Stamp> watching(RowId row) {
        return stampsAfter(prefix(row));
    }

    private List<Stamp> stampsAfter(Encoder prefix) {
        List<Stamp> found = new ArrayList<>(0);
        if (!isEmpty()) {
            batch.forEach(prefix, (key, _) -> found.add(Stamp.read(new Decoder(key, prefix.size()))));
        }
        return found;
    }

    private static Encoder key(Stamp transaction) {
        return transaction.write(Space.PARKED.key());
    }

    private static Encoder prefix(RowId row) {
        return row.write(Space.PARKED_ON.key());
    }
}
