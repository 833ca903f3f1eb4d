package org.crosswalk.log;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.admission.Inspection;
import org.crosswalk.admission.Spell;
import org.crosswalk.exchange.Ages;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** The net effect of a local transaction on one row. */
final class Draft {
    final Relation relation;
    final @Nullable List<Value> before;

    @Nullable
    List<Value> after;

    /** The row was inserted, perhaps in place of one that was deleted. */
    boolean isInserted;

    /** The columns that were given a value. The others of an inserted row have their default. */
    final BitSet written = new BitSet();

    /** Those of them that are {@link Moves}. */
    final BitSet moved = new BitSet();

    /** The placeholders that are logged as others: see {@link Spellings}. */
    final Map<Value, Value> spellings = new HashMap<>(0);

    /** It was deleted with children that had come under a placeholder of its id, so that has nothing to come back for. */
    boolean takesPlaceholder;

    /** Where the values of an update were logged. */
    @Nullable
    RowId updatedIn;

    /** An edit has named the row, and not just a foreign key's action. */
    boolean isNamed;

    /** See {@link DerivedParents}. */
    boolean isUnderDerivedParent;

    /** The columns whose patches go home with the row's children. */
    final BitSet sentWithChildren = new BitSet();

    /** The columns by which the row offers its id to a placeholder, whether or not they are {@code UNIQUE}. */
    Set<Integer> naming = Set.of();

    Draft(Relation relation, @Nullable List<Value> before) {
        this.relation = relation;
        this.before = before;
        after = before;
    }

    /**
     * The columns, existence among them, in which the row as it has come to show departs from what was written. A placeholder
     * may be replaced, and take a new row to any key; and a NULL in a new row leaves room for any value.
     */
    List<Integer> spoilt(@Nullable List<Value> shown, Fills fills) {
        List<Value> row = after;
        if (row == null || shown == null) {
            boolean isSpoilt = row == null
                    ? shown != null
                    : isNamed
                            && (updatedIn != null
                                    || relation.keyOf(row).stream().noneMatch(fills::mayReplace));
            return isSpoilt ? List.of(Relation.EXISTS) : List.of();
        }
        return row.equals(shown)
                ? List.of()
                : written.stream()
                        .filter(column -> relation.keyPosition(column) < 0 || !fills.mayReplace(row.get(column)))
                        .filter(column -> !row.get(column).equals(shown.get(column)))
                        .filter(column -> row.get(column).isReal() || (clears(column) && before != null))
                        .boxed()
                        .toList();
    }

    boolean clears(int column) {
        return after != null && column != Relation.EXISTS && after.get(column) instanceof Value.Null;
    }

    /** Adds the entries that the transaction logs for this row, given what its author could see there, to the rows that they go to. */
    void addEntries(
            RowId id, Stamp stamp, Inspection visible, Policy policy, Runs runs, Map<RowId, List<Entry>> entries) {
        List<Value> row = after;
        if (row != null && before != null && !isInserted && visible.awaitsOwnDelete()) {
            // Or else the earlier delete would take the edited row with it when its hold lifts.
            isInserted = true;
            written.set(0, row.size());
        }
        List<Spell> seen = before == null && row == null ? List.of() : visible.seen();
        Spell existence = visible.shown(Relation.EXISTS);
        Stamp latest = Stamp.FIRST;
        for (Spell spell : seen) {
            // An update says nothing of how old its row is.
            latest = spell.fact().is(Fact.TIED)
                    ? latest
                    : latest.max(spell.fact().source());
            existence = spell.column() == Relation.EXISTS && isBetterHome(spell, existence, id) ? spell : existence;
        }
        RowId shownAs = existence == null ? id : existence.spelt();
        existence = existence == null || existence.isEnteredHere() ? existence : visible.withoutOwnPatches(existence);
        boolean isOwnRow = existence != null && existence.isEnteredHere();
        boolean isPatch = !isInserted && !isOwnRow;
        long ofRow = isInserted || existence == null ? OriginRow.NONE : originRow(existence, seen, visible);
        IntToLongFunction patched = column -> isPatch && ofRow == OriginRow.NONE && policy.isOnCycle(relation, column)
                ? amongRivals(column, seen, visible)
                : ofRow;
        boolean unbinds = row == null ? !takesPlaceholder : changesName();
        // A gathered row that comes back may be as old as before, and this peer's patches would belong to it.
        boolean endsGatheredRow = row == null
                && seen.stream()
                        .filter(spell -> spell.column() == Relation.EXISTS)
                        .map(Spell::fact)
                        .allMatch(fact -> fact.is(Fact.RESTATED) && !policy.mayErase(relation, fact));
        BitSet overridden = new BitSet();
        BitSet withLosers = new BitSet();
        List<Fact> kept = seen.stream()
                .filter(spell -> isPatchOfAnotherRow(spell, visible, stamp)
                        || (isPatch && (staysInChildren(spell) || staysInRival(spell, patched))))
                .map(Spell::fact)
                .toList();
        for (Spell spell : seen) {
            // The rows that an own id has drawn here go back to their placeholder when that id is deleted, or gets
            // another name. Its own echo does not.
            boolean leaves = unbinds
                    && existence != null
                    && isOwnRow
                    && existence.spelt().equals(id)
                    && !spell.spelt().equals(id)
                    && !spell.fact().source().equals(existence.fact().source());
            boolean goesWithRow = endsGatheredRow
                    && spell.isEnteredHere()
                    && spell.fact().is(Fact.PATCH)
                    && !policy.isOnCycle(relation, spell.column());
            if (!leaves && !isAmongOrEchoOf(kept, spell.fact()) && (goesWithRow || overrides(spell, row))) {
                boolean isRemote = !policy.isOwn(spell.fact().source());
                boolean erases =
                        spell.column() == Relation.EXISTS ? row == null : !isInserted && clears(spell.column());
                boolean isOnlyBeaten = isPatch
                        && row != null
                        && policy.leavesAsLoser(spell.fact(), patched.applyAsLong(spell.column()))
                        && row.get(spell.column()).isReal();
                if (isOnlyBeaten) {
                    withLosers.set(spell.column());
                } else {
                    add(
                            entries,
                            spell.spelt(),
                            Entry.ending(spell.fact(), erases && policy.mayErase(relation, spell.fact())));
                }
                overridden.set(spell.column() + 1, overridden.get(spell.column() + 1) || isRemote);
            }
        }
        if (row == null) {
            return;
        }
        RowId home = isInserted || existence == null ? spelt(id) : existence.spelt();
        updatedIn = isInserted ? null : home;
        List<Integer> valued = IntStream.range(isInserted ? Relation.EXISTS : 0, row.size())
                .filter(column -> column == Relation.EXISTS
                        || ((isInserted || written.get(column)) && relation.keyPosition(column) < 0 && !clears(column)))
                .boxed()
                .toList();
        // An update that changes nothing can only be meant to have the last word.
        boolean isRepeated = !isInserted && row.equals(before);
        Runs.Dates dates = isPatch
                ? Runs.Dates.NONE
                : runs.date(relation, id, row, valued, column -> isRepeated || overridden.get(column + 1), stamp);
        if (!isPatch && !isInserted && before != null) {
            runs.move(relation, id, before, row, stamp);
        }
        for (int column : valued) {
            boolean isExistence = column == Relation.EXISTS;
            Entry entry = new Entry(
                    column,
                    isExistence ? Entry.Kind.VALUE : kindOf(column),
                    isExistence ? Entry.TRUE : spelt(row.get(column)),
                    isPatch ? latest : dates.since().getOrDefault(column, stamp),
                    isPatch,
                    !isInserted && replaces(column, seen),
                    patched.applyAsLong(column),
                    isPatch ? withLosers.get(column) : isUnderDerivedParent,
                    isExistence ? dates.ages() : Ages.NONE);
            add(entries, home, entry);
            if (isPatch && unbinds && existence != null && !shownAs.equals(home)) {
                // The two come apart until the echo of the former value has gone.
                add(entries, shownAs, entry);
            }
        }
        for (int column :
                isInserted ? new int[0] : written.stream().filter(this::clears).toArray()) {
            add(entries, home, Entry.clearing(column, patched.applyAsLong(column), stamp));
            if (before != null && !(before.get(column) instanceof Value.Null)) {
                // Their origins still have the values that an earlier edit has replaced only here.
                visible.forEachOverridden(column, stamp, (spelt, fact) -> {
                    if (policy.mayErase(relation, fact)) {
                        add(entries, spelt, Entry.ending(fact, true));
                    }
                });
            }
        }
    }

    private Value spelt(Value value) {
        return spellings.getOrDefault(value, value);
    }

    private RowId spelt(RowId id) {
        return spellings.isEmpty()
                ? id
                : RowId.of(relation, id.key().stream().map(this::spelt).toList());
    }

    private Entry.Kind kindOf(int column) {
        return moved.get(column) ? Entry.Kind.MOVE : written.get(column) ? Entry.Kind.VALUE : Entry.Kind.DEFAULT;
    }

    /** Whether a cell showed a real value, the id of a row with certain values, or a placeholder that had been chosen in place of one. */
    private boolean replaces(int column, List<Spell> seen) {
        Value old = before == null ? Value.NULL : before.get(column);
        return old.isReal()
                || (Names.isBindable(old) && !Policy.isLinked(old))
                || seen.stream()
                        .anyMatch(spell ->
                                spell.column() == column && spell.fact().isChosenPlaceholder());
    }

    /**
     * The row that an update is made in. A derived row that two rows of one table support is neither's alone, and one that is
     * only gathered is its key.
     */
    private static long originRow(Spell existence, List<Spell> seen, Inspection visible) {
        if (existence.isEnteredHere()) {
            return visible.isOn(existence) ? existence.fact().row() : OriginRow.NONE;
        }
        long[] named = Stream.concat(Stream.of(existence), seen.stream())
                .filter(spell -> spell.column() == Relation.EXISTS)
                .mapToLong(spell -> spell.fact().row())
                .filter(OriginRow::isKnown)
                .toArray();
        if (named.length == 0) {
            return existence.fact().row();
        }
        return Arrays.stream(named).anyMatch(other -> OriginRow.areRivals(named[0], other)) ? OriginRow.NONE : named[0];
    }

    /**
     * Where a mapping has given two rows of one table the same key, a patch that can go home has to say which it means: that whose value
     * it replaces, or else the one that shows.
     */
    private static long amongRivals(int column, List<Spell> seen, Inspection visible) {
        List<Spell> named = seen.stream()
                .filter(spell -> spell.column() == Relation.EXISTS
                        && OriginRow.isKnown(spell.fact().row()))
                .toList();
        if (named.stream().map(Spell::spelt).distinct().count() != 1) {
            return OriginRow.NONE;
        }
        return Stream.of(visible.shown(column), visible.shown(Relation.EXISTS))
                .filter(Objects::nonNull)
                .mapToLong(spell -> spell.fact().row())
                .filter(row -> named.stream().anyMatch(spell -> spell.fact().row() == row)
                        && named.stream()
                                .anyMatch(spell ->
                                        OriginRow.areRivals(spell.fact().row(), row)))
                .findFirst()
                .orElse(OriginRow.NONE);
    }

    /**
     * What is logged under a placeholder leaves the row if the edit takes away what binds that. Of several placeholders, the one that
     * came by the longer way may be an echo of an edit that is yet to be undone.
     */
    private static boolean isBetterHome(Spell spell, @Nullable Spell home, RowId id) {
        if (spell.isEnteredHere() || home == null || home.isEnteredHere()) {
            return spell.isEnteredHere();
        }
        return Comparator.comparing((Spell next) -> !next.spelt().key().stream().allMatch(Value::isReal))
                                .thenComparingInt(
                                        next -> next.derivation().route().size())
                                .thenComparing(next -> !next.spelt().equals(id))
                                .compare(spell, home)
                        < 0
                || (spell.spelt().equals(id) && home.spelt().equals(id));
    }

    boolean changesName() {
        List<Value> row = after;
        return row != null
                && before != null
                && Stream.concat(relation.table().uniques().stream().flatMap(List::stream), naming.stream())
                        .anyMatch(column -> !row.get(column).equals(before.get(column)));
    }

    /** A patch of a row that has had this key may still count at that row's origin. */
    private boolean isPatchOfAnotherRow(Spell spell, Inspection visible, Stamp stamp) {
        return spell.fact().is(Fact.PATCH)
                && (before == null ? spell.fact().reference().isBefore(stamp) : visible.isStale(spell));
    }

    /** An earlier patch is all that keeps its value at home in the children that have left since. So a new one only beats it, unless it names the row. */
    private boolean staysInChildren(Spell spell) {
        List<Value> row = after;
        return row != null
                && spell.isEnteredHere()
                && spell.fact().is(Fact.PATCH)
                && sentWithChildren.get(spell.column())
                && relation.table().uniques().stream().noneMatch(unique -> unique.contains(spell.column()))
                && row.get(spell.column()).isReal();
    }

    /** An earlier patch of the other row that has this key is only beaten, since it still counts at that row's origin. */
    private boolean staysInRival(Spell spell, IntToLongFunction patched) {
        List<Value> row = after;
        return row != null
                && spell.isEnteredHere()
                && spell.fact().is(Fact.PATCH)
                && row.get(spell.column()).isReal()
                && OriginRow.areRivals(spell.fact().row(), patched.applyAsLong(spell.column()));
    }

    /** A marker for the echo of a patch would cut the patch too. */
    private static boolean isAmongOrEchoOf(List<Fact> patches, Fact fact) {
        return fact.is(Fact.PATCH)
                && patches.stream()
                        .anyMatch(patch -> patch.column() == fact.column()
                                && patch.source().equals(fact.source()));
    }

    private boolean overrides(Spell spell, @Nullable List<Value> row) {
        int column = spell.column();
        if (row == null) {
            // A deleted row keeps its derived cells and its patches. A travelling delete needs them to find its way,
            // and the patches go on counting at the row's origin.
            return column == Relation.EXISTS
                    || (spell.isEnteredHere() && !spell.fact().is(Fact.PATCH));
        }
        // A real value beats a linked placeholder anyway, and binds it if that stays.
        boolean binds = column != Relation.EXISTS
                && written.get(column)
                && row.get(column).isReal()
                && Policy.isLinked(spell.fact().value())
                && !spell.fact().isChosenPlaceholder()
                && !spell.isEnteredHere();
        return !binds && (isInserted || (column != Relation.EXISTS && written.get(column)));
    }

    static void add(Map<RowId, List<Entry>> entries, RowId row, Entry entry) {
        List<Entry> ofRow = entries.computeIfAbsent(row, _ -> new ArrayList<>());
        if (!entry.isMarker() || !ofRow.contains(entry)) {
            ofRow.add(entry);
        }
    }
}
