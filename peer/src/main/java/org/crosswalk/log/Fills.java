package org.crosswalk.log;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Inspection;
import org.crosswalk.admission.Slot;
import org.crosswalk.admission.Spell;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.Policy;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Homes;
import org.crosswalk.plan.Identifier;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** The real ids that one local transaction gives to placeholders, for the first time or in place of wrong ones. */
final class Fills {
    /** {@code row} is the {@link OriginRow} that it is meant for, or merely mentioned if it is for whatever has the placeholder. */
    private record Fill(Value id, long row, boolean corrects) {}

    private final Exchange.Parts parts;
    private final Admission admission;
    private final Spellings spellings;
    private final Map<Value, Fill> bindings = new LinkedHashMap<>();
    private final List<Spell> overridden = new ArrayList<>(0);
    private final Set<Value> corrected = new HashSet<>();

    Fills(Exchange.Parts parts, Admission admission, Spellings spellings) {
        this.spellings = spellings;
        this.parts = parts;
        this.admission = admission;
    }

    /** Whether a real value in this key column of a visible row would be the id of a placeholder. */
    boolean isOpen(Relation relation, RowId row, int column) {
        boolean hasPlaceholder = Names.isBindable(row.key().get(relation.keyPosition(column)))
                || (!parts.rows().get(row).members().isEmpty() && isBound(row, column));
        return hasPlaceholder && Homes.isHome(relation, column, parts.catalogue());
    }

    /** Whether a visible row has its value in this column only by a binding. */
    boolean isBound(RowId row, int column) {
        return admission.inspect(row).isBound(column);
    }

    /** The key with the ids that earlier transactions have given to its placeholders. */
    RowId resolve(RowId row) {
        return admission.resolve(row);
    }

    /** Its echoes do not make it another peer's. */
    boolean isEnteredHere(RowId row) {
        return admission.inspect(row).seen().stream()
                .allMatch(spell -> spell.column() != Relation.EXISTS
                        || parts.policy().isOwn(spell.fact().source()));
    }

    /** The column must be {@linkplain #isOpen open}. */
    void fill(Relation relation, RowId row, int column, Value id) {
        Value old = row.key().get(relation.keyPosition(column));
        if (!old.isReal()) {
            spellings
                    .of(row, relation.keyPosition(column))
                    .forEach(
                            placeholder -> bindings.put(placeholder, new Fill(id, originRow(row, placeholder), false)));
            return;
        }
        corrected.add(old);
        for (Spell wrong : admission.inspect(row).bindings(column)) {
            overridden.add(wrong);
            Value placeholder = wrong.spelt().key().getFirst();
            bindings.put(placeholder, new Fill(id, originRow(row, placeholder), true));
        }
    }

    /** A derived row that is given other UNIQUE values keeps its name, under which its id and its own children are logged. */
    void keepName(RowId row, Draft draft) {
        if (draft.isInserted || !draft.changesName() || admission.inspect(row).isEnteredHere()) {
            return;
        }
        for (int position = 0; position < row.key().size(); position++) {
            spellings.ofChildren(row, position).forEach((placeholder, name) -> {
                if (admission.fillsOf(placeholder).isEmpty()) {
                    bindings.putIfAbsent(placeholder, new Fill(name, originRow(row, placeholder), false));
                }
            });
        }
    }

    /** A linked placeholder is named by a key at the origin, which another row may take. */
    private long originRow(RowId row, Value placeholder) {
        if (!Policy.isLinked(placeholder)) {
            return OriginRow.MENTIONED;
        }
        long[] rows = admission.inspect(row).seen().stream()
                .filter(spell ->
                        spell.column() == Relation.EXISTS && spell.spelt().key().contains(placeholder))
                .mapToLong(spell -> spell.fact().row())
                .filter(OriginRow::isKnown)
                .distinct()
                .toArray();
        return rows.length == 1 ? rows[0] : OriginRow.MENTIONED;
    }

    /** A key that was filled in for a row which has gone since is free. That row must not come back into its next owner. */
    void free(Relation relation, RowId row) {
        if (parts.rows().get(row).members().isEmpty()) {
            return;
        }
        Inspection inspection = admission.inspect(row);
        for (int column : relation.table().key()) {
            if (inspection.shown(Relation.EXISTS) == null && Homes.isHome(relation, column, parts.catalogue())) {
                inspection.bindings(column).stream()
                        .filter(Spell::isEnteredHere)
                        .forEach(overridden::add);
            }
        }
    }

    /** A row that takes the UNIQUE values which name a placeholder is what that stands for, whatever was filled in for it, unless the row with that id stays. */
    void supersede(Draft draft, List<Identifier> identifiers, Names names, Editor editor) {
        List<Value> row = draft.after;
        for (int i = 0; row != null && i < identifiers.size(); i++) {
            Identifier identifier = identifiers.get(i);
            Slot slot = identifier.relation().equals(draft.relation)
                    ? Slot.of(draft.relation, identifier.columns(), row)
                    : null;
            Value id = slot == null ? Value.NULL : row.get(identifier.id());
            if (slot != null && id.isReal() && !slot.holds(draft.before)) {
                Value name = names.name(Names.Sort.NAMED, identifier.role(), slot.values());
                Stream.concat(Stream.of(name), onceUnifiedWith(name))
                        .flatMap(placeholder -> admission.fillsOf(placeholder).stream())
                        .filter(fill -> !fill.value().equals(id) && !stays(identifier, row, fill.value(), editor))
                        .forEach(overridden::add);
            }
        }
    }

    /** The ids that rows with those values have come with, if another peer has named them. */
    private Stream<Value> onceUnifiedWith(Value name) {
        return Stream.concat(parts.rows().get(RowId.alias(name)).places().stream(), parts.index().naming(name).stream())
                .filter(row -> row.kind() == RowId.Kind.ALIAS)
                .map(alias -> alias.key().getFirst())
                .filter(other -> Names.isBindable(other) && !Policy.isLinked(other))
                .distinct();
    }

    private static boolean stays(Identifier identifier, List<Value> like, Value id, Editor editor) {
        List<Value> row = new ArrayList<>(like);
        row.set(identifier.id(), id);
        return editor.get(identifier.relation(), identifier.relation().keyOf(row)) != null;
    }

    /** Whether a row with this value in its key may have another key after the transaction. */
    boolean mayReplace(Value value) {
        return Names.isBindable(value) || corrected.contains(value);
    }

    void addEntries(Stamp stamp, Map<RowId, List<Entry>> entries) {
        overridden.forEach(spell -> Draft.add(entries, spell.spelt(), Entry.ending(spell.fact(), false)));
        bindings.forEach((placeholder, fill) -> {
            RowId alias = RowId.alias(placeholder);
            Draft.add(
                    entries,
                    alias,
                    new Entry(Fact.BINDING, Entry.Kind.VALUE, fill.id(), stamp, false, fill.corrects(), fill.row()));
            // Of two first fills the earlier wins, and this peer may have made one that is held, or that its old copy
            // lacks.
            if (!fill.corrects()) {
                Draft.add(entries, alias, Entry.clearing(Fact.BINDING, fill.row(), stamp));
            }
        });
    }
}
