package org.crosswalk.core.admission;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import java.util.stream.Stream;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/** The rows in which one arrival has brought or taken back events of one transaction. It is written once, and kept for later holds. */
public record Part(Tau txn, long serial, Set<Key> rows, List<Count> counts) {
    /** So many more matches give a counted claim. If it is about their end, {@code start} is the transaction that they came with. */
    public record Count(Key row, long tally, int feed, Tau tau, Tau member, Tau start, int more) {}

    Part(Tau txn, long serial) {
        this(txn, serial, new LinkedHashSet<>(), new ArrayList<>());
    }

    /** The rows, and those that it has added matches to or taken them from. */
    public Stream<Key> items() {
        return Stream.concat(rows.stream(), counts.stream().map(Count::row));
    }

    /** The same, cut into one for each row or count. */
    public Stream<Part> pieces() {
        return Stream.concat(
                rows.stream().map(row -> new Part(txn, serial, Set.of(row), List.of())),
                counts.stream().map(count -> new Part(txn, serial, Set.of(), List.of(count))));
    }

    private static Encoder key(Tau txn, long serial) {
        return Space.PART.key().tau(txn).number(serial);
    }

    void save(Batch batch) {
        Encoder out = new Encoder(32 * (rows.size() + counts.size() + 1)).number(rows.size());
        for (Key row : rows) {
            out.bytes(row.bytes());
        }
        for (Count count : counts) {
            out.bytes(count.row.bytes())
                    .fixed64(count.tally)
                    .number(count.feed)
                    .tau(count.tau, txn)
                    .tau(count.member, txn);
            if (count.start.isSome() || count.more == 0) {
                out.signed(0).tau(count.start, txn);
            }
            out.signed(count.more);
        }
        batch.put(key(txn, serial), out);
    }

    public void delete(Batch batch) {
        batch.delete(key(txn, serial));
    }

    static Part of(Batch batch, Tau txn, long serial) {
        return read(txn, serial, requireNonNull(batch.get(key(txn, serial))));
    }

    public static List<Part> allOf(Batch batch, Tau txn) {
        return someOf(batch, txn, _ -> true);
    }

    /** Those whose serials pass the test. */
    public static List<Part> someOf(Batch batch, Tau txn, LongPredicate test) {
        List<Part> parts = new ArrayList<>();
        Encoder prefix = Space.PART.key().tau(txn);
        batch.forEach(prefix, (key, value) -> {
            long serial = new Decoder(key, prefix.size()).number();
            if (test.test(serial)) {
                parts.add(read(txn, serial, value));
            }
        });
        return parts;
    }

    /** It reads no part, and each may name thousands of rows. */
    public static List<Long> serialsOf(Batch batch, Tau txn) {
        List<Long> serials = new ArrayList<>(2);
        Encoder prefix = Space.PART.key().tau(txn);
        batch.forEach(prefix, (key, _) -> serials.add(new Decoder(key, prefix.size()).number()));
        return serials;
    }

    /** The later transactions of one origin that have come here. */
    public static Set<Tau> laterOfOrigin(Batch batch, Tau txn) {
        Set<Tau> later = new TreeSet<>();
        batch.scan(Space.PART.key(), Space.PART.key().tau(txn.next()), (key, _) -> {
            Tau other = Decoder.ofKey(key).tau();
            if (other.origin() == txn.origin()) {
                later.add(other);
            }
            return true;
        });
        return later;
    }

    private static Part read(Tau txn, long serial, byte[] record) {
        Part part = new Part(txn, serial);
        Decoder in = new Decoder(record);
        for (int left = in.count(); left > 0; left--) {
            part.rows.add(new Key(in.bytes()));
        }
        while (in.hasMore()) {
            part.counts.add(readCount(in, txn));
        }
        return part;
    }

    /** A zero announces a start. */
    private static Count readCount(Decoder in, Tau txn) {
        Count plain = new Count(
                new Key(in.bytes()), in.fixed64(), in.integer(), in.tau(txn), in.tau(txn), Tau.NONE, (int) in.signed());
        return plain.more != 0
                ? plain
                : new Count(
                        plain.row, plain.tally, plain.feed, plain.tau, plain.member, in.tau(txn), (int) in.signed());
    }
}
