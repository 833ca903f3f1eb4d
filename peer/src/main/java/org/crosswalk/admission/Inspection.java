package org.crosswalk.admission;

import com.google.common.primitives.Longs;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RecalledCells;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/** What lies behind one row of the visible tables. */
public final class Inspection {
    private final View view;

    Inspection(View view) {
        this.view = view;
    }

    /**
     * The spells that an editor of the row overrides: those that show, those that would show without them, and this peer's
     * own that are held, which may well show elsewhere.
     */
    public List<Spell> seen() {
        List<Spell> seen = new ArrayList<>(view.spells.size());
        for (Spell spell : view.spells) {
            boolean isNull =
                    spell.value() instanceof Value.Null && !spell.fact().is(Fact.FAILED);
            if (!isNull && (view.isOn(spell) || (spell.end() == null && spell.isEnteredHere()))) {
                seen.add(spell);
            }
        }
        return seen;
    }

    /** Null if the row does not show. */
    public @Nullable List<Value> values() {
        return view.values();
    }

    public boolean isEnteredHere() {
        return seen().stream().anyMatch(spell -> spell.column() == Relation.EXISTS && spell.isEnteredHere());
    }

    /** The patches of a cell that have not ended, also those that do not show. */
    public List<Spell> lastingPatches(int column) {
        return view.spells.stream()
                .filter(spell -> spell.column() == column
                        && spell.end() == null
                        && spell.fact().is(Fact.PATCH))
                .toList();
    }

    /** What a cell shows or, in a row that has gone, what it had last; were it not for some of its spells. */
    public @Nullable Spell last(int column, Predicate<Spell> isLeftOut) {
        Spell shown = view.shown(column);
        boolean isAsShown = shown != null ? !isLeftOut.test(shown) : view.values() != null;
        return isAsShown
                ? shown
                : view.spells.stream()
                        .filter(spell -> spell.column() == column && !isLeftOut.test(spell))
                        .filter(spell -> spell.end() != null || (view.isOn(spell) && !view.isStale(spell)))
                        .min(Comparator.comparing(
                                        (Spell spell) -> spell.end() == null
                                                ? Stamp.LAST
                                                : spell.end().stamp(),
                                        Comparator.reverseOrder())
                                .thenComparing((one, other) -> view.histories.policy.compare(view.id, one, other)))
                        .orElse(null);
    }

    /**
     * An existence that needs no own patch of this row, or else the given one. A corrected code comes back as a course of that
     * name, which goes with the correction.
     */
    public Spell withoutOwnPatches(Spell existence) {
        List<Spell> seen = seen();
        Predicate<Spell> needsNone = spell -> seen.stream()
                .filter(patch -> patch.isEnteredHere() && patch.fact().is(Fact.PATCH))
                .noneMatch(patch -> Longs.contains(
                        spell.derivation().witness(), patch.derivation().token()));
        return Stream.concat(Stream.of(existence), seen.stream())
                .filter(spell -> spell.column() == Relation.EXISTS && needsNone.test(spell))
                .findFirst()
                .orElse(existence);
    }

    public boolean showsDefault(int column) {
        Spell shown = view.shown(column);
        return shown != null && shown.fact().is(Fact.DEFAULT);
    }

    /** The values that were entered here in a row which does not show because its own insert is held. */
    Map<Integer, Value> heldEntries() {
        List<Spell> own = view.spells.stream()
                .filter(spell -> spell.isEnteredHere() && spell.end() == null)
                .toList();
        Map<Integer, Value> values = new HashMap<>();
        if (view.values() == null && own.stream().anyMatch(spell -> spell.column() == Relation.EXISTS)) {
            own.stream()
                    .filter(spell ->
                            spell.column() != Relation.EXISTS && !spell.fact().is(Fact.DEFAULT | Fact.PATCH))
                    .forEach(spell -> values.put(spell.column(), spell.value()));
        }
        return values;
    }

    /** The transaction whose hold alone keeps the row in the table, if any. */
    @Nullable
    Stamp keeper() {
        List<Spell> existences = view.spells.stream()
                .filter(spell -> spell.column() == Relation.EXISTS && view.isOn(spell))
                .toList();
        Unit end = existences.isEmpty() || existences.stream().anyMatch(spell -> spell.end() == null)
                ? null
                : existences.getFirst().end();
        return end == null ? null : end.stamp();
    }

    /** Whether the own rows under it can do without this cell. */
    boolean isRecalled(int column) {
        return view.sources.stream().anyMatch(source -> RecalledCells.forOwnRows(source.row, column) != null);
    }

    public boolean isOn(Spell spell) {
        return view.isOn(spell);
    }

    /** Whether it is an update of another row than the one that shows under this key. */
    public boolean isStale(Spell spell) {
        return view.isStale(spell);
    }

    /** The records that make up the row, with all their past. */
    public List<Row> records() {
        view.histories.thaw();
        return view.sources.stream()
                .map(source -> source.row)
                .filter(row -> view.histories.resolve(row.id(), view.isHeld).equals(view.id))
                .toList();
    }

    /** Visits the facts of other origins that only this peer's markers keep out of a cell, with the rows in which they are spelt. */
    public void forEachOverridden(int column, Stamp now, BiConsumer<RowId, Fact> visitor) {
        for (Row row : records()) {
            for (Derivation next : row.derivations()) {
                Fact fact = next.fact();
                if (fact.column() == column
                        && next.isVisible()
                        && next.isAtHome()
                        && !view.histories.policy.isOwn(fact.source())
                        && !row.cutters(fact, false).isEmpty()
                        && row.outlives(next, now)) {
                    visitor.accept(row.id(), fact);
                }
            }
        }
    }

    /** Whether nothing in it has come from another peer. */
    boolean isLocal() {
        return view.spells.stream().allMatch(spell -> spell.derivation().isLocal());
    }

    /** What a cell shows, or would if the row did. */
    public @Nullable Spell shown(int column) {
        return view.shown(column);
    }

    /** Whether the row has its value in this column only by a binding, and so goes wherever that goes. */
    public boolean isBound(int column) {
        int position = view.relation.keyPosition(column);
        if (position < 0) {
            Spell shown = view.shown(column);
            return shown != null && Names.isBindable(shown.fact().value());
        }
        return view.spells.stream()
                .filter(spell -> spell.column() == Relation.EXISTS && view.isOn(spell))
                .allMatch(spell -> Names.isBindable(spell.spelt().key().get(position)));
    }

    /** The bindings to real values by which rows with a placeholder in this key column come here, or would if they were there. */
    public List<Spell> bindings(int column) {
        List<Spell> found = new ArrayList<>(1);
        for (History source : view.sources) {
            RowId spelt = source.row.id();
            Value name = spelt.key().get(view.relation.keyPosition(column));
            Spell binding = view.histories.resolve(spelt, view.isHeld).equals(view.id)
                    ? view.histories.binding(name, view.isHeld)
                    : null;
            while (binding != null && !binding.value().isReal()) {
                binding = view.histories.binding(binding.value(), view.isHeld);
            }
            if (binding != null) {
                History alias = binding.history();
                alias.spells.stream()
                        .filter(spell -> spell.value().isReal() && alias.isOn(spell, view.isHeld, false))
                        .forEach(found::add);
            }
        }
        return found;
    }

    public boolean isChangedBy(Stamp transaction) {
        return view.sources.stream().anyMatch(history -> history.isChangedBy(transaction));
    }

    public boolean awaitsOwnDelete() {
        return view.awaitsOwnDelete();
    }
}
