package org.crosswalk.core.replay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.crosswalk.core.meaning.Said;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.storage.Space;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.value.Tau;
import org.jspecify.annotations.Nullable;

/** The timeline of what each speaker has said: one record for each tau at which that changed, the latest first. */
final class Sayings {
    /**
     * @param dead the births whose ends then said that they were deleted at their origin
     * @param seam mostly null. If a rewrite has stopped just before this saying: what its events were sent as a difference from
     */
    record Saying(Tau tau, Said said, Stamps dead, @Nullable Said seam) {
        static final Saying NONE = new Saying(Tau.NONE, Said.NOTHING, Stamps.NONE, null);

        /** The events that lead here from an earlier one, or with -1 their retractions. They happen one round later. */
        void emit(Saying earlier, int sign, BiConsumer<Integer, Change> sink) {
            base(earlier)
                    .changeTo(
                            said,
                            dead,
                            (given, kind, body) -> sink.accept(
                                    given.peer(),
                                    (given.isCounted()
                                                    ? new Change(
                                                            given,
                                                            tau.next(),
                                                            Change.COUNT,
                                                            given.claim(),
                                                            kind == State.END ? -sign : sign)
                                                    : new Change(given, tau.next(), kind, body, sign))
                                            .heldWith(given.claim().heldWith(tau, kind == State.END))));
        }

        private Said base(Saying earlier) {
            return seam != null ? seam : earlier.at(tau);
        }

        /** With the events that it has after this one, whatever comes to lie before it. */
        Saying cutFrom(Saying earlier) {
            return new Saying(tau, said, dead, base(earlier));
        }

        /** What is left of it at a later tau. */
        Said at(Tau later) {
            return later.txn().equals(tau.txn()) ? said : said.settled();
        }
    }

    private static final String STOPS = "stops";

    private final Batch batch;

    Sayings(Batch batch) {
        this.batch = batch;
    }

    private static Encoder prefix(Space space, Row row, boolean isLocal) {
        return space.key().flag(isLocal).raw(row.id.bytes());
    }

    private static Encoder key(Row row, boolean isLocal, Saying saying) {
        return prefix(Space.SAID, row, isLocal)
                .raw(inverted(new Encoder().tau(saying.tau).toBytes()));
    }

    private static byte[] inverted(byte[] bytes) {
        for (int i = 0; i < bytes.length; i++) {
            bytes[i] = (byte) ~bytes[i];
        }
        return bytes;
    }

    /** In order: the last saying before this transaction, and all since. */
    List<Saying> since(Row row, boolean isLocal, Tau txn) {
        List<Saying> found = new ArrayList<>(2);
        if (!row.isSilent[isLocal ? 1 : 0]) {
            Encoder prefix = prefix(Space.SAID, row, isLocal);
            batch.scan(prefix, prefix, (key, value) -> {
                Tau tau = new Decoder(inverted(Arrays.copyOfRange(key, prefix.size(), key.length))).tau();
                Decoder in = new Decoder(value);
                Stamps dead = Arrays.stream(in.taus()).map(Stamps::of).reduce(Stamps.NONE, Stamps::with);
                return found.add(new Saying(
                                tau, Said.read(in, tau.txn()), dead, in.hasMore() ? Said.read(in, tau.txn()) : null))
                        && tau.isAtLeast(txn);
            });
        }
        if (found.isEmpty() || found.getLast().tau.isAtLeast(txn)) {
            found.add(Saying.NONE);
        }
        return found.reversed();
    }

    void put(Row row, boolean isLocal, Saying saying) {
        row.isSilent[isLocal ? 1 : 0] = false;
        Encoder out = new Encoder(32 + 128 * saying.said.claims().size()).number(saying.dead.size());
        for (int i = 0; i < saying.dead.size(); i++) {
            out.tau(saying.dead.get(i));
        }
        saying.said.write(out, saying.tau.txn());
        batch.put(key(row, isLocal, saying), saying.seam == null ? out : saying.seam.write(out, saying.tau.txn()));
    }

    void delete(Row row, boolean isLocal, Saying saying) {
        batch.delete(key(row, isLocal, saying));
    }

    void noteStop(Row row, boolean isLocal, int was, int is) {
        if (was != is && is < 0) {
            batch.delete(prefix(Space.STOP, row, isLocal));
            batch.count(STOPS, -1);
        } else if (was != is) {
            batch.put(prefix(Space.STOP, row, isLocal), new Encoder().number(is));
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
