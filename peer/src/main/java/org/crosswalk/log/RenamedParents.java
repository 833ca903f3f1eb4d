package org.crosswalk.log;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Inspection;
import org.crosswalk.admission.Overlay;
import org.crosswalk.admission.Reference;
import org.crosswalk.admission.Slot;
import org.crosswalk.admission.Spell;
import org.crosswalk.admission.Tables;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Relation;

/** Finds the derived parents to which a logged transaction has given another key or {@code UNIQUE} value. */
record RenamedParents(Tables tables, Admission admission, Transaction transaction) {
    /** The foreign keys by which such a parent, in these writes, has children, and none that this peer has entered or put there since. */
    Set<Reference> withDerivedChildren(List<Transaction.Write> writes) {
        Set<Integer> withHiddenRows = transaction.writes().stream()
                .filter(write -> write.entries().stream().anyMatch(this::hidesDerivedRow))
                .map(write -> write.row().owner())
                .collect(Collectors.toSet());
        return writes.stream()
                .filter(write -> write.row().isOfTable())
                .map(write -> admission.resolve(write.row()))
                .filter(row -> admission.inspect(row).seen().stream()
                        .anyMatch(spell -> renames(spell, row, withHiddenRows.contains(row.owner()))))
                .flatMap(parent -> tables.toChildren(tables.relation(parent)).stream()
                        .filter(reference -> hasOnlyDerivedChildren(parent, reference)))
                .collect(Collectors.toSet());
    }

    private boolean hidesDerivedRow(Entry entry) {
        return entry.column() == Relation.EXISTS
                && entry.isMarker()
                && entry.reference().origin() != transaction.stamp().origin();
    }

    /** A new key is a delete and an insert. */
    private boolean renames(Spell spell, RowId row, boolean replacesAnother) {
        if (!spell.isEnteredHere() || !spell.fact().source().equals(transaction.stamp())) {
            return false;
        }
        return spell.column() == Relation.EXISTS
                ? replacesAnother
                : spell.fact().is(Fact.PATCH)
                        && tables.relation(row).table().uniques().stream()
                                .anyMatch(unique -> unique.contains(spell.column()));
    }

    private boolean hasOnlyDerivedChildren(RowId parent, Reference reference) {
        Slot slot = reference.childrenOf(tables.get(parent));
        List<RowId> children = slot == null ? List.of() : new Overlay(tables, tables::get).find(slot);
        return !children.isEmpty()
                && children.stream().map(admission::inspect).noneMatch(child -> isPutThereHere(child, reference));
    }

    private boolean isPutThereHere(Inspection child, Reference reference) {
        return child.seen().stream()
                .anyMatch(spell -> spell.isEnteredHere()
                        && transaction.stamp().isBefore(spell.fact().source())
                        && (spell.column() == Relation.EXISTS
                                || reference.key().columns().contains(spell.column())));
    }
}
