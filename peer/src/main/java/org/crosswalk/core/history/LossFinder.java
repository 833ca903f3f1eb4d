package org.crosswalk.core.history;

import static java.util.Objects.requireNonNull;

import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.RelatedRows;
import org.crosswalk.core.admission.holds.StepObserver;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.storage.Limits;
import org.crosswalk.model.value.Tau;

/** Finds the rows whose past a step may rewrite, and keeps what their histories would lose. A step that only adds to the end costs it two looks at each event. */
public final class LossFinder implements StepObserver {
    /** The origin of a catch-up's place. No peer has it, and an edition with the same clock comes later. */
    private static final int CATCH_UPS = Tau.EDITIONS - 1;

    private final HistorySources sources;
    private final Visibility visibility;
    private final BooleanSupplier hasReaders;
    private final LongSupplier clock;
    private final Supplier<Dates.Clocks> clocks;

    private final ListedTexts texts;
    private Listings listings;
    /** No transaction that shows is later. */
    private Tau latestShown;

    // Of this step.
    private List<PendingWrite> uncovered = List.of();
    private final Set<Tau> newStamps = new TreeSet<>();
    private Set<Long> newSerials = new HashSet<>();
    private Set<Tau> freed = new HashSet<>();

    /** Of those, the ones of which only what had come back was held. They have been listed. */
    private Set<Tau> freedEchoes = new HashSet<>();

    /** The clock gives the time of day, or that of the latest stamp if that is later. */
    public LossFinder(
            HistorySources sources, BooleanSupplier hasReaders, LongSupplier clock, Supplier<Dates.Clocks> clocks) {
        this.sources = sources;
        this.hasReaders = hasReaders;
        this.clock = clock;
        this.clocks = clocks;
        visibility = sources.visibility();
        texts = new ListedTexts(sources.rows().batch);
        listings = new Listings(texts);
        latestShown = Tau.stamp(clock.getAsLong(), Tau.EDITIONS);
    }

    @Override
    public void beforeUncovering(Row item, LongPredicate isUncovered, RelatedRows related) {
        for (Event event : item.events) {
            if (isUncovered.test(event.born)) {
                newStamps.add(event.tau.txn());
            }
        }
        Tau from = Tau.NEVER;
        Tau lastValue = Tau.NONE;
        long serial = 0;
        boolean takesBack = false;
        for (int i = 0; i < item.events.size() && !takesBack; i++) {
            Event event = item.events.get(i);
            if (isUncovered.test(event.born)) {
                // What comes back of an edit can end its row, or move it to its parent's new name.
                takesBack =
                        (event.kind == State.END || event.body.is(Claim.FOLLOWS)) && event.tau.isOfSameTxn(lastValue);
                serial = serial == 0 ? event.born : serial;
                from = Tau.min(from, event.tau);
            } else if (visibility.shows(event)) {
                takesBack = event.died != 0 && isUncovered.test(event.died);
                serial = takesBack ? event.died : serial;
                from = takesBack ? Tau.min(from, event.tau) : from;
                lastValue = event.body.cells().length > 0 ? event.tau : lastValue;
            }
        }
        if (serial != 0 && (takesBack || from.txn().isBefore(latestShown))) {
            list(item, related, from.txn(), takesBack, requireNonNull(visibility.pendingWave(serial)), Set.of());
        }
    }

    @Override
    public void beforeLastMatchEnds(Row item, Tau wave, RelatedRows related) {
        list(item, related, Tau.NONE, true, wave, Set.of());
    }

    @Override
    public void uncovered(List<PendingWrite> writes) {
        uncovered = writes;
        latestShown = Tau.stamp(clock.getAsLong(), Tau.EDITIONS);
    }

    @Override
    public void beforeHolding(Tau txn, boolean isHeld, Stream<Row> items, RelatedRows related) {
        boolean freesEcho = !isHeld && !visibility.isHeld(txn) && !freed.contains(txn);
        if (freesEcho) {
            freedEchoes.add(txn);
        }
        if (!isHeld) {
            freed.add(txn);
        } else if (freed.contains(txn)) {
            return;
        }
        if (newSerials.isEmpty()) {
            uncovered.forEach(write -> newSerials.addAll(write.serials()));
        }
        Tau edition = sources.plan().network.since();
        Tau cause = !uncovered.isEmpty() ? uncovered.getLast().wave() : isHeld && edition.isSome() ? edition : txn;
        items.forEach(item -> item.events.stream()
                .filter(event ->
                        event.txn.equals(txn) && !newSerials.contains(event.born) && visibility.shows(event) == isHeld)
                .map(event -> event.tau.txn())
                .findFirst()
                .or(() -> Optional.of(txn).filter(_ -> keepsLater(item, txn)))
                .ifPresent(from -> list(item, related, from, isHeld || freesEcho, cause, unseenIn(item))));
    }

    /** The transactions that show there only since this step began. */
    private Set<Tau> unseenIn(Row item) {
        return item.events.stream()
                .filter(event -> newSerials.contains(event.born)
                        || (freed.contains(event.txn) && !freedEchoes.contains(event.txn) && visibility.shows(event)))
                .map(event -> event.tau.txn())
                .collect(Collectors.toSet());
    }

    /** Unless something is taken back, only a row that has something later can lose it. */
    private void list(Row item, RelatedRows related, Tau from, boolean takesBack, Tau cause, Set<Tau> unseen) {
        if (hasReaders.getAsBoolean()) {
            related.glanceAtEach(item, other -> {
                boolean mayLose = sources.plan().tables.contains(other.rel)
                        && (takesBack
                                || related.anyGround(other, ground -> showsLater(ground, from))
                                || keepsLater(other, from));
                if (mayLose) {
                    listings.add(sources, other, from, cause, unseen);
                }
                return mayLose;
            });
        }
    }

    private boolean showsLater(Row item, Tau txn) {
        for (int i = item.events.size() - 1;
                i >= 0 && item.events.get(i).tau.txn().isAfter(txn);
                i--) {
            if (visibility.shows(item.events.get(i))) {
                return true;
            }
        }
        return false;
    }

    private boolean keepsLater(Row item, Tau txn) {
        return txn.isBefore(sources.kept().latest())
                && !sources.kept().of(PastRows.presentName(sources, item), txn).isEmpty();
    }

    @Override
    public void shown() {
        Tau now = now();
        if (!listings.isEmpty()) {
            listings.keepWhatIsLost(sources, newStamps, now);
        }
        if (sources.kept().latest().equals(now)) {
            newStamps.add(now);
        }
        if (hasReaders.getAsBoolean()) {
            date(newStamps, now);
        }
    }

    /** Dates those that are far ahead and have no date yet. */
    public void date(Collection<Tau> stamps) {
        date(stamps, now());
    }

    private void date(Collection<Tau> stamps, Tau now) {
        // The time of day is not known before the first turn.
        Dates.Clocks times = clocks.get();
        if (times.wallMs() > 0) {
            stamps.forEach(stamp -> sources.kept().date(stamp, stamp.origin() == sources.plan().self, now, times));
        }
    }

    @Override
    public void ended() {
        listings = listings.isEmpty() ? listings : new Listings(texts);
        texts.clear();
        newSerials = newSerials.isEmpty() ? newSerials : new HashSet<>();
        freed = freed.isEmpty() ? freed : new HashSet<>();
        freedEchoes = freedEchoes.isEmpty() ? freedEchoes : new HashSet<>();
        uncovered = List.of();
        newStamps.clear();
    }

    /** For items whose events an earlier edition has read in another way, as with other trust. They are stored as they are in hand. */
    public void reread(Plan before, List<Row> items, Limits limits) {
        Rows rows = new Rows(before, sources.rows().batch, limits);
        Visibility seen = new Visibility(visibility, rows);
        rows.hiding = seen;
        HistorySources old = new HistorySources(before, rows, seen, sources.kept());
        items.forEach(item -> listings.add(
                old, rows.get(item.id), Tau.NONE, sources.plan().network.since(), Set.of()));
        shown();
        ended();
    }

    private Tau now() {
        long last = Math.max(
                sources.kept().latest().clock(), sources.plan().network.since().clock());
        return Tau.stamp(Math.max(clock.getAsLong(), last + 1), CATCH_UPS);
    }
}
