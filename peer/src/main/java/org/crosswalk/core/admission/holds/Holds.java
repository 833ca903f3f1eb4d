package org.crosswalk.core.admission.holds;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Steps;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.admission.holds.Constraints.Columns;
import org.crosswalk.core.admission.holds.Constraints.Flaw;
import org.crosswalk.core.admission.holds.Constraints.Reference;
import org.crosswalk.core.admission.holds.Constraints.Rules;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Life;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.core.storage.Meta;
import org.crosswalk.core.storage.Space;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.protocol.Step;
import org.crosswalk.store.Batch;
import org.crosswalk.store.Decoder;
import org.crosswalk.value.Tau;
import org.crosswalk.value.Value;

/**
 * Holds: start with nothing held, and while there are faults hold the latest remote writer of each of the first kind (a row by itself, then
 * UNIQUE, then foreign keys). That is worked out only around what has changed. A standing hold is tried again when its footprint is touched.
 */
public final class Holds {
    /** A row in the current trial. The rows as they were {@code before} have no fault. */
    private static final class Touch {
        Row row;
        Value[] before;
        Value[] now;
        /** Before it was last looked at. */
        Value[] previous;

        List<Value[]> others = List.of();
        Tau follower = Tau.NONE;
        boolean hasKin;
        boolean movesOthers;
        boolean isUntested;

        /** Values that are known to have had no fault. */
        Value[] sound() {
            return isUntested ? null : before;
        }
    }

    /** The culprit was chosen by the events of {@code weighed}. */
    private record Fault(String reason, String message, Row row, Tau culprit, List<Row> weighed) {}

    private record Held(Hold hold, Set<Long> reads, Set<Long> writes) {}

    // The kinds of fault, in the order in which they are mended.
    private static final int FOLLOWS = 0;
    private static final int ALONE = 1;
    private static final int CLASHES = 2;
    private static final int REFERS = 3;

    private final Constraints constraints;
    private final Plan plan;
    private final Batch batch;
    private final Meta meta;
    private final Rows rows;
    private final Visibility visibility;
    private final Steps steps;
    private final RelatedRows kin;
    private final Blame blame;
    /** The origins whose transactions show only in their order. */
    private final BitSet strict = new BitSet();

    private final TreeMap<Tau, Held> standing = new TreeMap<>();
    private final Map<Long, Set<Tau>> readers = new HashMap<>();
    private final Map<Long, Set<Tau>> writers = new HashMap<>();

    /** Transactions that undid each other in what would have been an empty step. The next step names them. */
    private final Set<Tau> cancelled = new HashSet<>();

    private final List<Touch> touches = new ArrayList<>();
    private final Map<Tau, List<Part>> partsOf = new HashMap<>();
    private final LinkedHashSet<Tau> disturbed = new LinkedHashSet<>();
    /** The values all of whose rows are in the trial. */
    private final Set<Value> rebound = new HashSet<>();

    private final Set<Touch> stale = new LinkedHashSet<>();
    private final Map<Tau, List<Fault>> lifted = new HashMap<>();
    private final Set<Tau> released = new HashSet<>();

    private boolean isOwnTrial;

    public Holds(Plan plan, Batch batch, Meta meta, Rows rows, Visibility visibility, Steps steps) {
        this.plan = plan;
        this.batch = batch;
        this.meta = meta;
        this.rows = rows;
        this.visibility = visibility;
        this.steps = steps;
        constraints = new Constraints(plan, rows, visibility);
        kin = new RelatedRows(plan, rows, visibility);
        blame = new Blame(plan, batch, rows, visibility, kin);
        plan.network.peer(plan.peers.get(plan.self)).trust().strictOrder().stream()
                .mapToInt(plan::peer)
                .filter(peer -> peer >= 0)
                .forEach(strict::set);
    }

    /** Only which transactions are held is stored. Trying them again gives their reasons and footprints. */
    public void load() {
        batch.forEach(
                Space.HOLD.key(), (key, _) -> released.add(Decoder.ofKey(key).tau()));
        released.forEach(txn -> flip(txn, true));
        setHeld(released, false);
        finish(List.of());
    }

    public Constraints constraints() {
        return constraints;
    }

    public int count() {
        return standing.size();
    }

    public void list(Tau after, int limit, SortedMap<Tau, Hold> into) {
        standing.tailMap(after, false).entrySet().stream()
                .limit(limit)
                .forEach(entry -> into.put(entry.getKey().txn(), entry.getValue().hold));
    }

    /** Shows these arrivals in one step, less what must be held. */
    public void show(List<PendingWrite> slips) {
        uncover(slips);
        finish(slips);
    }

    /** Refuses an own transaction if it breaks a rule under the present holds. Otherwise {@link #showOwn} must follow. */
    public Outcome.Refused tryOwn(PendingWrite slip) {
        uncover(List.of(slip));
        refresh();
        isOwnTrial = true;
        List<Fault> faults = faults(touches, Touch::sound, ALONE, false);
        isOwnTrial = false;
        if (!faults.isEmpty()) {
            clear();
            return new Outcome.Refused(faults.getFirst().reason, faults.getFirst().message);
        }
        return null;
    }

    public void showOwn(PendingWrite slip) {
        finish(List.of(slip));
    }

    /** At the end of a recovery, in which rows were uncovered without a trial. */
    public void showAndCheckAll(List<PendingWrite> slips) {
        uncover(slips);
        refresh();
        clear();
        rows.flush();
        rows.forgetViews();
        List<Key> faulty = new ArrayList<>();
        meta.placeholders = 0;
        for (Rel rel : plan.rels) {
            List<Row> page;
            for (Key after = null;
                    rel.hasRows && !(page = rows.page(rel, after, 256)).isEmpty();
                    after = page.getLast().id) {
                page.forEach(row -> lookAgain(row).isUntested = true);
                refresh();
                page.forEach(row -> meta.placeholders += placeholders(visibility.view(row)));
                for (int kind = ALONE; kind <= REFERS; kind++) {
                    faultsOfKind(touches, Touch::sound, kind, false).forEach(fault -> faulty.add(fault.row.id));
                }
                clear();
                rows.trim();
            }
        }
        faulty.forEach(id -> lookAgain(rows.get(id)).isUntested = true);
        finish(List.of());
    }

    private void uncover(List<PendingWrite> slips) {
        for (PendingWrite slip : slips) {
            for (Part part : slip.parts(batch)) {
                touch(part, false);
                if (!standing.isEmpty()) {
                    disturbed.addAll(standing.subMap(part.txn(), part.txn().inRound(Tau.ROUNDS))
                            .keySet());
                    disturbOrder(part.txn());
                }
            }
        }
        for (PendingWrite slip : slips) {
            slip.uncover(visibility, batch);
            for (Part part : standing.isEmpty() ? List.<Part>of() : slip.parts(batch)) {
                if (!visibility.isHeld(part.txn())) {
                    hideHeldCounts(part, 1);
                }
            }
        }
    }

    private void touch(Part part, boolean isToBeHidden) {
        for (Key id : part.rows()) {
            Row row = rows.get(id);
            stir(row);
            disturb(readers, id.hash());
            disturb(readers, counting(id));
            if (rows.reach(row, part.txn()) | row.isUnpacked) {
                rows.changed(row);
            }
        }
        for (Part.Count count : part.counts()) {
            Row row = rows.get(count.row());
            stir(row);
            if (row.shownBase != row.base || isToBeHidden
                    ? rows.reach(row, part.txn()) | row.isUnpacked
                    : row.isUnpacked) {
                rows.changed(row);
            }
            disturb(readers, count.row().hash());
            if (!readers.isEmpty()
                    && readers.containsKey(counting(count.row()))
                    && visibility.mayTip(count, isToBeHidden)) {
                disturb(readers, counting(count.row()));
            }
        }
    }

    /** The slot of the holds that have matches in a gathered row. */
    private static long counting(Key row) {
        return ~row.hash();
    }

    private void weigh(Row row) {
        disturb(writers, row.id.hash());
        disturb(readers, counting(row.id));
    }

    /** Before an item's events are hidden or uncovered: takes it into the trial, with all rows that can change with it. */
    private void stir(Row row) {
        Touch touch = touch(row);
        if (!touch.hasKin) {
            lookAgain(row).hasKin = true;
            kin.forEach(row, rebound, other -> {
                lookAgain(other);
                touch.movesOthers |= other != row && !other.events.isEmpty();
            });
            touch.movesOthers |= row.rel.isBindings;
        }
    }

    private Touch lookAgain(Row row) {
        stale.add(touch(row));
        return touch(row);
    }

    private Touch touch(Row row) {
        if (row.touch == null) {
            Touch touch = new Touch();
            touch.row = row;
            touch.before = touch.now = visibility.view(row);
            touches.add(touch);
            row.touch = touch;
        }
        return (Touch) row.touch;
    }

    private List<Part> parts(Tau txn) {
        return partsOf.computeIfAbsent(txn.txn(), stamp -> Part.allOf(batch, stamp));
    }

    private void setHeld(Collection<Tau> transactions, boolean isHeld) {
        transactions.forEach(txn -> parts(txn).forEach(part -> touch(part, isHeld)));
        transactions.forEach(txn -> rows.needing(txn).forEach(row -> rows.reach(lookAgain(row).row, txn)));
        transactions.forEach(txn -> flip(txn, isHeld));
    }

    private void flip(Tau txn, boolean isHeld) {
        List<Part> shown = parts(txn).stream()
                .filter(part -> !visibility.isPending(part.serial()))
                .toList();
        shown.forEach(part -> hideHeldCounts(part, -1));
        if (isHeld) {
            visibility.held.add(txn);
        } else {
            visibility.held.remove(txn);
        }
        shown.forEach(part -> hideHeldCounts(part, 1));
    }

    private void hideHeldCounts(Part part, int sign) {
        for (Part.Count count : part.counts()) {
            if (visibility.isHeld(visibility.writer(part.txn(), count.feed()))) {
                visibility.hide(count, sign);
            }
        }
    }

    private void finish(List<PendingWrite> slips) {
        Map<Tau, List<Fault>> trying = new HashMap<>();
        while (true) {
            refresh();
            if (!disturbed.isEmpty()) {
                List<Tau> all = new ArrayList<>(trying.keySet());
                while (!disturbed.isEmpty()) {
                    all.add(disturbed.removeFirst());
                    dissolve(all.getLast());
                }
                trying.clear();
                lifted.clear();
                setHeld(all, false);
                continue;
            }
            List<Fault> faults = strict.isEmpty() ? List.of() : overtakers(trying.keySet());
            faults = faults.isEmpty() ? faults(touches, Touch::sound, FOLLOWS, true) : faults;
            if (faults.isEmpty() && liftWhatCanBe(trying)) {
                break;
            }
            for (Fault fault : faults) {
                weigh(fault.row);
                disturbOrder(fault.culprit);
                fault.weighed.forEach(this::weigh);
            }
            faults.sort(Comparator.comparing(Fault::reason).thenComparing(Fault::message));
            List<Tau> culprits = new ArrayList<>();
            for (Fault fault : faults) {
                if (fault.culprit.isNone()) {
                    throw new IllegalStateException("nobody to hold for: " + fault.message);
                } else if (trying.putIfAbsent(fault.culprit, new ArrayList<>()) == null) {
                    culprits.add(fault.culprit);
                }
                trying.get(fault.culprit).add(fault);
            }
            setHeld(culprits, true);
        }
        for (Map.Entry<Tau, List<Fault>> entry : trying.entrySet()) {
            if (!entry.getKey().equals(entry.getKey().txn())
                    && visibility.held.contains(entry.getKey().txn())) {
                visibility.held.remove(entry.getKey());
            } else {
                stand(entry.getKey(), entry.getValue());
            }
        }
        publish(slips);
        clear();
    }

    /** A later hold may have made an earlier one needless. Returns false if that has disturbed a standing one. */
    private boolean liftWhatCanBe(Map<Tau, List<Fault>> trying) {
        for (Tau writer : trying.size() < 2 ? Set.<Tau>of() : new TreeSet<>(trying.keySet())) {
            if (strict.get(writer.origin())
                    && trying.keySet().stream()
                            .anyMatch(other -> other.isBefore(writer) && other.origin() == writer.origin())) {
                continue;
            }
            setHeld(List.of(writer), false);
            List<Touch> changed = refresh();
            List<Fault> faults = faults(changed, touch -> touch.previous, FOLLOWS, false);
            if (faults.isEmpty()) {
                // Whoever disturbs one of the holds that were found with it must try it again.
                lifted.put(writer, trying.remove(writer));
                continue;
            } else if (faults.getFirst().culprit.equals(writer)) {
                trying.get(writer).addFirst(faults.getFirst());
            }
            setHeld(List.of(writer), true);
            refresh();
        }
        return disturbed.isEmpty();
    }

    private void clear() {
        lifted.clear();
        stale.clear();
        for (int i = 0; i < touches.size(); i++) {
            touches.get(i).row.touch = null;
        }
        touches.clear();
        if (!partsOf.isEmpty() || !disturbed.isEmpty()) {
            partsOf.clear();
            disturbed.clear();
            released.clear();
        }
    }

    /** Looks at the stale rows again, and notes the standing holds whose footprints they touch. */
    private List<Touch> refresh() {
        List<Touch> looked = List.copyOf(stale);
        stale.clear();
        rebound.clear();
        for (Touch touch : looked) {
            touch.row.isShownKnown = touch.hasKin = false;
            touch.row.shownState = null;
        }
        for (Touch touch : looked) {
            Row row = touch.row;
            Value[] was = touch.previous = touch.now;
            Value[] now = visibility.view(row);
            touch.follower = visibility.held.isEmpty() ? Tau.NONE : blame.follower(row);
            list(row);
            disturb(writers, row.id.hash());
            disturbForGhosts(row);
            if (Arrays.equals(was, now)) {
                continue;
            }
            touch.now = now;
            if (was != touch.before) {
                touch.others = new ArrayList<>(touch.others);
                touch.others.add(was);
            }
            for (Columns columns : constraints.of(row.rel).all()) {
                if (columns.differ(was, now)) {
                    moved(row, columns, was, now);
                }
            }
            for (int p = 0; p < constraints.of(row.rel).parents().size() && !standing.isEmpty(); p++) {
                Reference reference = constraints.of(row.rel).parents().get(p);
                Value[] parent =
                        reference.child().differ(was, now) ? reference.child().of(now) : null;
                if (parent != null) {
                    disturb(writers, reference.parent().slot(parent));
                }
            }
        }
        return looked;
    }

    /** A parent that has come and gone in one step may be the one to be kept for a child. */
    private void disturbForGhosts(Row row) {
        for (Life life : standing.isEmpty() || constraints.of(row.rel).uniques().isEmpty()
                ? List.<Life>of()
                : visibility.state(row).lives(row.rel)) {
            if (!life.isLive()) {
                Value[] values = visibility
                        .tables()
                        .ghost(row.rel, new Image.Piece(row.key, life))
                        .values();
                constraints.of(row.rel).uniques().forEach(unique -> moved(row, unique, values, null));
            }
        }
    }

    private void moved(Row row, Columns columns, Value[] was, Value[] now) {
        for (int side = 0; side < 2 && !standing.isEmpty(); side++) {
            Value[] values = columns.of(side == 0 ? was : now);
            if (values != null) {
                disturb(readers, columns.slot(values));
            }
        }
    }

    /** Readers may see a mixture of values that no mapping ever saw, and that the indexes therefore lack. */
    private void list(Row row) {
        boolean mayBeMerged = rows.hasMoves(row.rel)
                || !rows.isEmpty(plan.byBoundValue)
                || row.key.stream().anyMatch(Unknown.NAMED::is);
        Image image =
                row.shown == null || !mayBeMerged ? null : visibility.tables().row(row.rel, row.key);
        if (visibility.state(row) == row.state()
                && (image == null || image.parts().size() == 1)) {
            return;
        }
        for (Rel.Access access : row.rel.accesses) {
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

    /** Under {@code strict_order}, the holds of one origin stand and fall together. */
    private void disturbOrder(Tau txn) {
        if (strict.get(txn.origin())) {
            standing.keySet().stream()
                    .filter(other -> other.origin() == txn.origin())
                    .forEach(disturbed::add);
        }
    }

    /** The transactions that show although an earlier one of their strict origin is held. */
    private List<Fault> overtakers(Set<Tau> trying) {
        List<Fault> faults = new ArrayList<>();
        for (int origin : strict.stream().toArray()) {
            Tau first = trying.stream()
                    .filter(txn -> txn.origin() == origin)
                    .min(Tau::compareTo)
                    .orElse(Tau.NONE);
            for (Tau txn : first.isNone() ? Set.<Tau>of() : Part.laterOfOrigin(batch, first)) {
                (visibility.isHeld(txn) ? Stream.<Row>of() : itemsWrittenBy(txn))
                        .min(Comparator.comparing(row -> row.id.bytes(), Arrays::compare))
                        .ifPresent(row -> faults.add(new Fault(
                                "row_held", "an earlier transaction of its origin is held", row, txn, List.of())));
            }
        }
        return faults;
    }

    /** What it has brought and taken back again depends on arrival, and does not count. */
    private Stream<Row> itemsWrittenBy(Tau txn) {
        List<Part> shown = parts(txn).stream()
                .filter(part -> !visibility.isPending(part.serial()))
                .toList();
        List<Part.Count> counts =
                shown.stream().flatMap(part -> part.counts().stream()).toList();
        Map<Long, Integer> net =
                counts.stream().collect(Collectors.toMap(Part.Count::tally, Part.Count::more, Integer::sum));
        Stream<Row> withEvents = shown.stream()
                .flatMap(part -> part.rows().stream())
                .map(rows::get)
                .filter(row -> {
                    rows.reach(row, txn);
                    return row.events.stream()
                            .anyMatch(event -> event.txn.equals(txn) && !event.counted && visibility.shows(event));
                });
        return Stream.concat(
                withEvents,
                counts.stream().filter(count -> net.get(count.tally()) != 0).map(count -> rows.get(count.row())));
    }

    private void disturb(Map<Long, Set<Tau>> watchers, long slot) {
        Set<Tau> holds = watchers.isEmpty() ? null : watchers.get(slot);
        if (holds != null) {
            disturbed.addAll(holds);
        }
    }

    private void dissolve(Tau txn) {
        Held held = standing.remove(txn);
        released.add(txn);
        disturbOrder(txn);
        held.reads.forEach(
                slot -> readers.computeIfPresent(slot, (_, all) -> all.remove(txn) && all.isEmpty() ? null : all));
        held.writes.forEach(
                slot -> writers.computeIfPresent(slot, (_, all) -> all.remove(txn) && all.isEmpty() ? null : all));
        // It may have been held for a fault that another hold has since hidden.
        held.reads.forEach(slot -> disturb(writers, slot));
    }

    /** A gathered parent counts as written only if the trial has changed it, or all holds of one course would be one. */
    private void stand(Tau txn, List<Fault> faults) {
        Fault fault = faults.getFirst();
        Hold hold = new Hold(
                plan.name(txn),
                fault.reason,
                fault.message,
                fault.row.rel.table,
                fault.row.key.stream().map(visibility.tables().binding::resolve).toList(),
                txn.sortable());
        Held held = new Held(hold, new HashSet<>(), new HashSet<>());
        treadAll(txn, faults, held);
        lifted.forEach((other, itsFaults) -> {
            Held needless = new Held(hold, new HashSet<>(), new HashSet<>());
            treadAll(other, itsFaults, needless);
            if (!Collections.disjoint(held.writes, needless.reads)
                    || !Collections.disjoint(held.writes, needless.writes)) {
                held.reads.addAll(needless.reads);
                held.writes.addAll(needless.writes);
            }
        });
        standing.put(txn, new Held(hold, Set.copyOf(held.reads), Set.copyOf(held.writes)));
        held.reads.forEach(
                slot -> readers.computeIfAbsent(slot, _ -> new HashSet<>(2)).add(txn));
        held.writes.forEach(
                slot -> writers.computeIfAbsent(slot, _ -> new HashSet<>(2)).add(txn));
        if (!released.remove(txn)) {
            batch.put(Space.HOLD.key().tau(txn), Batch.NOTHING);
        }
    }

    private void treadAll(Tau txn, List<Fault> faults, Held held) {
        for (Fault each : faults) {
            tread(touch(each.row), held);
            each.weighed.forEach(row -> held.reads.add(row.id.hash()));
        }
        for (Part part : parts(txn)) {
            part.rows().forEach(id -> treadWithKin(rows.get(id), held));
            part.counts().forEach(count -> held.reads.add(counting(count.row())));
            part.counts().stream()
                    .map(count -> touch(rows.get(count.row())))
                    .filter(touch -> touch.row.rel.isBindings
                            || kin.spellings(touch.row).stream()
                                    .map(this::touch)
                                    .anyMatch(one -> one.now != one.before || !one.others.isEmpty()))
                    .forEach(touch -> treadWithKin(touch.row, held));
        }
        rows.needing(txn).forEach(row -> held.writes.add(row.id.hash()));
    }

    private void treadWithKin(Row row, Held held) {
        tread(touch(row), held);
        kin.forEach(row, new HashSet<>(), other -> tread(touch(other), held));
    }

    private void tread(Touch touch, Held held) {
        held.writes.add(touch.row.id.hash());
        Rules rules = constraints.of(touch.row.rel);
        List<Value[]> states = new ArrayList<>(touch.others);
        Collections.addAll(states, touch.before, touch.now);
        for (Value[] state : states) {
            rules.parents()
                    .forEach(reference -> note(
                            held.reads, reference.parent(), reference.child().of(state)));
            rules.uniques().forEach(unique -> note(held.reads, unique, unique.of(state)));
            for (Columns columns : rules.all()) {
                if (states.stream().anyMatch(other -> columns.differ(state, other))) {
                    note(held.writes, columns, columns.of(state));
                    rules.children().stream()
                            .filter(reference -> reference.parent().id() == columns.id())
                            .forEach(reference -> note(held.reads, reference.child(), columns.of(state)));
                }
            }
        }
    }

    private static void note(Set<Long> slots, Columns columns, Value[] values) {
        if (values != null) {
            slots.add(columns.slot(values));
        }
    }

    /** Those of the first kind that there are, among the rows that differ from their {@code sound} values. */
    private List<Fault> faults(List<Touch> among, Function<Touch, Value[]> sound, int firstKind, boolean blames) {
        List<Fault> faults = List.of();
        for (int kind = firstKind; kind <= REFERS && faults.isEmpty(); kind++) {
            faults = faultsOfKind(among, sound, kind, blames);
        }
        return faults;
    }

    private List<Fault> faultsOfKind(List<Touch> among, Function<Touch, Value[]> sound, int kind, boolean blames) {
        List<Fault> faults = new ArrayList<>();
        for (int i = 0; i < among.size(); i++) {
            Touch touch = among.get(i);
            Row row = touch.row;
            Value[] before = sound.apply(touch);
            if (kind == FOLLOWS && touch.follower.isSome()) {
                faults.add(new Fault(
                        "row_held", "it cannot do without a transaction that is held", row, touch.follower, List.of()));
            } else if (kind == CLASHES && touch.now != null && plan.owners.contains(row.rel)) {
                takenId(row, touch.now[row.rel.key[0]], blames, faults);
            }
            if (kind == FOLLOWS || touch.now == before && !touch.isUntested) {
                continue;
            }
            if (kind == ALONE) {
                Flaw flaw = touch.now == null ? null : Constraints.flaw(row.rel.table, touch.now);
                if (flaw != null) {
                    faults.add(new Fault(
                            flaw.reason(),
                            flaw.message(),
                            row,
                            blames ? blame.writer(row, flaw.columns()) : Tau.NONE,
                            blame.items(row, flaw.columns())));
                }
            } else if (kind == CLASHES) {
                clashes(row, before, touch.now, blames, faults);
            } else {
                orphans(touch, before, blames, faults);
            }
        }
        return faults;
    }

    private void clashes(Row row, Value[] before, Value[] now, boolean blames, List<Fault> faults) {
        for (Columns unique : constraints.of(row.rel).uniques()) {
            Value[] values = unique.differ(before, now) ? unique.of(now) : null;
            List<Row> rivals = values == null ? List.of() : constraints.having(unique, values, Integer.MAX_VALUE);
            if (rivals.size() > 1) {
                Tau worst = Tau.NONE;
                for (Row rival : blames ? rivals : List.<Row>of()) {
                    worst = weaker(row.rel, worst, blame.claimant(rival, unique.columns()));
                }
                List<Row> weighed = rivals.stream()
                        .flatMap(rival -> blame.items(rival, rival.rel.key).stream())
                        .toList();
                faults.add(new Fault("unique", "another row has " + unique.describe(values), row, worst, weighed));
            }
        }
    }

    /** A row has no id, since another has the one that it was given. */
    private void takenId(Row row, Value id, boolean blames, List<Fault> faults) {
        if (Unknown.canBeBound(id)
                && visibility.tables().binding.clash(id) instanceof Binding.Clash(Rel rel, Value rival, boolean isFault)
                && isFault) {
            Row other = rival.isReal() ? rows.get(rel, List.of(rival)) : rows.get(plan.bindings, Binding.keyOf(rival));
            Tau culprit = !blames
                    ? Tau.NONE
                    : weaker(
                            rel,
                            blame.filler(id),
                            rival.isReal() ? blame.claimant(other, rel.key) : blame.filler(rival));
            faults.add(new Fault(
                    "unique",
                    "another row of " + rel.table.name() + " has the id that was filled in",
                    row,
                    culprit,
                    List.of(other, rows.get(plan.bindings, Binding.keyOf(id)))));
        }
    }

    /** The lower rank, then a remote one, then the later. */
    private Tau weaker(Rel rel, Tau one, Tau other) {
        int order = one.isNone() || other.isNone() ? 0 : Integer.compare(rel.rank(one), rel.rank(other));
        return order == 0 ? blame.worse(one, other) : order < 0 ? one : other;
    }

    private void orphans(Touch touch, Value[] before, boolean blames, List<Fault> faults) {
        Rules rules = constraints.of(touch.row.rel);
        for (Reference reference : rules.parents()) {
            Value[] values = reference.child().differ(before, touch.now)
                    ? reference.child().of(touch.now)
                    : null;
            if (values != null
                    && constraints.having(reference.parent(), values, 1).isEmpty()
                    && !(isOwnTrial && willBeMended(touch.row, reference))) {
                faults.add(orphan(touch.row, reference, values, blames));
            }
        }
        for (Reference reference : rules.children()) {
            Value[] was = before == null && touch.isUntested ? touch.before : before;
            Value[] values = reference.parent().differ(was, touch.now)
                    ? reference.parent().of(was)
                    : null;
            if (values != null
                    && constraints.having(reference.parent(), values, 1).isEmpty()) {
                for (Row child : constraints.having(reference.child(), values, Integer.MAX_VALUE)) {
                    if (!(isOwnTrial && isOnlyEcho(child, touch.row))) {
                        faults.add(orphan(child, reference, values, blames));
                    }
                }
            }
        }
    }

    /** What has come back of a row that an own transaction takes away will go too, unless it has been edited here. */
    private boolean isOnlyEcho(Row child, Row parent) {
        Image image = visibility.tables().row(child.rel, child.key);
        Life gone = parent.stateAt(parent.state().txn.previous()).live(parent.rel);
        return gone != null
                && image.parts().stream().allMatch(part -> part.life().marks.isEmpty())
                && image.witnesses().stream()
                        .map(Image.Witness::claim)
                        .allMatch(support -> gone.births.has(support.birth())
                                        && support.route().touches(parent.rel.id)
                                || support.depth() > 0
                                        && gone.statements.stream()
                                                .anyMatch(own -> own.isOwn()
                                                        && own.claim().latest().equals(support.latest())));
    }

    /** After an own undo, a neighbour's child may lack its parent for a round trip, if that parent is the neighbour's to bring. */
    private boolean willBeMended(Row child, Reference reference) {
        Tables shown = visibility.tables();
        Image image = shown.row(child.rel, child.key);
        return reference.parent().access().isKey()
                && Arrays.stream(reference.child().columns())
                        .allMatch(column -> image.winner(column).route().size() > 1)
                && shown
                        .ghosts(
                                reference.parent().rel(),
                                image.at(reference.child().columns()))
                        .stream()
                        .noneMatch(ghost -> ghost.life().isDeleted);
    }

    private Fault orphan(Row child, Reference reference, Value[] values, boolean blames) {
        Columns parent = reference.parent();
        Tau culprit = blames ? blame.writer(child, reference.child().columns()) : Tau.NONE;
        List<Row> weighed =
                new ArrayList<>(blames ? blame.items(child, reference.child().columns()) : List.of());
        for (List<Value> spelling : blames
                ? kin.everSpelled(parent.rel(), parent.access().columns(), Constraints.probe(parent, values))
                : List.<List<Value>>of()) {
            for (Row former : parent.access().isKey()
                    ? List.of(rows.get(parent.rel(), spelling))
                    : kin.everListed(parent.access(), spelling)) {
                culprit = blame.worse(culprit, blame.writer(former, parent.columns()));
                weighed.add(former);
            }
        }
        return new Fault(
                "foreign_key",
                child.rel.table.name() + " refers to " + parent.describe(values) + ", which is not there",
                child,
                culprit,
                weighed);
    }

    /** By the keys that readers see, under which one item may take the place of another. */
    private List<Step.Change> netChanges() {
        Map<List<Object>, Value[][]> byKey = new LinkedHashMap<>();
        for (Touch touch : touches) {
            touch.now = Arrays.equals(touch.before, touch.now) ? touch.before : touch.now;
            for (int side = 0; side < 2 && touch.now != touch.before; side++) {
                if ((side == 0 ? touch.before : touch.now) instanceof Value[] values) {
                    byKey.computeIfAbsent(
                                    List.of(
                                            touch.row.rel,
                                            List.of(constraints
                                                    .of(touch.row.rel)
                                                    .key()
                                                    .of(values))),
                                    _ -> new Value[2][])[side] = values;
                }
            }
        }
        List<Step.Change> changes = new ArrayList<>();
        byKey.forEach((place, sides) -> {
            if (!Arrays.equals(sides[0], sides[1])) {
                Rel rel = (Rel) place.getFirst();
                changes.add(new Step.Change(
                        rel.table,
                        List.of(constraints.of(rel).key().of(sides[sides[0] == null ? 1 : 0])),
                        sides[1] == null ? null : List.of(sides[1])));
                meta.placeholders += placeholders(sides[1]) - placeholders(sides[0]);
            }
        });
        return changes;
    }

    private void publish(List<PendingWrite> slips) {
        List<Step.Change> changes = netChanges();
        SortedSet<Tau> named = new TreeSet<>();
        for (PendingWrite slip : slips) {
            for (Part part : slip.parts(batch)) {
                Tau txn = slip.isRepair ? part.txn() : slip.wave;
                if (!visibility.isHeld(txn) && (slip.cameLive() || hasChanged(part))) {
                    named.add(txn);
                }
                // A transaction that has waited here may come wholly in the wave that lets it through.
                if (!part.txn().equals(txn)
                        && slip.needs.contains(part.txn())
                        && !named.contains(part.txn())
                        && !visibility.isHeld(part.txn())
                        && hasChanged(part)
                        && parts(part.txn()).stream()
                                .allMatch(each ->
                                        slips.stream().anyMatch(shown -> shown.serials.getFirst() == each.serial()))) {
                    named.add(part.txn());
                }
            }
        }
        for (Tau txn : released) {
            batch.delete(Space.HOLD.key().tau(txn));
            if (parts(txn).stream().anyMatch(this::hasChanged)) {
                named.add(txn.txn());
            }
        }
        if (!changes.isEmpty()) {
            named.addAll(cancelled);
            cancelled.clear();
            steps.add(named, changes);
        } else if (named.size() > 1) {
            cancelled.addAll(named);
        }
    }

    private boolean hasChanged(Part part) {
        for (Key id : part.rows()) {
            if (rows.get(id).touch instanceof Touch touch && (touch.now != touch.before || touch.movesOthers)) {
                return true;
            }
        }
        for (Part.Count count : part.counts()) {
            if (rows.get(count.row()).touch instanceof Touch touch
                    && (touch.now != touch.before || touch.movesOthers)) {
                return true;
            }
        }
        return false;
    }

    private static int placeholders(Value[] row) {
        int count = 0;
        for (int c = 0; row != null && c < row.length; c++) {
            count += row[c] instanceof Value.Placeholder ? 1 : 0;
        }
        return count;
    }
}
