package org.crosswalk.core.laptops;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/** All that limited laptops have sent and not taken back, with what each verdict has read. It is derived, and is wiped with the rest. */
final class SentChanges {
    /**
     * What a laptop has said of one row at one time.
     *
     * @param at its transaction; or a tau at which something from the campus has made it say its earlier edits again
     */
    record Place(int laptop, Tau at, Key row) {
        /** What follows the first hop may follow from the verdict, and so must have no say in it. Nor must the values of other transactions, which it only repeats. */
        static Place of(int laptop, Change change, Key row) {
            boolean isEdit = isOfAnEdit(laptop, change.tau) && !LaptopChange.onlyRepeats(change);
            return new Place(laptop, isEdit ? change.tau.txn() : change.tau, row);
        }

        long topic() {
            return at.hash() + row.hash();
        }

        boolean isEdit() {
            return at.origin() == laptop && at.round() == 0;
        }
    }

    private static final char CHANGES = 'c';
    private static final char BY_TIME = 't';
    private static final char FORBIDDEN = 'f';
    private static final char READERS = 'w';
    private static final String LATEST = "latest of a limited laptop";

    private final Batch batch;
    private Tau latest;

    SentChanges(Batch batch) {
        this.batch = batch;
        latest = batch.tau(LATEST);
    }

    static boolean isOfAnEdit(int laptop, Tau tau) {
        return tau.origin() == laptop && tau.round() <= Tau.ROUNDS_OF_A_HOP;
    }

    /** No verdict has read anything from this tau on. */
    Tau latest() {
        return latest;
    }

    private static Encoder key(char kind, int laptop) {
        return Space.LIMITED.key().octet(kind).number(laptop);
    }

    private static Encoder byTime(char kind, Place place) {
        return key(kind, place.laptop).tau(place.at).raw(place.row.bytes());
    }

    private static Encoder byRow(int laptop, Key row) {
        return key(CHANGES, laptop).raw(row.bytes());
    }

    List<Change> at(Place place) {
        if (!(batch.get(byRow(place.laptop, place.row).tau(place.at)) instanceof byte[] record)) {
            return List.of();
        }
        Decoder in = new Decoder(record);
        return in.list(() -> Change.read(in, place.at));
    }

    void put(Place place, List<Change> changes) {
        Encoder key = byRow(place.laptop, place.row).tau(place.at);
        if (changes.isEmpty()) {
            batch.delete(key);
            batch.delete(byTime(BY_TIME, place));
            return;
        }
        Encoder out = new Encoder();
        batch.put(key, out.list(changes, change -> change.write(out, place.at)));
        batch.put(byTime(BY_TIME, place), Batch.NOTHING);
        if (place.at.isAfter(latest)) {
            latest = place.at;
            batch.setTau(LATEST, latest);
        }
    }

    boolean isForbidden(Place place) {
        return batch.get(byTime(FORBIDDEN, place)) != null;
    }

    void noteVerdict(Place place, boolean isForbidden, Set<Long> topics) {
        if (isForbidden) {
            batch.put(byTime(FORBIDDEN, place), Batch.NOTHING);
        } else if (isForbidden(place)) {
            batch.delete(byTime(FORBIDDEN, place));
        }
        topics.forEach(topic ->
                batch.put(readers(topic).tau(place.at).number(place.laptop).raw(place.row.bytes()), Batch.NOTHING));
    }

    private static Encoder readers(long topic) {
        return Space.LIMITED.key().octet(READERS).fixed64(topic);
    }

    /** Those after a tau whose verdicts have ever read this. */
    void forEachReader(long topic, Tau after, Consumer<Place> visitor) {
        Encoder prefix = readers(topic);
        batch.scan(prefix, readers(topic).tau(after.next()), (key, _) -> {
            Decoder in = new Decoder(key, prefix.size());
            Tau at = in.tau();
            int laptop = in.integer();
            visitor.accept(
                    new Place(laptop, at, rest(key, readers(topic).tau(at).number(laptop))));
            return true;
        });
    }

    List<Place> of(int laptop) {
        return list(BY_TIME, laptop, key(BY_TIME, laptop), Integer.MAX_VALUE);
    }

    List<Place> of(int laptop, Tau txn) {
        return list(BY_TIME, laptop, key(BY_TIME, laptop).tau(txn), Integer.MAX_VALUE);
    }

    List<Place> of(int laptop, Key row) {
        List<Place> places = new ArrayList<>();
        Encoder prefix = byRow(laptop, row);
        batch.forEach(prefix, (key, _) -> places.add(new Place(laptop, new Decoder(key, prefix.size()).tau(), row)));
        return places;
    }

    List<Place> forbidden(int laptop) {
        return list(FORBIDDEN, laptop, key(FORBIDDEN, laptop), Integer.MAX_VALUE);
    }

    Optional<Place> firstForbidden(Tau txn) {
        return list(FORBIDDEN, txn.origin(), key(FORBIDDEN, txn.origin()).tau(txn), 1).stream()
                .findFirst();
    }

    private List<Place> list(char kind, int laptop, Encoder prefix, int limit) {
        List<Place> places = new ArrayList<>();
        batch.scan(prefix, prefix, (key, _) -> {
            Tau at = new Decoder(key, key(kind, laptop).size()).tau();
            places.add(new Place(laptop, at, rest(key, key(kind, laptop).tau(at))));
            return places.size() < limit;
        });
        return places;
    }

    private static Key rest(byte[] key, Encoder start) {
        return new Key(Arrays.copyOfRange(key, start.size(), key.length));
    }

    /** If it is put back, it sends all again. */
    void forget(int laptop) {
        for (Place place : of(laptop)) {
            put(place, List.of());
            noteVerdict(place, false, Set.of());
        }
    }
}
