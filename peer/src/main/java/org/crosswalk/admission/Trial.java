package org.crosswalk.admission;

import java.util.*;
import org.crosswalk.admission.Constraints.*;
import org.crosswalk.admission.Footprints.Footprint;
import org.crosswalk.meaning.*;
import org.crosswalk.replay.*;
import org.crosswalk.store.Batch;
import org.crosswalk.value.Value;

/** The rows that one step may change, while serials are uncovered and writers held or let go. The rows as they were before have no fault. */
final class Trial {
    static final class RowTouch {
        Row row;
        Value[] before;
        Value[] now;
        /** Before the last refresh that looked at it. */
        Value[] lately;
        List<Value[]> others = List.of();
        boolean isStale;
        boolean isUntested;

        boolean hasMoved() {
            return now != before || !others.isEmpty();
        }
    }

    static final class EntryTouch {
        Row entry;
        /** Where it has been in this trial. */
        final List<RowTouch> rows = new ArrayList<>(2);
        boolean isStale;
    }

    final List<RowTouch> rowTouches = new ArrayList<>();
    final List<EntryTouch> entryTouches = new ArrayList<>();
    /** Those that the last {@link #refresh} has looked at. */
    private final List<RowTouch> freshRows = new ArrayList<>();
    List<EntryTouch> freshEntries = new ArrayList<>();
    private List<EntryTouch> staleEntries = new ArrayList<>();
    private final Map<Long, List<Part>> partsOf = new HashMap<>();
    private final Batch batch;
    private final Rows rows;
    private final Curtain curtain;
    private final View view;
    private final Constraints constraints;
    private final Footprints footprints;

    Trial(Batch batch, Rows rows, Curtain curtain, View view, Constraints constraints, Footprints footprints) {
        this.batch = batch;
        this.rows = rows;
        this.curtain = curtain;
        this.view = view;
        this.constraints = constraints;
        this.footprints = footprints;
    }

    void uncover(List<Slip> slips) {
        for (Slip slip : slips) {
            for (Part part : slip.parts(batch)) {
                touch(part, false);
                footprints.disturb(part.txn());
            }
        }
        slips.forEach(slip -> slip.uncover(curtain, batch));
    }

    List<Part> parts(long writer) {
        return partsOf.computeIfAbsent(writer, _ -> Part.allOf(batch, writer));
    }

    /** The writers that bring values of these are looked at too. */
    void setHeld(Collection<Long> writers, boolean isHeld) {
        Set<Long> others = new HashSet<>();
        for (long writer : writers) {
            parts(writer).forEach(part -> touch(part, isHeld));
            others.addAll(Part.mentioning(batch, writer, curtain.isStrict(writer) && !others.contains(writer)));
        }
        others.forEach(other -> parts(other).forEach(part -> touch(part, false)));
        writers.forEach(writer -> flip(writer, isHeld));
    }

    void flip(long writer, boolean isHeld) {
        if (curtain.setHeld(writer, isHeld)) {
            parts(writer).stream().filter(part -> !curtain.isPending(part.serial()))
                    .forEach(part -> part.counts().forEach(count -> curtain.hide(count, isHeld ? 1 : -1)));
        }
    }

    private void touch(Part part, boolean isToBeHidden) {
        for (Key id : part.rows()) {
            for (Row entry : entriesOf(unpack(rows.get(id), part))) {
                stale(touch(entry));
                footprints.disturbReaders(entry.id.hash());
                footprints.disturbReaders(counting(entry.id));
            }
        }
        for (Part.Count count : part.counts()) {
            stale(touch(unpack(rows.get(count.row()), part)));
            footprints.disturbReaders(count.row().hash());
            if (footprints.isRead(counting(count.row())) && curtain.mayTip(count, isToBeHidden)) {
                footprints.disturbReaders(counting(count.row()));
            }
        }
    }

    /** The readers' checkpoint must be made anew. */
    private Row unpack(Row item, Part part) {
        if (rows.reach(item, Tau.txn(part.txn())) | item.isUnpacked) {
            rows.changed(item);
        }
        return item;
    }

    /** An entry itself, or those that may be resolved by a binding. */
    private List<Row> entriesOf(Row item) {
        if (item.rel.sort == Rel.Sort.ENTRIES) {
            return List.of(item);
        }
        List<Row> entries = new ArrayList<>();
        constraints.pointersTo(item.rel).forEach(access -> entries.addAll(rows.find(access, item.key, null, Integer.MAX_VALUE)));
        return entries;
    }

    /** The slot of the holds that have matches in a counted entry. */
    static long counting(Key entry) {
        return ~entry.hash();
    }

    EntryTouch touch(Row entry) {
        if (entry.touch == null) {
            EntryTouch touch = new EntryTouch();
            touch.entry = entry;
            entry.touch = touch;
            entryTouches.add(touch);
            visit(touch, view.placed(entry));
        }
        return (EntryTouch) entry.touch;
    }

    private void visit(EntryTouch touch, Claim placed) {
        Register register = touch.entry.rel.register;
        if (placed != null && (touch.rows.isEmpty() || !View.isAt(touch.rows.getLast().row, placed))) {
            touch.rows.add(touchRow(rows.get(register.rows, register.keyOf(placed))));
        }
    }

    RowTouch touchRow(Row row) {
        if (row.touch == null) {
            RowTouch touch = new RowTouch();
            touch.row = row;
            touch.before = touch.now = view.values(row);
            rowTouches.add(touch);
            row.touch = touch;
        }
        return (RowTouch) row.touch;
    }

    private void stale(EntryTouch touch) {
        if (!touch.isStale) {
            touch.isStale = true;
            staleEntries.add(touch);
        }
    }

    /** Places the stale entries again and merges their rows. The rows that they go to are noted as they were, before any of them has moved. */
    void refresh() {
        List<EntryTouch> stale = staleEntries;
        (staleEntries = freshEntries).clear();
        freshEntries = stale;
        freshRows.clear();
        Claim[] placed = new Claim[stale.size()];
        for (int i = 0; i < placed.length; i++) {
            visit(stale.get(i), placed[i] = view.place(stale.get(i).entry, this::look));
        }
        for (int i = 0; i < placed.length; i++) {
            stale.get(i).isStale = false;
            stale.get(i).entry.shownImage = placed[i];
            noteGuest(stale.get(i));
            for (RowTouch touch : stale.get(i).rows) {
                if (!touch.isStale) {
                    touch.isStale = true;
                    freshRows.add(touch);
                }
            }
        }
        freshRows.forEach(this::refresh);
    }

    /** What the last refresh alone has done, as a trial of its own. */
    List<RowTouch> sinceLastRefresh() {
        return freshRows.stream().map(whole -> {
            RowTouch touch = new RowTouch();
            touch.row = whole.row;
            touch.before = whole.lately;
            touch.now = whole.now;
            return touch;
        }).toList();
    }

    private Claim look(Row item) {
        footprints.disturbWriters(item.id.hash());
        return curtain.image(item);
    }

    private void refresh(RowTouch touch) {
        Row row = touch.row;
        Value[] was = touch.lately = touch.now;
        touch.isStale = row.isShownKnown = false;
        Value[] now = view.values(row);
        footprints.disturbWriters(row.id.hash());
        footprints.disturbReaders(row.id.hash());
        if (Arrays.equals(was, now)) {
            return;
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
        for (int p = 0; p < constraints.of(row.rel).parents().size() && !footprints.isEmpty(); p++) {
            Reference reference = constraints.of(row.rel).parents().get(p);
            Value[] parent = reference.child().differ(was, now) ? reference.child().of(now) : null;
            if (parent != null) {
                footprints.disturbWriters(reference.parent().slot(parent));
            }
        }
    }

    private void moved(Row row, Columns columns, Value[] was, Value[] now) {
        for (int side = 0; side < 2 && !footprints.isEmpty(); side++) {
            Value[] values = columns.of(side == 0 ? was : now);
            if (values != null) {
                footprints.disturbReaders(columns.slot(values));
            }
        }
        // Readers may see a mixture of values that no mapping ever saw, and that the index therefore lacks.
        Rel.Access access = columns.access();
        Value[] values = now == null || access.number() < 0 ? null : Rows.values(row, access, row.shownImage);
        if (values != null && !Arrays.equals(values, Rows.values(row, access, row.line(Long.MAX_VALUE).image()))) {
            rows.index(row, access, values);
        }
    }

    /** A counted parent is written only if the trial has changed it, or all holds of one course would be one. */
    Footprint footprint(long writer, List<Faults.Fault> faults) {
        Footprint footprint = new Footprint(new HashSet<>(), new HashSet<>(Set.of(Tau.txn(writer))), new HashSet<>());
        for (Faults.Fault fault : faults) {
            footprint.reads().add(fault.leader());
            for (Row row : fault.weighed()) {
                footprint.reads().add(row.id.hash());
                view.candidates(row).forEach(entry -> footprint.reads().add(entry.id.hash()));
            }
            fault.weighed().stream().limit(1).forEach(row -> tread(touchRow(row), footprint));
        }
        for (Part part : parts(writer)) {
            for (Key id : part.rows()) {
                footprint.writes().add(id.hash());
                entriesOf(rows.get(id)).forEach(entry -> tread(touch(entry), footprint));
            }
            for (Part.Count count : part.counts()) {
                footprint.reads().add(counting(count.row()));
                if (touch(rows.get(count.row())).rows.stream().anyMatch(RowTouch::hasMoved) || curtain.mayTip(count, !curtain.isHeld(writer))) {
                    tread(touch(rows.get(count.row())), footprint);
                }
            }
        }
        return footprint;
    }

    private void tread(EntryTouch touch, Footprint footprint) {
        footprint.writes().add(touch.entry.id.hash());
        touch.rows.forEach(row -> tread(row, footprint));
    }

    private void tread(RowTouch touch, Footprint footprint) {
        footprint.writes().add(touch.row.id.hash());
        Rules rules = constraints.of(touch.row.rel);
        List<Value[]> states = new ArrayList<>(touch.others);
        Collections.addAll(states, touch.before, touch.now);
        for (Value[] state : states) {
            rules.parents().forEach(reference -> note(footprint.reads(), reference.parent(), reference.child().of(state)));
            rules.uniques().forEach(unique -> note(footprint.reads(), unique, unique.of(state)));
            for (Columns columns : rules.all()) {
                if (states.stream().anyMatch(other -> columns.differ(state, other))) {
                    note(footprint.writes(), columns, columns.of(state));
                    if (rules.parents().stream().anyMatch(reference -> reference.child() == columns)) {
                        note(footprint.shared(), columns, columns.of(state));
                    }
                    rules.children().stream().filter(reference -> reference.parent().id() == columns.id())
                            .forEach(reference -> note(footprint.reads(), reference.child(), columns.of(state)));
                }
            }
        }
    }

    private static void note(Set<Long> slots, Columns columns, Value[] values) {
        if (values != null) {
            slots.add(columns.slot(values));
        }
    }

    /** After {@code now} has been set back to {@code before} where they are equal. */
    boolean hasChanged(Part part) {
        return java.util.stream.Stream.concat(part.rows().stream(), part.counts().stream().map(Part.Count::row))
                .flatMap(id -> entriesOf(rows.get(id)).stream())
                .anyMatch(entry -> entry.touch instanceof EntryTouch touch && touch.rows.stream().anyMatch(row -> row.now != row.before));
    }

    /** Where only readers see an entry, its row must know it; and where only they see a pointer in it, the index must. */
    void noteGuest(EntryTouch touch) {
        Row entry = touch.entry;
        Claim placed = entry.shownImage;
        if (placed == null || placed.is(Claim.GHOST) && !Merge.mayBequeath(placed)) {
            return;
        }
        Row row = touch.rows.getLast().row;
        if ((row.shownBase != row.base || !((Pool) row.state()).has(placed)) && Arrays.stream(row.guests).noneMatch(guest -> guest == placed.id())) {
            row.guests = Arrays.copyOf(row.guests, row.guests.length + 1);
            row.guests[row.guests.length - 1] = placed.id();
            rows.changed(row);
        }
        Claim whole = entry.line(Long.MAX_VALUE).image();
        Claim shown = entry.rel.accesses.isEmpty() ? whole : curtain.image(entry);
        for (Rel.Access access : shown == whole ? List.<Rel.Access>of() : entry.rel.accesses) {
            if (Rows.values(entry, access, shown) instanceof Value[] values && !Arrays.equals(values, Rows.values(entry, access, whole))) {
                rows.index(entry, access, values);
            }
        }
    }

    /** If it is not kept, what was learnt in it is forgotten. */
    void end(boolean isKept) {
        for (int i = 0; i < rowTouches.size(); i++) {
            rowTouches.get(i).row.touch = null;
            rowTouches.get(i).row.isShownKnown &= isKept;
        }
        for (int i = 0; i < entryTouches.size(); i++) {
            entryTouches.get(i).entry.touch = null;
            entryTouches.get(i).entry.isShownKnown &= isKept;
        }
        rowTouches.clear();
        entryTouches.clear();
        if (!partsOf.isEmpty()) {
            partsOf.clear();
        }
        footprints.calm();
    }
}
