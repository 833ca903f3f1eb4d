package org.crosswalk.log;

import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Tables;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.network.Table;
import org.crosswalk.plan.Identifier;
import org.crosswalk.plan.Names;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.protocol.Edit;
import org.crosswalk.request.Expectations;
import org.crosswalk.request.Intake;

/** Makes a transaction of a client's edits. */
public record Author(
        String self,
        Exchange.Parts parts,
        Tables tables,
        Admission admission,
        Runs runs,
        Recollections recollections,
        List<Identifier> identifiers,
        List<Identifier> merging,
        SetMultimap<Relation, Integer> naming,
        Set<Relation> sentWithoutParents,
        Names names) {
    public Author(
            String self, Exchange.Parts parts, Tables tables, Admission admission, Runs runs, Plan plan, Names names) {
        this(
                self,
                parts,
                tables,
                admission,
                runs,
                new Recollections(plan, parts, tables, admission),
                plan.identifiers(),
                plan.merging(),
                plan.namingColumns(),
                DerivedParents.childrenIn(plan),
                names);
    }

    /** Runs a transaction at this peer. It may change nothing but the rows and the batch. */
    public interface Stage {
        Admission.Result run(Transaction transaction);
    }

    /**
     * Checks the edits against the visible tables, and runs them on the stage, perhaps several times. The last run stays.
     *
     * @throws RefusedException if they are not sound; nothing has changed then
     */
    public Transaction apply(Intake.Accepted request, Stamp stamp, Stage stage) {
        List<Edit> edits = request.changes();
        Rehearsal rehearsal = new Rehearsal(parts, tables, admission, stage);
        if (edits.size() == 1 && edits.getFirst() instanceof Edit.Undo undo) {
            return new Undo(self, parts, tables, admission).apply(undo, stamp, rehearsal);
        }
        Spellings spellings = new Spellings(tables, admission, parts.catalogue(), merging, names);
        Editor editor = new Editor(tables, admission, new Fills(parts, admission, spellings));
        request.forEachChange((table, key) -> editor.get(relation(table), key), edit -> {
            if (!(edit instanceof Edit.OfRow ofRow)) {
                throw new RefusedException(Undo.REFUSED, "an undo must be the only edit of its transaction");
            }
            editor.apply(relation(ofRow.table()), ofRow);
        });
        if (edits.stream().anyMatch(edit -> edit instanceof Edit.Delete delete && delete.isOnlyExpected())) {
            refuseUnexpectedActions(request.expects(), editor);
        }
        editor.checkRestrictions();
        editor.drafts.forEach(
                (row, draft) -> Checks.draft(row, draft, tables, editor, merging, this::isWrittenByOwnMappings));
        Map<RowId, List<Entry>> entries = new LinkedHashMap<>();
        DerivedParents parents = new DerivedParents(sentWithoutParents, tables, parts.rows(), editor);
        editor.drafts.values().forEach(draft -> draft.isUnderDerivedParent = parents.hasOne(draft));
        editor.drafts.values().forEach(draft -> draft.naming = naming.get(draft.relation));
        editor.drafts.forEach(new Moves(tables, admission)::mark);
        editor.drafts.values().forEach(spellings::respell);
        editor.drafts.values().forEach(recollections::markSentWithChildren);
        runs.begin();
        editor.drafts.forEach(
                (row, draft) -> draft.addEntries(row, stamp, admission.inspect(row), parts.policy(), runs, entries));
        editor.drafts.values().forEach(draft -> editor.fills.supersede(draft, identifiers, names, editor));
        editor.drafts.forEach(editor.fills::keepName);
        editor.fills.addEntries(stamp, entries);
        List<Transaction.Write> writes = new ArrayList<>(entries.size());

        entries.forEach((row, ofRow) -> writes.add(new Transaction.Write(row, ofRow)));
        writes.addAll(recollections.of(editor, entries, stamp));
        Transaction applied = rehearsal.apply(new Transaction(stamp, writes), editor);
        runs.keep();
        return applied;
    }

    private void refuseUnexpectedActions(List<Edit.Expect> expects, Editor editor) {
        Set<RowId> expected = expects.stream()
                .map(expect -> RowId.of(relation(expect.table()), expect.key()))
                .collect(Collectors.toSet());
        editor.drafts.forEach((row, draft) -> {
            if (!draft.isNamed && draft.before != null && !expected.contains(row)) {
                Table table = draft.relation.table();
                throw new RefusedException(
                        Expectations.STALE,
                        table.describe(table.key(), row.key()) + " would be changed too, but was not expected");
            }
        });
    }

    private boolean isWrittenByOwnMappings(Relation table) {
        return parts.catalogue().network().mappings().stream()
                .filter(mapping ->
                        mapping.source().equals(self) && mapping.target().equals(self))
                .anyMatch(mapping ->
                        mapping.head().stream().anyMatch(atom -> atom.table().equals(table.table())));
    }

    private Relation relation(Table table) {
        return parts.catalogue().relation(self, table.name());
    }
}
