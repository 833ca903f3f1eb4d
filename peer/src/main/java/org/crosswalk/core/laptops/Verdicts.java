package org.crosswalk.core.laptops;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.core.laptops.SentChanges.Place;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** What a campus has decided of its limited laptops' changes. Today's rows cannot tell what a laptop had been sent, so it goes into the campus's log. */
public final class Verdicts {
    /**
     * @param edition the clock of the one under which something was first accepted
     * @param contact see {@link Contact#before}
     * @param hadOtherRanks the campus has changed its trust between that contact and the first verdict
     * @param accepted hashes of the accepted changes, and of the births of the rows that those have met
     */
    record Verdict(long edition, long contact, boolean hadOtherRanks, Set<Long> accepted) {}

    private static final char LOGGED = 'v';
    private static final char UNLOGGED = 'u';
    private static final int NUMBERS_OF_A_PLACE = 4;
    private static final int MOST_OF_AN_ENTRY = 2_000;

    private final Plan plan;
    private final Batch batch;
    private final Meta meta;
    /** No verdict of an earlier tau is still to be logged. */
    private Tau firstUnlogged = Tau.NONE;

    Verdicts(Plan plan, Batch batch, Meta meta) {
        this.plan = plan;
        this.batch = batch;
        this.meta = meta;
    }

    private static Encoder key(char kind) {
        return Space.LIMITED.key().octet(kind);
    }

    private static Encoder key(char kind, List<Value> record) {
        List<Long> place = numbers(record);
        return key(kind)
                .tau(new Tau(place.get(0), place.get(1).intValue(), place.get(2).intValue()))
                .fixed64(place.get(3));
    }

    private static List<Long> numbers(List<Value> record) {
        return record.stream().map(value -> ((Value.Int) value).value()).toList();
    }

    private static List<Value> record(Place place, Stream<Long> verdict) {
        Tau at = place.at();
        return Stream.concat(
                        Stream.of(
                                at.clock(),
                                (long) at.origin(),
                                (long) at.round(),
                                place.row().hash()),
                        verdict)
                .<Value>map(Value.Int::new)
                .toList();
    }

    /** A recovery judges on half of the rows, so what it decides counts only once it has ended. */
    @Nullable
    Verdict of(Place place) {
        return !meta.isRecovering && read(UNLOGGED, place) instanceof Verdict recent ? recent : read(LOGGED, place);
    }

    private @Nullable Verdict read(char kind, Place place) {
        if (!(batch.get(key(kind, record(place, Stream.of()))) instanceof byte[] stored)) {
            return null;
        }
        List<Long> all = numbers(new Decoder(stored).values());
        List<Long> verdict = all.subList(NUMBERS_OF_A_PLACE, all.size());
        return new Verdict(
                verdict.get(0), verdict.get(1), verdict.get(2) != 0, Set.copyOf(verdict.subList(3, verdict.size())));
    }

    void put(Place place, Verdict verdict) {
        List<Value> record = record(
                place,
                Stream.concat(
                        Stream.of(verdict.edition, verdict.contact, verdict.hadOtherRanks ? 1L : 0L),
                        verdict.accepted.stream().sorted()));
        if (verdict.equals(read(LOGGED, place))) {
            batch.delete(key(UNLOGGED, record));
        } else {
            batch.put(key(UNLOGGED, record), new Encoder().values(record));
            firstUnlogged = Tau.min(firstUnlogged, place.at());
        }
    }

    /** The changes of the next entry, which the caller must log. */
    public List<Change> takeUnlogged() {
        if (meta.isRecovering || firstUnlogged.equals(Tau.NEVER)) {
            return List.of();
        }
        List<Change> entry = new ArrayList<>();
        batch.scan(key(UNLOGGED), key(UNLOGGED).tau(firstUnlogged), (key, record) -> {
            firstUnlogged = new Decoder(key, key(UNLOGGED).size()).tau();
            entry.add(Change.verdict(plan, new Decoder(record).values()));
            return entry.size() < MOST_OF_AN_ENTRY;
        });
        firstUnlogged = entry.size() < MOST_OF_AN_ENTRY ? Tau.NEVER : firstUnlogged;
        for (Change verdict : entry) {
            batch.delete(key(UNLOGGED, verdict.row));
            noteLogged(verdict);
        }
        return entry;
    }

    /** Takes a change that {@link Change#isVerdict}, in the order of the log. */
    public void noteLogged(Change verdict) {
        batch.put(key(LOGGED, verdict.row), new Encoder().values(verdict.row));
    }
}
