package org.crosswalk.replay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import org.crosswalk.meaning.Said;
import org.crosswalk.meaning.Stamps;
import org.crosswalk.meaning.State;
import org.crosswalk.meaning.Tau;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.store.Encoder;
import org.crosswalk.store.Space;

/** The timeline of what each speaker has said: one record for each tau at which that changed, the latest first. */
final class Sayings {
    /**
     * @param dead the births whose ends then said that they were deleted at their origin
     * @param seam mostly null. If a rewrite has stopped just before this saying: what its events were sent as a difference from
     */
    record Saying(long tau, Said said, Stamps dead, Said seam) {
        static final Saying NONE = new Saying(0, Said.NOTHING, Stamps.NONE, null);

        /** The events that lead here from an earlier one, or with -1 their retractions. They happen one round later. */
        void emit(Saying earlier, int sign, BiConsumer<Integer, Change> sink) {
            base(earlier).changeTo(said, dead, (given, kind, body) -> sink.accept(given.peer(), given.isCounted()
                    ? new Change(given, tau + 1, Change.COUNT, given.claim(), kind == State.END ? -sign : sign)
                    : new Change(given, tau + 1, kind, body, sign)));
        }

        private Said base(Saying earlier) {
            return seam != null ? seam : earlier.at(tau);
        }

        /** With the events that it has after this one, whatever comes to lie before it. */
        Saying cutFrom(Saying earlier) {
            return new Saying(tau, said, dead, base(earlier));
        }

        /** What is left of it at a later tau. */
        Said at(long later) {
            return Tau.txn(later) == Tau.txn(tau) ? said : said.settled();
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

    /** In order: the last saying before this transaction, and all since. */
    List<Saying> since(Row row, boolean isLocal, long txn) {
        List<Saying> found = new ArrayList<>(2);
        if (!row.isSilent[isLocal ? 1 : 0]) {
            Encoder prefix = prefix(Space.SAID, row, isLocal);
            batch.scan(prefix, prefix, (key, value) -> {
                long tau = ~new Decoder(key, key.length - Long.BYTES).fixed64();
                Decoder in = new Decoder(value);
                Stamps dead = Arrays.stream(in.longs()).mapToObj(Stamps::of).reduce(Stamps.NONE, Stamps::with);
                return found.add(new Saying(tau, Said.read(in, Tau.txn(tau)), dead, in.hasMore() ? Said.read(in, Tau.txn(tau)) : null)) && tau >= txn;
            });
        }
        if (found.isEmpty() || found.getLast().tau >= txn) {
            found.add(Saying.NONE);
        }
        return found.reversed();
    }

    void put(Row row, boolean isLocal, Saying saying) {
        row.isSilent[isLocal ? 1 : 0] = false;
        Encoder out = new Encoder(32 + 128 * saying.said.claims().size()).number(saying.dead.size());
        for (int i = 0; i < saying.dead.size(); i++) {
            out.fixed64(saying.dead.get(i));
        }
        saying.said.write(out, Tau.txn(saying.tau));
        batch.put(prefix(Space.SAID, row, isLocal).fixed64(~saying.tau), saying.seam == null ? out : saying.seam.write(out, Tau.txn(saying.tau)));
    }

    void delete(Row row, boolean isLocal, Saying saying) {
        batch.delete(prefix(Space.SAID, row, isLocal).fixed64(~saying.tau));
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
            batch.scan(Space.STOP.key(), Space.STOP.key(), (_, value) -> mappings.add(new Decoder(value).integer()) && mappings.size() < 20);
        }
        return new TreeSet<>(mappings);
    }
}
