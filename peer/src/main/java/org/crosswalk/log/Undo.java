package org.crosswalk.log;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Overlay;
import org.crosswalk.admission.Reference;
import org.crosswalk.admission.Slot;
import org.crosswalk.admission.Spell;
import org.crosswalk.admission.Tables;
import org.crosswalk.admission.Violation;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Catalogue;
import org.crosswalk.plan.CellFlows;
import org.crosswalk.plan.Homes;
import org.crosswalk.plan.Relation;
import org.crosswalk.protocol.Edit;
import org.crosswalk.protocol.Hold;
import org.crosswalk.value.Value;

/** Takes back a logged transaction: its values end, and what it overrode or deleted counts again. */
record Undo(String self, Exchange.Parts parts, Tables tables, Admission admission) {
    static final String REFUSED = "cannot_undo";

    /** Returns the transaction {@code stamp} that it has made of the edit, unless that is refused. */
    Transaction apply(Edit.Undo edit, Stamp stamp, Rehearsal rehearsal) {
        Transaction undone = find(edit.transaction());
        List<Transaction.Write> writes = new ArrayList<>();
        for (Transaction.Write write : undone.writes()) {
            if (isChosen(edit, write.row())
                    && !write.entries().isEmpty()
                    && !write.isRecollection()
                    && !isUndone(write.row(), undone.stamp())) {
                write.entries().forEach(entry -> requireUndoable(write.row(), entry, edit.transaction()));
                requireNoLaterEdit(write, undone.stamp(), stamp);
                writes.add(new Transaction.Write(
                        write.row(),
                        write.entries().stream()
                                .map(entry -> Entry.of(entry.column(), Entry.Kind.UNDO, Value.NULL, undone.stamp()))
                                .distinct()
                                .toList()));
            }
        }
        if (writes.isEmpty()) {
            throw refusal(
                    edit.transaction() + " has left nothing to undo" + (edit.table() == null ? "" : " in that row"));
        }
        Map<RowId, List<Entry>> echoes = new LinkedHashMap<>();
        writes.stream()
                .filter(write -> write.row().isOfTable())
                .forEach(write -> addEchoedChildren(admission.resolve(write.row()), undone.stamp(), echoes));
        echoes.forEach(
                (row, markers) -> requireNoLaterEdit(new Transaction.Write(row, markers), undone.stamp(), stamp));
        writes.stream()
                .filter(write -> write.row().isOfTable())
                .forEach(write -> addEchoes(write, undone.stamp(), echoes));
        return rehearsal.apply(new Transaction(stamp, writes).with(echoes), (_, run) -> {
            for (Stamp held : run.newlyHeld()) {
                Hold hold = requireNonNull(admission.holdOn(held));
                if (!held.equals(stamp) || !mayBeFilledFromUpstream(hold, writes)) {
                    throw new RefusedException(hold.reason(), hold.message());
                }
            }
            writes.forEach(write -> requireKeyFree(write, undone.stamp(), stamp));
            return null;
        });
    }

    private void requireNoLaterEdit(Transaction.Write write, Stamp undone, Stamp undo) {
        Stamp later = new LaterEdits(parts, admission, undo).latest(write, undone);
        if (later != null) {
            throw refusal("%s has edited %s since; undo that first"
                    .formatted(later.name(parts.catalogue()), describe(write.row())));
        }
    }

    /** What has come back of a value may be spelt in another row, under a placeholder. It must not stand in for that value. */
    private void addEchoes(Transaction.Write write, Stamp undone, Map<RowId, List<Entry>> markers) {
        Set<Integer> columns = write.entries().stream().map(Entry::column).collect(Collectors.toSet());
        for (Spell spell : admission.inspect(admission.resolve(write.row())).seen()) {
            if (spell.fact().source().equals(undone)
                    && !spell.isEnteredHere()
                    && (columns.contains(Relation.EXISTS) || columns.contains(spell.column()))) {
                Draft.add(markers, spell.spelt(), Entry.of(spell.column(), Entry.Kind.UNDO, Value.NULL, undone));
            }
        }
    }

    /**
     * An inserted row can come back from a neighbour with children, as a student does with an empty address. They would go only once
     * the undo has been there, and until then stand in its way.
     */
    private void addEchoedChildren(RowId parent, Stamp undone, Map<RowId, List<Entry>> markers) {
        Set<Long> origins = originRowsIfOnlyOf(undone, parent);
        for (Reference reference :
                origins.isEmpty() ? List.<Reference>of() : tables.toChildren(tables.relation(parent))) {
            Slot slot = reference.childrenOf(tables.get(parent));
            for (RowId child : slot == null ? List.<RowId>of() : new Overlay(tables, tables::get).find(slot)) {
                Set<Long> its = originRowsIfOnlyOf(undone, child);
                List<Spell> existences = existences(child);
                if (!its.isEmpty()
                        && origins.containsAll(its)
                        && existences.stream()
                                .noneMatch(spell -> spell.isEnteredHere() || markers.containsKey(spell.spelt()))) {
                    existences.forEach(spell -> Draft.add(
                            markers, spell.spelt(), Entry.of(Relation.EXISTS, Entry.Kind.UNDO, Value.NULL, undone)));
                    addEchoedChildren(child, undone, markers);
                }
            }
        }
    }

    /** The rows of a transaction that a row comes of; none if it has any other support. */
    private Set<Long> originRowsIfOnlyOf(Stamp transaction, RowId row) {
        List<Fact> facts = existences(row).stream().map(Spell::fact).toList();
        return facts.stream().allMatch(fact -> fact.source().equals(transaction) && OriginRow.isKnown(fact.row()))
                ? facts.stream().map(Fact::row).collect(Collectors.toSet())
                : Set.of();
    }

    private List<Spell> existences(RowId row) {
        return admission.inspect(row).seen().stream()
                .filter(spell -> spell.column() == Relation.EXISTS)
                .toList();
    }

    private Transaction find(String id) {
        Stamp stamp = Stamp.named(id, parts.catalogue().network());
        if (stamp != null && !parts.policy().isOwn(stamp)) {
            throw refusal("only " + parts.catalogue().peer(stamp.origin()) + " can undo " + id);
        }
        Transaction logged = stamp == null ? null : Log.stored(stamp.clock(), parts);
        if (logged == null) {
            throw refusal(self + " has committed no transaction " + id);
        }
        return logged;
    }

    /** A row that was edited under a placeholder may show under the key that this now stands for. */
    private boolean isChosen(Edit.Undo edit, RowId logged) {
        Table table = edit.table();
        if (table == null) {
            return true;
        }
        RowId chosen = RowId.of(parts.catalogue().relation(self, table.name()), edit.key());
        return logged.equals(chosen)
                || parts.rows().get(logged).places().stream().anyMatch(chosen::equals)
                || (!logged.isOfTable() && isSpeltWith(chosen, logged.key().getFirst()));
    }

    /** A fill belongs to the row whose own id it gives, and not to those that refer to that one or have the same number. */
    private boolean isSpeltWith(RowId row, Value placeholder) {
        Relation relation = tables.relation(row);
        return admission.inspect(row).records().stream()
                .map(record -> record.id().key().indexOf(placeholder))
                .anyMatch(position -> position >= 0
                        && !Homes.refers(relation, relation.table().key().get(position)));
    }

    private boolean isUndone(RowId row, Stamp transaction) {
        return parts.rows().get(row).markers().stream()
                .anyMatch(marker -> marker.isUndo() && marker.target().equals(transaction));
    }

    private void requireUndoable(RowId row, Entry entry, String id) {
        if (entry.kind() == Entry.Kind.UNDO) {
            throw refusal(id + " is an undo itself; make the edit again instead");
        }
        if (entry.kind() == Entry.Kind.ERASE
                && parts.policy().mayErase(tables.relation(row), entry.reference(), entry.row())) {
            throw refusal(
                    "%s accepts the deletes of %s, so %s deletes at the origin too; enter the values again instead"
                            .formatted(parts.catalogue().peer(entry.reference().origin()), self, id));
        }
    }

    /** A deleted row must not come back into one that has taken its key since. */
    private void requireKeyFree(Transaction.Write write, Stamp undone, Stamp undo) {
        if (write.entries().stream().noneMatch(entry -> entry.column() == Relation.EXISTS)) {
            return;
        }
        List<Spell> existences = existences(admission.resolve(write.row()));
        List<Fact> revived = existences.stream()
                .filter(spell -> spell.start().stamp().equals(undo))
                .map(Spell::fact)
                .toList();
        for (Spell other : existences) {
            Fact fact = other.fact();
            // A row that is only gathered or mentioned is no other row than its key says.
            if (!revived.isEmpty()
                    && OriginRow.isKnown(fact.row())
                    && undone.isBefore(fact.source())
                    && revived.stream().noneMatch(back -> back.row() == fact.row())) {
                throw refusal("%s has entered another row as %s since"
                        .formatted(fact.source().name(parts.catalogue()), describe(write.row())));
            }
        }
    }

    private String describe(RowId row) {
        if (!row.isOfTable()) {
            return "the same id";
        }
        Table table = parts.catalogue().relation(row.owner()).table();
        return table.describe(table.key(), admission.resolve(row).key());
    }

    /** A value that lost upstream to the undone one is back only once the undo has been there, so a gap is waited out. */
    private boolean mayBeFilledFromUpstream(Hold hold, List<Transaction.Write> writes) {
        if (!hold.reason().equals(Violation.Reason.NOT_NULL.code())) {
            return false;
        }
        Catalogue catalogue = parts.catalogue();
        CellFlows flows = new CellFlows(catalogue);
        Relation held = catalogue.relation(self, hold.table().name());
        return writes.stream()
                .anyMatch(write -> !write.row().isOfTable()
                        || write.entries().stream()
                                .anyMatch(entry -> flows.decides(
                                        new CellFlows.Cell(tables.relation(write.row()), entry.column()), held)));
    }

    private static RefusedException refusal(String message) {
        return new RefusedException(REFUSED, message);
    }
}
