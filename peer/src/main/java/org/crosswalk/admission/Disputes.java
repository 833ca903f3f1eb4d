package org.crosswalk.admission;

import static java.util.Objects.requireNonNull;

import com.google.common.hash.BloomFilter;
import com.google.common.hash.Funnels;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.LongPredicate;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/**
 * The standing disputes: groups of transactions whose holds were decided together. Each watches the facts that it was
 * decided on, and is tried again only when a change probes one, so a clean change costs the same however many there are.
 */
final class Disputes {
    record Dispute(List<Stamp> accused, List<Stamp> held, List<Long> watches) {}

    private static final String WATCHES = "watches";
    private static final String POSTPONED = "postponed disputes";

    /** A postponed dispute is listed as if it watched this fact. */
    private static final long DUE = 0;

    private static final long MIN_CAPACITY = 20_000;

    private final Batch batch;
    private BloomFilter<Long> watched;
    private long room;

    Disputes(Batch batch) {
        this.batch = batch;
        watched = filter();
    }

    /** The other has read all watches, so none has come here since. */
    void adopt(Disputes other) {
        watched = other.watched;
        room = other.room;
    }

    boolean isEmpty() {
        return batch.counter(WATCHES) == 0;
    }

    Set<Long> watching(Set<Long> facts) {
        Set<Long> found = new TreeSet<>();
        for (long fact : facts) {
            if (watched.mightContain(fact)) {
                batch.forEach(Space.WATCH.key().fixed64(fact), (key, _) -> found.add(new Decoder(key, 9).number()));
            }
        }
        return found;
    }

    List<Long> all() {
        List<Long> ids = new ArrayList<>();
        batch.forEach(
                Space.DISPUTE.key(), (key, _) -> ids.add(Decoder.ofKey(key).number()));
        return ids;
    }

    Dispute get(long id) {
        Decoder in = new Decoder(requireNonNull(batch.get(Space.DISPUTE.key().number(id))));
        return new Dispute(in.list(() -> Stamp.read(in)), in.list(() -> Stamp.read(in)), in.list(in::fixed64));
    }

    /** Takes a dispute out, to be tried again. */
    Dispute remove(long id) {
        Dispute dispute = get(id);
        batch.delete(Space.DISPUTE.key().number(id));
        dispute.watches()
                .forEach(fact -> batch.delete(Space.WATCH.key().fixed64(fact).number(id)));
        batch.count(WATCHES, -dispute.watches().size());
        if (hasPostponed() && batch.get(dueKey(id)) != null) {
            batch.delete(dueKey(id));
            batch.count(POSTPONED, -1);
        }
        return dispute;
    }

    /** It stands as it is, but is to be tried again soon. */
    void postpone(long id) {
        if (batch.get(dueKey(id)) == null) {
            batch.put(dueKey(id), Batch.NOTHING);
            batch.count(POSTPONED, 1);
        }
    }

    boolean hasPostponed() {
        return !batch.hasNone(POSTPONED);
    }

    /** Visits them while the visitor returns true. */
    void visitPostponed(LongPredicate visitor) {
        Encoder prefix = Space.WATCH.key().fixed64(DUE);
        batch.scan(prefix, prefix, (key, _) -> visitor.test(new Decoder(key, 9).number()));
    }

    private static Encoder dueKey(long id) {
        return Space.WATCH.key().fixed64(DUE).number(id);
    }

    void add(Dispute dispute) {
        long id = batch.count("disputes", 1);
        Encoder out = new Encoder();
        out.list(dispute.accused(), stamp -> stamp.write(out)).list(dispute.held(), stamp -> stamp.write(out));
        batch.put(Space.DISPUTE.key().number(id), out.list(dispute.watches(), out::fixed64));
        for (long fact : dispute.watches()) {
            batch.put(Space.WATCH.key().fixed64(fact).number(id), Batch.NOTHING);
            room -= watched.put(fact) ? 1 : 0;
        }
        batch.count(WATCHES, dispute.watches().size());
        if (room < 0) {
            BloomFilter<Long> full = watched;
            batch.onUndo(() -> watched = full);
            watched = filter();
        }
    }

    /** A filter cannot forget, so it is made anew when it is full. */
    private BloomFilter<Long> filter() {
        room = Math.max(MIN_CAPACITY, batch.counter(WATCHES));
        BloomFilter<Long> filter = BloomFilter.create(Funnels.longFunnel(), 2 * room, 0.005);
        batch.forEach(
                Space.WATCH.key(), (key, _) -> filter.put(Decoder.ofKey(key).fixed64()));
        return filter;
    }
}
