package org.crosswalk.core.admission.holds;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.replay.Tally;
import org.crosswalk.core.store.Batch;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The rows that may change in the next step, while writers are uncovered and held by way of trial. It tells the standing holds what is touched. */
final class Trial {

    private final Plan plan;
    private final Batch batch;
    private final Rows rows;
    private final Visibility visibility;
    private final Constraints constraints;
    private final RelatedRows related;

    private final StandingHolds standing;

    StepObserver observer = StepObserver.NONE;

    private Map<Key, TrialRow> items = new LinkedHashMap<>();
    private Set<TrialRow> stale = new LinkedHashSet<>();
    private Map<Tau, List<Part>> partsOf = new HashMap<>();
    /** The values all of whose rows are stale already. */
    private final Set<Value> rebound = new LinkedHashSet<>();

    private Disturbance disturbance;
    private long weight;

    /** Without one, all its rows stay in the heap. */
    private @Nullable TrialRoom room;

    /** Once it weighs so much, the items that only mention a placeholder are left out, and listed. */
    private long mostWeight = Long.MAX_VALUE;

    private Collection<Key> leftOut = new ArrayList<>(0);

    Trial(
            Plan plan,
            Batch batch,
            Rows rows,
            Visibility visibility,
            Constraints constraints,
            RelatedRows related,
            StandingHolds standing) {
        this.plan = plan;
        this.batch = batch;
        this.rows = rows;
        this.visibility = visibility;
        this.constraints = constraints;
        this.related = related;

        this.standing = standing;
        disturbance = new Disturbance(visibility, constraints, standing, this::makeRoom);
    }

    Collection<TrialRow> rows() {
        return items.values();
    }

    Disturbance disturbance() {
        return disturbance;
    }

    /** Of its rows. */
    long weight() {
        return weight;
    }

    @Nullable
    TrialRow find(Key id) {
        return items.get(id);
    }

    boolean hasChanged(Part part) {
        return part.items()
                .anyMatch(id -> items.get(id) instanceof TrialRow item && (item.isChanged() || item.movesOthers));
    }

    /** Visits an item if readers have had a row of it, and get that with other values. */
    void ifReplaced(Key id, Consumer<TrialRow> visitor) {
        if (items.get(id) instanceof TrialRow item
                && item.before != null
                && item.now() != null
                && !item.isLetGo()
                && item.isChanged()) {
            visitor.accept(item);
        }
    }

    /** Until it ends, the rows that are read from now on leave the heap again whenever they have so many bytes. */
    void keepWithin(long bytes) {
        if (room == null) {
            room = new TrialRoom(plan, rows, constraints, bytes);
        }
    }

    /** After this, a row that has been read in the trial may be a mere copy: it must be neither changed nor taken in. */
    void makeRoom() {
        if (room != null) {
            room.emptyIfFull();
        }
    }

    /** The next of any number of rows. It {@linkplain #makeRoom makes room} first. */
    Row read(Key id) {
        makeRoom();
        return rows.get(id);
    }

    void forEachRow(Consumer<Row> visitor) {
        for (TrialRow item : items.values()) {
            makeRoom();
            visitor.accept(item.row());
        }
    }

    /** What an item shows now, with its values. */
    @Nullable
    ShownRow shownAt(RowAddress address, TrialRow item) {
        makeRoom();
        return item.isLetGo() ? address.find(visibility) : item.shownNow;
    }

    /** Takes a row in as it shows now. */
    TrialRow take(Row row) {
        TrialRow item = items.get(row.id);
        if (item == null) {
            item = new TrialRow(row, visibility.view(row));
            item.shownBefore = ShownRow.of(row.shown);
            item.shownNow = item.shownBefore;
            items.put(row.id, item);
            weight += row.weight();
            if (room != null) {
                room.add(item);
            }
        }
        return item;
    }

    TrialRow lookAgain(Row row) {
        TrialRow item = take(row);
        stale.add(item);
        return item;
    }

    /** All parts of a writer's transaction. */
    List<Part> parts(Tau writer) {
        return partsOf.computeIfAbsent(writer.txn(), txn -> Part.allOf(batch, txn));
    }

    /** Those of a claim's differences that show and have been tried, in their order. */
    List<Tally.Entry> triedMatches(long tally) {
        return disturbance.countersOf(tally).stream()
                .flatMap(txn -> parts(txn).stream())
                .filter(part -> !visibility.isPending(part.serial()))
                .flatMap(part -> part.counts().stream()
                        .filter(count -> count.tally() == tally
                                && !visibility.isHeld(visibility.writer(part.txn(), count.feed()))))
                .map(count -> new Tally.Entry(count.tau(), count.member(), count.more(), count.more(), 0))
                .sorted(Comparator.comparing(Tally.Entry::tau).thenComparing(Tally.Entry::member))
                .toList();
    }

    /** A cleared table would keep the size of the largest trial. */
    void end() {
        items = new LinkedHashMap<>();
        weight = 0;
        room = null;
        stale = new LinkedHashSet<>();
        disturbance = new Disturbance(visibility, constraints, standing, this::makeRoom);
        partsOf = new HashMap<>();
        rebound.clear();
        related.forget();
        standing.takeDisturbed();
        observer.ended();
    }

    /** Takes rows in, and lists the related ones that it has no room for. The caller must look at those in other trials. */
    void takeWithin(long most, Collection<Key> rest, Runnable taking) {
        mostWeight = most;
        leftOut = rest;
        try {
            taking.run();
        } finally {
            mostWeight = Long.MAX_VALUE;
        }
    }

    void uncover(List<PendingWrite> writes) {
        var _ = uncoverWithin(writes, Long.MAX_VALUE);
    }

    /** If they may change more rows than it has room for, it ends instead, and says so. */
    boolean uncoverWithin(List<PendingWrite> writes, long most) {
        return takeMore(takeIn(writes, most), most, false) && reveal(writes);
    }

    /** Takes in what these write. Returns the items that only mention a placeholder, as far as it would then weigh more. */
    List<Key> takeIn(List<PendingWrite> writes, long most) {
        List<Key> rest = new ArrayList<>(0);
        writes.forEach(write -> takeWithin(most, rest, () -> write.parts(batch).forEach(this::beforeUncovering)));
        return rest;
    }

    /** The values whose rows it has taken in or left out, since it last looked. */
    Set<Value> rebound() {
        return rebound;
    }

    /**
     * If it has no room for them, it ends instead, and says so.
     *
     * @param withMerged also all that any of its rows may merge with
     */
    boolean takeMore(Collection<Key> ids, long most, boolean withMerged) {
        for (Key id : ids) {
            if (weight >= most && !items.containsKey(id)) {
                end();
                return false;
            }
            lookAgain(read(id));
        }
        for (TrialRow item : withMerged ? List.copyOf(items.values()) : List.<TrialRow>of()) {
            if (!item.hasRelated) {
                related.forEachMerged(read(item.id()), this::lookAgain);
            }
        }
        return true;
    }

    /** After all that these may change has been taken in. Returns true. */
    boolean reveal(List<PendingWrite> writes) {
        Set<Tau> waves = new HashSet<>();
        writes.forEach(write -> waves.add(write.wave()));
        announce(serial -> waves.contains(visibility.pendingWave(serial)));
        writes.forEach(write -> write.uncover(visibility, batch));
        related.forget();
        return true;
    }

    void markStale(TrialRow item) {
        stale.add(item);
    }

    void announce(LongPredicate isUncovered) {
        forEachRow(row -> observer.beforeUncovering(row, isUncovered, related));
    }

    void beforeUncovering(Part part) {
        touch(part, false);
        standing.disturb(part.txn());
        standing.disturb(Visibility.echoOf(part.txn()));
    }

    void setHeld(Collection<Tau> writers, boolean isHeld) {
        for (Tau writer : writers) {
            parts(writer).forEach(part -> touch(part, isHeld));
            for (Key id : rows.needing(writer)) {
                Row row = lookAgain(read(id)).row();
                if (rows.reach(row, writer) || row.isUnpacked) {
                    rows.changed(row);
                }
            }
            visibility.moved().index(writer, parts(writer), this::read);
            observer.beforeHolding(
                    writer.txn(),
                    isHeld,
                    parts(writer).stream().flatMap(Part::items).map(this::read),
                    related);
        }
        writers.forEach(writer -> visibility.setHeld(writer, isHeld, parts(writer)));
    }

    /** Lifts a hold for one test. It stands again also if an own transaction is broken off meanwhile. */
    boolean without(Tau held, BooleanSupplier test) {
        setHeld(List.of(held), false);
        try {
            boolean result = test.getAsBoolean();
            setHeld(List.of(held), true);
            return result;
        } finally {
            visibility.setHeld(held, true, parts(held));
        }
    }

    /** Before a part is hidden or uncovered. Its archived events come back, since the readers' checkpoint depends on them. */
    private void touch(Part part, boolean isToBeHidden) {
        for (Key id : part.rows()) {
            TrialRow item = takeWithRelated(read(id));
            item.isWritten = true;
            Row row = item.row();
            standing.disturbReaders(Footprint.slot(id));
            standing.disturbReaders(Footprint.matchesSlot(id));
            if (rows.reach(row, part.txn()) || row.isUnpacked) {
                rows.changed(row);
            }
        }
        for (Part.Count count : part.counts()) {
            Row row = read(count.row());
            if (count.more() < 0
                    && !take(row).mayLoseLastMatch
                    && visibility.hasHolds()
                    && visibility.pendingWave(part.serial()) instanceof Tau wave
                    && visibility.matches().mayTip(count, false)) {
                take(row).mayLoseLastMatch = true;
                observer.beforeLastMatchEnds(row, wave, related);
            }
            TrialRow counted = isOneMatchOfMany(part, count, row) ? lookAgain(row) : takeWithRelated(row);
            if (visibility.hasHolds()
                    && !row.rel.copies.isEmpty()
                    && visibility.matches().mayTip(count, isToBeHidden)) {
                visibility.copies().of(row).forEach(copy -> takeWithRelated(read(copy.id)));
            }
            row = counted.row();
            if (((row.shownBase != row.base || isToBeHidden) && rows.reach(row, part.txn())) || row.isUnpacked) {
                rows.changed(row);
            }
            if (!standing.isEmpty()) {
                disturbance.noteMatches(
                        part,
                        count,
                        related.spellings(row).stream()
                                .filter(spelling -> items.containsKey(spelling.id))
                                .map(this::take)
                                .toList(),
                        isToBeHidden);
            }
        }
    }

    /** It changes nothing in a row that stands for an id, so all that mention the id stay as they are. */
    private boolean isOneMatchOfMany(Part part, Part.Count count, Row row) {
        return (row.rel.isBindings() || plan.owners.contains(row.rel))
                && visibility.isPending(part.serial())
                && !visibility.isHeld(Visibility.echoOf(part.txn()))
                && row.shownBase == row.base
                && row.events.stream()
                        .noneMatch(event -> visibility.isPending(event.born) || visibility.isPending(event.died))
                && !visibility.matches().mayTip(count, false);
    }

    /** It may {@linkplain #makeRoom make room}. */
    TrialRow takeWithRelated(Row row) {
        TrialRow item = take(row);
        if (!item.hasRelated) {
            stale.add(item);
            item.hasRelated = true;
            item.movesOthers |= row.rel.isBindings();
            Consumer<Row> taker = other -> {
                lookAgain(other);
                item.movesOthers |= !other.id.equals(row.id) && !other.events.isEmpty();
            };
            for (Key id : related.mentioning(row, rebound)) {
                if (weight < mostWeight || items.containsKey(id)) {
                    taker.accept(read(id));
                } else {
                    leftOut.add(id);
                    item.movesOthers |= !id.equals(row.id);
                }
            }
            related.forEachMerged(item.row(), taker);
        }
        return item;
    }

    /** Looks at the stale rows again, and returns them. */
    List<TrialRow> refresh() {
        List<TrialRow> looked = List.copyOf(stale);
        stale = new LinkedHashSet<>();
        rebound.clear();
        for (TrialRow item : looked) {
            item.hasRelated = false;
            if (!item.isLetGo() || rows.isInHand(item.id())) {
                visibility.forget(item.row());
            }
        }
        for (TrialRow item : looked) {
            makeRoom();
            Row row = item.row();
            item.seeRow(visibility.view(row) == null ? null : row.shown);
            item.follower = visibility.hasHolds() ? HeldWith.first(row, rows, visibility, plan.self) : Tau.NONE;
            index(row);
            visibility.copies().index(row);
            noteHeldValues(row);
            if (!standing.isEmpty() && !item.isOnlyGathered()) {
                disturbance.disturbFor(item, item.previous());
            }
        }
        return looked;
    }

    /** Format 12 did not list a counted claim under the transactions whose values it repeats. */
    private void noteHeldValues(Row row) {
        for (int i = 0; visibility.hasHolds() && i < row.events.size(); i++) {
            Event event = row.events.get(i);
            if (event.counted && event.body.needs(event.txn).any(visibility::isHeld)) {
                rows.noteNeeds(row, event.body.needs(event.txn));
            }
        }
    }

    /** Readers may see a mixture of values that no mapping ever saw, and that the indexes therefore lack. */
    private void index(Row row) {
        boolean mayBeMerged = rows.hasMoves(row.rel) || !rows.isEmpty(plan.byBoundValue);
        for (int i = 0; i < row.key.size(); i++) {
            mayBeMerged |= Unknown.NAMED.is(row.key.get(i));
        }
        Image image = visibility.view(row) == null || !mayBeMerged
                ? null
                : visibility.tables().row(row.rel, row.key);
        if (visibility.state(row) == row.state()
                && (image == null || image.parts().size() == 1)) {
            return;
        }
        for (Access access : row.rel.accesses) {
            if (access.number() >= 0 && access.entryOf(row.key) == null) {
                Set<List<Value>> entries = new HashSet<>(access.entries(row.key, visibility.state(row)));
                if (image != null && access.columns().length > 0) {
                    entries.add(Arrays.stream(access.columns())
                            .mapToObj(column -> image.winner(column).value())
                            .toList());
                }
                access.entries(row.key, row.state()).forEach(entries::remove);
                entries.forEach(values -> rows.index(row, access, values));
            }
        }
    }
}
