package org.crosswalk.admission;

import java.util.*;
import org.crosswalk.admission.Constraints.*;
import org.crosswalk.meaning.*;
import org.crosswalk.protocol.Hold;
import org.crosswalk.protocol.Outcome;
import org.crosswalk.protocol.Step;
import org.crosswalk.replay.*;
import org.crosswalk.store.*;
import org.crosswalk.value.Value;

/**
 * Holds: start with nothing held, and while there are faults hold the latest remote writer of each of the first kind (a row by itself, then
 * UNIQUE, then foreign keys). That is worked out only around what has changed. A standing hold is tried again when its footprint is touched.
 */
public final class Admission {
    public interface StepSink {
        void add(SortedSet<Long> transactions, List<Step.Change> changes);
    }

    /** A row in the current trial. The rows as they were {@code before} have no fault. */
    private static final class Touch {
        Row row;
        Value[] before;
        Value[] now;
        List<Value[]> others = List.of();
        long stranded;
        boolean isStale;
        boolean isUntested;
    }

    /** The culprit was chosen by the events of {@code weighed}. */
    private record Fault(String reason, String message, Row row, long culprit, List<Row> weighed) {}

    private record Held(Hold hold, Set<Long> reads, Set<Long> writes) {}

    public final Constraints constraints;
    private final Plan plan;
    private final Batch batch;
    private final Meta meta;
    private final Rows rows;
    private final Curtain curtain;
    private final StepSink steps;
    private final TreeMap<Long, Held> standing = new TreeMap<>();
    private final Map<Long, Set<Long>> readers = new HashMap<>();
    private final Map<Long, Set<Long>> writers = new HashMap<>();

    /** Transactions that undid each other in what would have been an empty step. The next step names them. */
    private final Set<Long> cancelled = new HashSet<>();
    private final List<Touch> touches = new ArrayList<>();
    private final Map<Long, List<Part>> partsOf = new HashMap<>();
    private final LinkedHashSet<Long> disturbed = new LinkedHashSet<>();
    private final Set<Long> released = new HashSet<>();

    public Admission(Plan plan, Batch batch, Meta meta, Rows rows, Curtain curtain, StepSink steps) {
        this.plan = plan;
        this.batch = batch;
        this.meta = meta;
        this.rows = rows;
        this.curtain = curtain;
        this.steps = steps;
        constraints = new Constraints(plan, rows, curtain);
    }

    /** Only which transactions are held is stored. Trying them again gives their reasons and footprints. */
    public void load() {
        batch.forEach(Space.HOLD.key(), (key, _) -> released.add(Decoder.ofKey(key).fixed64()));
        released.forEach(txn -> flip(txn, true));
        setHeld(released, false);
        finish(List.of());
    }

    public int count() {
        return standing.size();
    }

    public void list(long after, int limit, SortedMap<Long, Hold> into) {
        standing.tailMap(after, false).entrySet().stream().limit(limit).forEach(entry -> into.put(entry.getKey(), entry.getValue().hold));
    }

    /** Shows these arrivals in one step, less what must be held. */
    public void show(List<Slip> slips) {
        uncover(slips);
        finish(slips);
    }

    /** Refuses an own transaction if it breaks a rule under the present holds. Otherwise {@link #showOwn} must follow. */
    public Outcome.Refused tryOwn(Slip slip) {
        uncover(List.of(slip));
        refresh();
        List<Fault> faults = faults(false);
        if (!faults.isEmpty()) {
            clear();
            return new Outcome.Refused(faults.getFirst().reason, faults.getFirst().message);
        }
        return null;
    }

    public void showOwn(Slip slip) {
        finish(List.of(slip));
    }

    /** At the end of a recovery, in which rows were uncovered without a trial. */
    public void showAndCheckAll(List<Slip> slips) {
        uncover(slips);
        refresh();
        clear();
        rows.flush(Long.MAX_VALUE);
        List<Key> faulty = new ArrayList<>();
        meta.placeholders = 0;
        for (Rel rel : plan.rels) {
            List<Row> page;
            for (Key after = null; rel.table != null && !(page = rows.page(rel, after, 256)).isEmpty(); after = page.getLast().id) {
                page.forEach(row -> touch(row).isUntested = touch(row).isStale = true);
                refresh();
                page.forEach(row -> meta.placeholders += placeholders(curtain.view(row)));
                for (int kind = 0; kind < 3; kind++) {
                    faults(kind, false).forEach(fault -> faulty.add(fault.row.id));
                }
                clear();
                rows.trim();
            }
        }
        faulty.stream().map(id -> touch(rows.get(id))).forEach(touch -> touch.isUntested = touch.isStale = true);
        finish(List.of());
    }

    private void uncover(List<Slip> slips) {
        for (Slip slip : slips) {
            for (Part part : slip.parts(batch)) {
                touch(part, false);
                if (curtain.isHeld(part.txn())) {
                    disturbed.add(part.txn());
                }
            }
        }
        for (Slip slip : slips) {
            slip.uncover(curtain, batch);
        }
    }

    private void touch(Part part, boolean isToBeHidden) {
        for (Key id : part.rows()) {
            Row row = rows.get(id);
            touch(row).isStale = true;
            disturb(readers, id.hash());
            disturb(readers, counting(id));
            if (rows.reach(row, part.txn()) | row.isUnpacked) {
                rows.changed(row);
            }
        }
        for (Part.Count count : part.counts()) {
            touch(rows.get(count.row())).isStale = true;
            disturb(readers, count.row().hash());
            if (!readers.isEmpty() && readers.containsKey(counting(count.row())) && curtain.mayTip(count, isToBeHidden)) {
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

    private Touch touch(Row row) {
        if (row.touch == null) {
            Touch touch = new Touch();
            touch.row = row;
            touch.before = touch.now = curtain.view(row);
            touches.add(touch);
            row.touch = touch;
        }
        return (Touch) row.touch;
    }

    private List<Part> parts(long txn) {
        return partsOf.computeIfAbsent(txn, _ -> Part.allOf(batch, txn));
    }

    private void setHeld(Collection<Long> transactions, boolean isHeld) {
        transactions.forEach(txn -> parts(txn).forEach(part -> touch(part, isHeld)));
        transactions.forEach(txn -> flip(txn, isHeld));
    }

    private void flip(long txn, boolean isHeld) {
        if (isHeld ? curtain.held.add(txn) : curtain.held.remove(txn)) {
            parts(txn).stream().filter(part -> !curtain.isPending(part.serial()))
                    .forEach(part -> part.counts().forEach(count -> curtain.hide(count, isHeld ? 1 : -1)));
        }
    }

    private void finish(List<Slip> slips) {
        Map<Long, List<Fault>> trying = new HashMap<>();
        while (true) {
            refresh();
            if (!disturbed.isEmpty()) {
                List<Long> all = new ArrayList<>(trying.keySet());
                while (!disturbed.isEmpty()) {
                    all.add(disturbed.removeFirst());
                    dissolve(all.getLast());
                }
                trying.clear();
                setHeld(all, false);
                continue;
            }
            List<Fault> faults = faults(true);
            if (faults.isEmpty()) {
                break;
            }
            for (Fault fault : faults) {
                weigh(fault.row);
                fault.weighed.forEach(this::weigh);
            }
            faults.sort(Comparator.comparing(Fault::reason).thenComparing(Fault::message));
            List<Long> culprits = new ArrayList<>();
            for (Fault fault : faults) {
                if (fault.culprit == 0) {
                    throw new IllegalStateException("nobody to hold for: " + fault.message);
                } else if (trying.putIfAbsent(fault.culprit, new ArrayList<>()) == null) {
                    culprits.add(fault.culprit);
                }
                trying.get(fault.culprit).add(fault);
            }
            setHeld(culprits, true);
        }
        for (Map.Entry<Long, List<Fault>> entry : trying.entrySet()) {
            stand(entry.getKey(), entry.getValue());
        }
        publish(slips);
        clear();
    }

    private void clear() {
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
    private void refresh() {
        for (int i = 0; i < touches.size(); i++) {
            Touch touch = touches.get(i);
            if (!touch.isStale) {
                continue;
            }
            Row row = touch.row;
            Value[] was = touch.now;
            touch.isStale = row.isShownKnown = false;
            Value[] now = curtain.view(row);
            touch.stranded = curtain.stranded;
            disturb(writers, row.id.hash());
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
                Value[] parent = reference.child().differ(was, now) ? reference.child().of(now) : null;
                if (parent != null) {
                    disturb(writers, reference.parent().slot(parent));
                }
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
        // Readers may see a mixture of values that no mapping ever saw, and that the index therefore lacks.
        Rel.Access access = columns.access();
        if (now != null && access.number() >= 0) {
            Value[] values = new Value[access.columns().length];
            for (int i = 0; i < values.length; i++) {
                values[i] = now[access.columns()[i]];
            }
            if (!Arrays.equals(values, Rows.values(row, access, row.line(Long.MAX_VALUE).image()))) {
                rows.index(row, access, values);
            }
        }
    }

    private void disturb(Map<Long, Set<Long>> watchers, long slot) {
        Set<Long> holds = watchers.isEmpty() ? null : watchers.get(slot);
        if (holds != null) {
            disturbed.addAll(holds);
        }
    }

    private void dissolve(long txn) {
        Held held = standing.remove(txn);
        released.add(txn);
        held.reads.forEach(slot -> readers.computeIfPresent(slot, (_, all) -> all.remove(txn) && all.isEmpty() ? null : all));
        held.writes.forEach(slot -> writers.computeIfPresent(slot, (_, all) -> all.remove(txn) && all.isEmpty() ? null : all));
        // It may have been held for a fault that another hold has since hidden.
        held.reads.forEach(slot -> disturb(writers, slot));
    }

    /** A gathered parent counts as written only if the trial has changed it, or all holds of one course would be one. */
    private void stand(long txn, List<Fault> faults) {
        Fault fault = faults.getFirst();
        Hold hold = new Hold(plan.name(txn), fault.reason, fault.message, fault.row.rel.table, List.of(fault.row.key), Long.toString(txn));
        Held held = new Held(hold, new HashSet<>(), new HashSet<>());
        for (Fault each : faults) {
            tread(touch(each.row), held);
            each.weighed.forEach(row -> held.reads.add(row.id.hash()));
        }
        for (Part part : parts(txn)) {
            part.rows().forEach(id -> tread(touch(rows.get(id)), held));
            part.counts().forEach(count -> held.reads.add(counting(count.row())));
            part.counts().stream().map(count -> touch(rows.get(count.row()))).filter(touch -> touch.now != touch.before || !touch.others.isEmpty())
                    .forEach(touch -> tread(touch, held));
        }
        standing.put(txn, new Held(hold, Set.copyOf(held.reads), Set.copyOf(held.writes)));
        held.reads.forEach(slot -> readers.computeIfAbsent(slot, _ -> new HashSet<>(2)).add(txn));
        held.writes.forEach(slot -> writers.computeIfAbsent(slot, _ -> new HashSet<>(2)).add(txn));
        if (!released.remove(txn)) {
            batch.put(Space.HOLD.key().fixed64(txn), Batch.NOTHING);
        }
    }

    private void tread(Touch touch, Held held) {
        held.writes.add(touch.row.id.hash());
        Rules rules = constraints.of(touch.row.rel);
        List<Value[]> states = new ArrayList<>(touch.others);
        Collections.addAll(states, touch.before, touch.now);
        for (Value[] state : states) {
            rules.parents().forEach(reference -> note(held.reads, reference.parent(), reference.child().of(state)));
            rules.uniques().forEach(unique -> note(held.reads, unique, unique.of(state)));
            for (Columns columns : rules.all()) {
                if (states.stream().anyMatch(other -> columns.differ(state, other))) {
                    note(held.writes, columns, columns.of(state));
                    rules.children().stream().filter(reference -> reference.parent().id() == columns.id())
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

    private List<Fault> faults(boolean blames) {
        List<Fault> faults = List.of();
        for (int kind = 0; kind < 3 && faults.isEmpty(); kind++) {
            faults = faults(kind, blames);
        }
        return faults;
    }

    private List<Fault> faults(int kind, boolean blames) {
        List<Fault> faults = new ArrayList<>();
        for (int i = 0; i < touches.size(); i++) {
            Touch touch = touches.get(i);
            Row row = touch.row;
            Value[] before = touch.isUntested ? null : touch.before;
            if (kind == 0 && blames && touch.stranded != 0) {
                faults.add(new Fault("row_held", "it edits a row that a held transaction inserts", row, touch.stranded, List.of()));
            }
            if (touch.now == touch.before && !touch.isUntested) {
                continue;
            }
            if (kind == 0) {
                Flaw flaw = touch.now == null ? null : Constraints.flaw(row.rel.table, touch.now);
                if (flaw != null) {
                    faults.add(new Fault(flaw.reason(), flaw.message(), row, blames ? writer(row, flaw.columns()) : 0, List.of()));
                }
            } else if (kind == 1) {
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
                long worst = 0;
                for (Row rival : blames ? rivals : List.<Row>of()) {
                    long writer = writer(rival, unique.columns());
                    int order = worst == 0 ? -1 : Integer.compare(row.rel.rank(writer), row.rel.rank(worst));
                    worst = order < 0 ? writer : order == 0 ? worse(worst, writer) : worst;
                }
                faults.add(new Fault("unique", "another row has " + unique.describe(values), row, worst, rivals));
            }
        }
    }

    private void orphans(Touch touch, Value[] before, boolean blames, List<Fault> faults) {
        Rules rules = constraints.of(touch.row.rel);
        for (Reference reference : rules.parents()) {
            Value[] values = reference.child().differ(before, touch.now) ? reference.child().of(touch.now) : null;
            if (values != null && constraints.having(reference.parent(), values, 1).isEmpty()) {
                faults.add(orphan(touch.row, reference, values, blames));
            }
        }
        for (Reference reference : rules.children()) {
            Value[] values = reference.parent().differ(touch.before, touch.now) ? reference.parent().of(touch.before) : null;
            if (values != null && constraints.having(reference.parent(), values, 1).isEmpty()) {
                for (Row child : constraints.having(reference.child(), values, blames ? Integer.MAX_VALUE : 1)) {
                    faults.add(orphan(child, reference, values, blames));
                }
            }
        }
    }

    private Fault orphan(Row child, Reference reference, Value[] values, boolean blames) {
        long culprit = blames ? writer(child, reference.child().columns()) : 0;
        List<Row> parents = blames ? constraints.everHaving(reference.parent(), values) : List.of();
        for (Row parent : parents) {
            culprit = worse(culprit, writer(parent, reference.parent().columns()));
        }
        return new Fault("foreign_key", child.rel.table.name() + " refers to " + reference.parent().describe(values) + ", which is not there", child, culprit, parents);
    }

    /** A remote transaction before an own one, and then the later. */
    private long worse(long a, long b) {
        return isRemote(a) != isRemote(b) ? isRemote(a) ? a : b : Math.max(a, b);
    }

    private boolean isRemote(long txn) {
        return txn != 0 && Tau.origin(txn) != plan.self;
    }

    /** Who has written what shows in these columns, or has ended the row. */
    private long writer(Row row, int[] columns) {
        Claim image = curtain.image(row);
        long found = 0;
        long any = 0;
        rows.reach(row, image == null || curtain.state(row).claims().length > 1 ? 0 : Long.MAX_VALUE);
        do {
            for (Event event : row.events) {
                if (event.counted ? event.kind != State.START || event.died != 0 : !curtain.shows(event)) {
                    continue;
                }
                long txn = event.counted ? 0 : Tau.txn(event.tau);
                if (event.counted && (image == null || wrote(row, event, image, columns))) {
                    for (Map.Entry<Long, Long> count : new Tally(batch, Tally.id(row, event.feed(), event.body)).all().entrySet()) {
                        long by = Tau.txn(count.getKey());
                        if (count.getValue() > 0 == (image != null) && !curtain.isHeld(by) && worse(found, by) == by && isShown(by)) {
                            found = by;
                        }
                    }
                } else if (image == null ? event.kind == State.END && (event.source == State.OWN || event.body.exists()) : wrote(row, event, image, columns)) {
                    found = worse(found, txn);
                }
                any = worse(any, txn);
            }
        } while (!isRemote(found) && rows.reach(row, row.baseTau));
        return found != 0 || image == null ? found : any;
    }

    private boolean isShown(long txn) {
        return !curtain.pending.containsValue(txn) || parts(txn).stream().anyMatch(part -> !curtain.isPending(part.serial()));
    }

    private static boolean wrote(Row row, Event event, Claim image, int[] columns) {
        for (int c : columns) {
            Cell shown = image.cells()[c];
            Cell given = event.kind == State.END ? null : event.body.cells()[c];
            boolean isBare = row.rel.keyPlace[c] >= 0 || shown == null || shown.author() == 0;
            if (isBare ? event.kind == State.START && event.body.exists() || given == Cell.GONE : given != null && given.author() == shown.author()) {
                return true;
            }
        }
        return false;
    }

    private void publish(List<Slip> slips) {
        List<Step.Change> changes = new ArrayList<>();
        for (int i = 0; i < touches.size(); i++) {
            Touch touch = touches.get(i);
            if (Arrays.equals(touch.before, touch.now)) {
                touch.now = touch.before;
            } else {
                changes.add(new Step.Change(touch.row.rel.table, List.of(touch.row.key), touch.now == null ? null : List.of(touch.now)));
                meta.placeholders += placeholders(touch.now) - placeholders(touch.before);
            }
        }
        SortedSet<Long> named = new TreeSet<>();
        for (Slip slip : slips) {
            for (Part part : slip.parts(batch)) {
                long txn = slip.isRepair ? part.txn() : slip.wave;
                if (!curtain.isHeld(txn) && (slip.cameLive() || hasChanged(part))) {
                    named.add(txn);
                }
            }
        }
        for (long txn : released) {
            batch.delete(Space.HOLD.key().fixed64(txn));
            if (parts(txn).stream().anyMatch(this::hasChanged)) {
                named.add(txn);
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
            if (rows.get(id).touch instanceof Touch touch && touch.now != touch.before) {
                return true;
            }
        }
        for (Part.Count count : part.counts()) {
            if (rows.get(count.row()).touch instanceof Touch touch && touch.now != touch.before) {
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
