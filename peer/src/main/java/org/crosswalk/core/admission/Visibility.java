package org.crosswalk.core.admission;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.CorrectedKey;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.World;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * What readers see: the same folds and the same merge as for mappings, without the events of pending serials and of held
 * writers. A <i>writer</i> is a transaction, or the echo of an own one: what comes back of it from others.
 */
public final class Visibility implements Rows.Hiding, World {
    /** The round of an own transaction's stamp that names its echo. */
    private static final int ECHO = 1;

    private final Plan plan;
    private final Rows rows;
    /** The origins under {@code strict_order}. */
    private final BitSet strict;

    private final SpillMap<Long, Tau> waveOfSerial;
    private final SpillMap<Tau, Boolean> held;
    private final HiddenMatches matches;

    private final List<Preview> previews = new ArrayList<>();

    /** The one that shows at this moment. */
    private @Nullable Preview previewed;

    public Visibility(Plan plan, Batch batch, Rows rows) {
        this.plan = plan;
        this.rows = rows;
        strict = plan.atlas.trusts.strict(plan.peers.get(plan.self));
        waveOfSerial = new SpillMap<>(
                batch,
                SpillMap.Name.PENDING,
                SpillMap.USUAL_SIZE,
                new SpillMap.Codec<>((serial, out) -> out.number(serial), (wave, out) -> out.tau(wave), Decoder::tau));
        held = new SpillMap<>(
                batch,
                SpillMap.Name.HELD,
                SpillMap.USUAL_SIZE,
                new SpillMap.Codec<>((writer, out) -> out.tau(writer), (flag, out) -> out.flag(flag), Decoder::flag));
        matches = new HiddenMatches(batch, rows, this);
    }

    /** For the rows of a branch of the store. */
    public Visibility(Visibility trunk, Rows rows) {
        this(trunk, trunk.plan, rows);
    }

    /** For rows that are read under another edition. */
    public Visibility(Visibility trunk, Plan plan, Rows rows) {
        this.plan = plan;
        this.rows = rows;
        strict = trunk.strict;
        waveOfSerial = trunk.waveOfSerial.branch();
        held = trunk.held.branch();
        matches = new HiddenMatches(trunk.matches, rows, this);
    }

    /** Whether something that a branch has read has since been shown or hidden. */
    public boolean isOutdated() {
        return maps().anyMatch(SpillMap::isOutdated) || matches.hasNewExceptions();
    }

    /** Hides in the trunk what a branch has hidden. */
    public void merge() {
        maps().forEach(SpillMap::merge);
    }

    private Stream<SpillMap<?, ?>> maps() {
        return Stream.of(waveOfSerial, held, matches.map());
    }

    /** Bounds what is in the heap. Not while the batch is marked. */
    public void trim() {
        waveOfSerial.trim();
        held.trim();
        matches.trim();
    }

    public HiddenMatches matches() {
        return matches;
    }

    void addPending(long serial, Tau wave) {
        waveOfSerial.put(serial, wave);
    }

    void removePending(long serial) {
        waveOfSerial.remove(serial);
    }

    /** The wave with which a serial is to show, or null if it is not pending. */
    public @Nullable Tau pendingWave(long serial) {
        return waveOfSerial.isEmpty() || (previewed != null && previewed.has(serial)) ? null : waveOfSerial.get(serial);
    }

    public Preview openPreview() {
        previews.add(new Preview());
        return previews.getLast();
    }

    public void close(Preview preview) {
        previews.remove(preview);
    }

    /** Runs some reading as if the preview's writes had been uncovered. */
    public void with(Preview preview, Runnable reading) {
        var _ = seenWith(preview, () -> {
            reading.run();
            return true;
        });
    }

    /** The same for a result. An own transaction may be broken off meanwhile. */
    public <T> T seenWith(Preview preview, Supplier<T> reading) {
        previewed = preview;
        rows.forgetViews();
        try {
            return reading.get();
        } finally {
            previewed = null;
            rows.forgetViews();
        }
    }

    @Nullable
    Preview previewed() {
        return previewed;
    }

    @Override
    public boolean isPreviewed(long serial) {
        return previews.stream().anyMatch(preview -> preview.has(serial));
    }

    @Override
    public boolean isPending(long serial) {
        return pendingWave(serial) != null;
    }

    public boolean hasHolds() {
        return !held.isEmpty();
    }

    /** An echo is held with its transaction, or by itself. */
    public boolean isHeld(Tau writer) {
        return hasHolds() && (held.get(writer) != null || (writer.round() != 0 && held.get(writer.txn()) != null));
    }

    public boolean isHeld(Event event) {
        return hasHolds()
                && event.body.canBeHeld()
                && (isHeld(writer(event))
                        || followsAHeldNumber(event)
                        || (event.counted
                                ? repeatsWhatIsHeld(event)
                                : strictInsert(event.kind, event.body) instanceof Tau insert && isHeld(insert)));
    }

    /** An own child that was entered under its parent's former number stays there while the new one is held. */
    private boolean followsAHeldNumber(Event event) {
        return event.txn.origin() == plan.self
                && CorrectedKey.numbersFollowedBy(event.body)
                        .any(number -> !number.equals(event.txn) && isHeld(number));
    }

    /** No match shows a counted claim that has a value of a held transaction. */
    boolean repeatsWhatIsHeld(Event counted) {
        return hasHolds() && counted.body.needs(Tau.NONE).any(this::isHeld);
    }

    /** Holds a writer or lifts its hold, given the parts of its transaction. The rows are not folded again. */
    public void setHeld(Tau writer, boolean isHeld, List<Part> parts) {
        forEachHeldCount(parts, matches::uncover);
        if (isHeld) {
            held.put(writer, true);
        } else {
            held.remove(writer);
        }
        forEachHeldCount(parts, matches::hide);
    }

    private void forEachHeldCount(List<Part> parts, Consumer<Part.Count> action) {
        for (Part part : parts) {
            if (!isPending(part.serial())) {
                part.counts().stream()
                        .filter(count -> isHeld(writer(part.txn(), count.feed())))
                        .forEach(action);
            }
        }
    }

    /** Who is to be held if this event is. */
    public Tau writer(Event event) {
        return writer(event.txn, event.feed());
    }

    public Tau writer(Tau txn, int feed) {
        return txn.inRound(feed > 1 && txn.origin() == plan.self ? ECHO : 0);
    }

    public static Tau echoOf(Tau txn) {
        return txn.inRound(ECHO);
    }

    /** Whether a writer's events came from another peer. */
    public boolean isRemote(Tau writer) {
        return writer.isSome() && (writer.origin() != plan.self || writer.round() == ECHO);
    }

    /** Whether this transaction's origin is under {@code strict_order}. */
    public boolean isStrict(Tau txn) {
        return !strict.isEmpty() && strict.get(txn.origin());
    }

    /** A row that was inserted under {@code strict_order} is held with that insert, whichever transaction has let it through. Else null. */
    public @Nullable Tau strictInsert(int kind, Claim body) {
        return !strict.isEmpty()
                        && kind == State.START
                        && body.exists()
                        && body.root().isDated()
                        && isStrict(body.root())
                ? body.root()
                : null;
    }

    /** Whether it has not been taken back, as far as readers know. */
    public boolean mayShow(Event event) {
        return event.died == 0 || isPending(event.died);
    }

    public boolean hasHadItsTurn(Event event) {
        return !event.isAnti() && !isPending(event.born) && mayShow(event);
    }

    @Override
    public boolean shows(Event event) {
        return hasHadItsTurn(event) && !isHeld(event);
    }

    @Override
    public boolean alters(Event event) {
        return moved().bringsHeldValue(event)
                || new HeldValuesInEchoes(this).bringsHeldValue(event)
                || copies().isHeldCopy(event)
                || (OldScales.mayRescale(event) && isHeld(event));
    }

    @Override
    public Tau keptFrom(Row row) {
        return Tau.min(new UnansweredUndos(rows, this, row).first(), moved().firstWithPendingValue(row));
    }

    public LocalCopies copies() {
        return new LocalCopies(plan, rows, this);
    }

    public MovedRows moved() {
        return new MovedRows(rows, this);
    }

    public State state(Row row) {
        if (row.shownState == null) {
            Set<Event> exceptions = matches.exceptions(row);
            row.shownState = new UnansweredUndos(rows, this, row)
                    .filled(
                            exceptions.isEmpty() && hidesNothing(row)
                                    ? row.state()
                                    : fold(row, exceptions, (_, _) -> {}));
        }
        return row.shownState;
    }

    private boolean hidesNothing(Row row) {
        for (int i = 0; i < row.events.size(); i++) {
            Event event = row.events.get(i);
            if (shows(event) != event.stands() || alters(event) || moved().bringsPendingValue(row, event)) {
                return false;
            }
        }
        return row.shownBase == row.base;
    }

    /** Gives each event in hand that shows, with the state before it. */
    public void forEachShown(Row row, BiConsumer<State, Event> visitor) {
        fold(row, matches.exceptions(row), visitor);
    }

    /** The caller has brought back the row's archive from this tau on. Counted claims are left as their events say. */
    State stateBefore(Row row, Tau tau) {
        return fold(row, Set.of(), tau, (_, _) -> {});
    }

    private State fold(Row row, Set<Event> exceptions, BiConsumer<State, Event> visitor) {
        // A row that has moved back reads its own past.
        if (row.hasArchive() && row.events.stream().anyMatch(this::alters)) {
            rows.reach(row, Tau.NONE);
        }
        return fold(row, exceptions, Tau.NEVER, visitor);
    }

    private State fold(Row row, Set<Event> exceptions, Tau end, BiConsumer<State, Event> visitor) {
        State state = row.shownBase;
        List<Event> events = CountedEvents.eventsWith(row, exceptions);
        for (int i = 0; i < events.size() && events.get(i).tau.isBefore(end); i++) {
            Event event = events.get(i);
            if (shows(event) != exceptions.contains(event) || copies().showsAnyway(row, event)) {
                Event shown = new HeldValuesInEchoes(this).asShown(moved().asShown(row, event));
                visitor.accept(state, shown);
                state = shown.appliedTo(state, row.rel);
            } else if (hasHadItsTurn(event)
                    && OldScales.inPlaceOf(plan, row, state, event, this::shows) instanceof Event clearing) {
                visitor.accept(state, clearing);
                state = clearing.appliedTo(state, row.rel);
            }
        }
        return state;
    }

    @Override
    public State state(Rel rel, List<Value> key) {
        return rows.mayHave(rel, key) ? state(rows.get(rel, key)) : State.EMPTY;
    }

    @Override
    public List<List<Value>> find(Access access, List<Value> values) {
        return rows.keys(access, values, this::state);
    }

    @Override
    public boolean mayBeBound(Value value) {
        return rows.mayBeBound(value);
    }

    @Override
    public World before(Tau txn) {
        throw new UnsupportedOperationException("readers see only the present");
    }

    public Tables tables() {
        return new Tables(plan, this);
    }

    /** The visible row, or null. Of the items that merge into one row, the first shows it. */
    public Value @Nullable [] view(Row row) {
        if (!row.isShownKnown) {
            Image image =
                    row.rel.isBindings() || state(row).live(row.rel) == null ? null : tables().row(row.rel, row.key);
            row.shown = image == null || !image.parts().getFirst().key().equals(row.key) ? null : image;
            row.isShownKnown = true;
        }
        return row.shown == null ? null : row.shown.values();
    }

    /** After something that the row's view depends on was hidden or uncovered. */
    public void forget(Row row) {
        row.isShownKnown = false;
        row.shownState = null;
    }

    /** One index for each column of this peer that can hold a placeholder. */
    public static List<Access> placeholderIndexes(Plan plan) {
        return plan.rels.stream()
                .flatMap(rel -> IntStream.range(0, rel.width)
                        .filter(column -> rel.mayBeUnknown[column])
                        .mapToObj(column -> rel.access(List.of(column))))
                .toList();
    }
}
