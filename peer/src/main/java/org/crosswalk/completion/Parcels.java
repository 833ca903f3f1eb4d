package org.crosswalk.completion;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/** The stored notes of what has arrived behind the gate of each transaction that is not shown yet. */
final class Parcels {
    /** The rows to look at when it may be shown, those of its edits that have arrived, and its {@link Sequels}. */
    record Contents(Set<RowId> rows, Set<Long> edits, Set<Claim> sequels) {}

    private final Batch batch;

    Parcels(Batch batch) {
        this.batch = batch;
    }

    /** Returns the parcel's serial number. */
    long add(Stamp transaction, Collection<RowId> rows, Collection<Long> edits) {
        return add(transaction, rows, edits, List.of());
    }

    long add(Stamp transaction, Collection<RowId> rows, Collection<Long> edits, List<Claim> sequels) {
        long serial = batch.count("parcels", 1);
        Encoder out = new Encoder();
        batch.put(
                key(transaction, serial),
                out.list(rows, row -> row.write(out))
                        .list(edits, out::fixed64)
                        .list(sequels, sequel -> sequel.write(out)));
        return serial;
    }

    void forEach(BiConsumer<Stamp, Long> action) {
        batch.forEach(Space.PENDING.key(), (key, _) -> {
            Decoder in = Decoder.ofKey(key);
            action.accept(Stamp.readByOrigin(in), in.fixed64());
        });
    }

    List<Long> serials(Stamp transaction) {
        List<Long> serials = new ArrayList<>();
        batch.forEach(
                transaction.writeByOrigin(Space.PENDING.key()),
                (key, _) -> serials.add(new Decoder(key, key.length - Long.BYTES).fixed64()));
        return serials;
    }

    Contents open(Stamp transaction, List<Long> serials) {
        Contents contents = new Contents(new LinkedHashSet<>(), new HashSet<>(), new LinkedHashSet<>());
        for (long serial : serials) {
            Decoder in = new Decoder(requireNonNull(batch.get(key(transaction, serial))));
            contents.rows().addAll(in.list(() -> RowId.read(in)));
            contents.edits().addAll(in.list(in::fixed64));
            contents.sequels().addAll(in.list(() -> Claim.read(in)));
        }
        return contents;
    }

    void remove(Stamp transaction, List<Long> serials) {
        serials.forEach(serial -> batch.delete(key(transaction, serial)));
    }

    private static Encoder key(Stamp transaction, long serial) {
        return transaction.writeByOrigin(Space.PENDING.key()).fixed64(serial);
    }
}
