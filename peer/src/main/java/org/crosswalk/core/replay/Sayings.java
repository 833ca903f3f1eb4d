package org.crosswalk.core.replay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.core.store.LongTexts;
import org.crosswalk.model.value.Tau;

/** The timeline of what each speaker has said: one record for each tau at which that changed, the latest first. */
final class Sayings {
    private static final String STOPS = "stops";

    private final Batch batch;

    private final LongTexts texts;

    /** For a record that is copied at once. */
    private final Encoder scratch = new Encoder();

    Sayings(Batch batch) {
        texts = Archive.textsIn(batch);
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
        List<Saying> found = new ArrayList<>(2);
        if (!row.isSilent[side.code]) {
            byte[] prefix = prefix(Space.SAID, row, side).toBytes();
            batch.scan(prefix, prefix, (key, value) -> {
                Tau tau = new Decoder(inverted(Arrays.copyOfRange(key, prefix.length, key.length))).tau();
                found.add(Saying.read(tau, new Decoder(value, texts)));
                return tau.isAtLeast(txn);
            });
        }
        if (found.isEmpty() || found.getLast().tau().isAtLeast(txn)) {
            found.add(Saying.NONE);
        }
        return found.reversed();
    }

    /** The caller has told {@link Rows#noteSpoken}. */
    void put(Row row, Side side, Saying saying) {
        batch.put(key(row, side, saying.tau()), saying.write(scratch.clear(), texts));
    }

    /** The same as it is once stored, and so without its long texts in the heap. */
    Saying light(Saying saying) {
        return saying.hasLongText()
                ? Saying.read(
                        saying.tau(),
                        new Decoder(saying.write(scratch.clear(), texts).toBytes(), texts))
                : saying;
    }

    void delete(Row row, Side side, Tau tau) {
        batch.delete(key(row, side, tau));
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
        if (batch.hasNone(STOPS)) {
            return Set.of();
        }
        List<Integer> mappings = new ArrayList<>();
        batch.scan(
                Space.STOP.key(),
                Space.STOP.key(),
                (_, value) -> mappings.add(new Decoder(value).integer()) && mappings.size() < 20);
        return new TreeSet<>(mappings);
    }
}
