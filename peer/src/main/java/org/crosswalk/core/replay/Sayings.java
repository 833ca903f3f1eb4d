package org.crosswalk.core.replay;

import java.util.Collections;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;

/**
 * The timeline of what each speaker has said: one record for each tau at which that changed, the latest first. The very latest has its tau in
 * its record and not in its key. Mostly no other is needed, and a read by key costs half of a scan.
 */
public final class Sayings {
    /**
     * The end of a timeline, as it is stored.
     *
     * @param latest the bytes of its last saying
     */
    @SuppressWarnings("ArrayRecordComponent")
    record Stored(List<Saying> sayings, byte[] latest) {
        static final Stored NONE = new Stored(List.of(Saying.NONE), Batch.NOTHING);
    }

    private static final String STOPS = "stops";
    /** Where a key has its speaker's. */
    private static final int SPEAKER_FROM = 2;

    private final Batch batch;

    Sayings(Batch batch) {
        this.batch = batch;
    }

    private static Encoder prefix(Space space, Row row, Side side) {
        return space.key().octet(side.code).raw(row.id.bytes());
    }

    private static Encoder key(Row row, Side side, Tau tau) {
        return prefix(Space.SAID, row, side).raw(inverted(new Encoder().tau(tau).toBytes()));
    }

    private static byte[] inverted(byte[] bytes) {
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) ~bytes[i];
        }
        return bytes;
    }

    /** In order: the last saying before this transaction, and all since. */
    List<Saying> since(Row row, Side side, Tau txn) {
        return read(row, side, txn).sayings;
    }

    Stored read(Row row, Side side, Tau txn) {
        if (row.isSilent[side.code] || !(batch.get(prefix(Space.SAID, row, side)) instanceof byte[] record)) {
            return Stored.NONE;
        }
        Decoder in = new Decoder(record);
        Tau last = in.tau();
        boolean mayHaveEarlier = in.flag();
        byte[] latest = in.rest();
        List<Saying> found = new ArrayList<>(2);
        found.add(Saying.read(last, new Decoder(latest)));
        if (mayHaveEarlier && last.isAtLeast(txn)) {
            Encoder prefix = prefix(Space.SAID, row, side);
            batch.scan(prefix, prefix(Space.SAID, row, side).octet(0), (key, value) -> {
                Tau tau = tauOf(key, prefix.size());
                found.add(Saying.read(tau, new Decoder(value)));
                return tau.isAtLeast(txn);
            });
        }
        if (found.getLast().tau().isAtLeast(txn)) {
            found.add(Saying.NONE);
        }
        Collections.reverse(found);
        return new Stored(found, latest);
    }

    private static Tau tauOf(byte[] key, int from) {
        return new Decoder(inverted(Arrays.copyOfRange(key, from, key.length))).tau();
    }

    /** Puts other sayings in the place of those that were read. Both begin with the same. */
    @SuppressWarnings("ReferenceEquality")
    void replace(Row row, Side side, Stored stored, List<Saying> made) {
        List<Saying> old = stored.sayings;
        int was = 0;
        for (int is = 0; is < made.size(); is++) {
            Saying saying = made.get(is);
            boolean isLatest = is == made.size() - 1;
            while (was < old.size() - 1 && (isLatest || old.get(was).tau().isBefore(saying.tau()))) {
                batch.delete(key(row, side, old.get(was++).tau()));
            }
            Saying before = was < old.size() - 1 && old.get(was).tau().equals(saying.tau()) ? old.get(was++) : null;
            if (saying == Saying.NONE || (before != null && (before == saying || before.equals(saying)))) {
                continue;
            }
            byte[] bytes = saying == old.getLast() ? stored.latest : saying.write().toBytes();
            if (isLatest) {
                boolean mayHaveEarlier = is == 0 || made.get(is - 1) != Saying.NONE;
                batch.put(prefix(Space.SAID, row, side), latest(saying.tau(), mayHaveEarlier, bytes));
            } else {
                batch.put(key(row, side, saying.tau()), bytes);
            }
        }
        if (made.getLast() == Saying.NONE) {
            batch.delete(prefix(Space.SAID, row, side));
        }
        row.isSilent[side.code] = false;
    }

    private static byte[] latest(Tau tau, boolean mayHaveEarlier, byte[] saying) {
        return new Encoder(24 + saying.length).tau(tau).flag(mayHaveEarlier).raw(saying).toBytes();
    }

    /** Format 10 had the tau of every saying in its key. The speaker's own key ends where the store has a row. */
    public static void migrate(Batch batch, byte[] key, byte[] value) {
        for (int end = SPEAKER_FROM + 1; end < key.length; end++) {
            if (isTau(key, end) && batch.get(Arrays.copyOfRange(key, SPEAKER_FROM, end)) != null) {
                byte[] ofLatest = Arrays.copyOf(key, end);
                if (batch.get(ofLatest) == null) {
                    batch.put(ofLatest, latest(tauOf(key, end), true, value));
                    batch.delete(key);
                }
                return;
            }
        }
    }

    /** Whether the rest of a key has the length of a tau's three numbers. */
    private static boolean isTau(byte[] key, int from) {
        int at = from;
        for (int left = 3; left > 0; left--) {
            at += at < key.length ? Decoder.lengthOfOrdered(~key[at]) : 1;
        }
        return at == key.length;
    }

    void noteStop(Row row, Side side, int was, int is) {
        if (was != is && is < 0) {
            batch.delete(prefix(Space.STOP, row, side));
            batch.count(STOPS, -1);
        } else if (was != is) {
            batch.put(prefix(Space.STOP, row, side), new Encoder().number(is));
            batch.count(STOPS, was < 0 ? 1 : 0);
        }
    }

    /** Some of the mappings at which a speaker stops the chase now. */
    Set<Integer> stops() {
        List<Integer> mappings = new ArrayList<>();
        if (!batch.hasNone(STOPS)) {
            batch.scan(
                    Space.STOP.key(),
                    Space.STOP.key(),
                    (_, value) -> mappings.add(new Decoder(value).integer()) && mappings.size() < 20);
        }
        return new TreeSet<>(mappings);
    }
}
