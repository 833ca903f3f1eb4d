package org.crosswalk.log;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ListMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Spell;
import org.crosswalk.admission.Tables;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.RecalledCells;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Logs what mappings take from an edited row's relatives, so that the edit stays at the other peers when those end here. An own row
 * under a derived parent needs that parent's cells, such as a student's number. A patch of a parent needs the children that it travels with.
 */
final class RecalledRelatives {
    /** Further children are left to {@link LateRecollections}. */
    private static final int MOST_CHILDREN = 1000;

    private record Cell(RowId row, int column) {}

    private final Exchange.Parts parts;
    private final Tables tables;
    private final Admission admission;
    private final ListMultimap<Relation, RecallingCell> ofOwnRows;
    private final ListMultimap<Relation, RecallingCell> ofPatches;
    private final Set<Relation> parents = new HashSet<>();

    RecalledRelatives(Plan plan, Exchange.Parts parts, Tables tables, Admission admission) {
        this.parts = parts;
        this.tables = tables;
        this.admission = admission;
        ofOwnRows = RecallingCell.in(plan.rules(), carries -> carries == Rule.Carries.OWN_ROWS);
        ofPatches = RecallingCell.in(plan.rules(), carries -> carries == Rule.Carries.PATCHES_WITH_CHILDREN);
        for (RecallingCell each : ofOwnRows.values()) {
            each.cell()
                    .recalled()
                    .forEach(read -> parents.add(
                            each.rule().body().atoms().get(read.atom()).relation()));
        }
    }

    void markSentWithChildren(Draft draft) {
        ofPatches.get(draft.relation).stream()
                .mapToInt(each -> each.cell().carrier().column())
                .filter(column -> column != Relation.EXISTS)
                .forEach(draft.sentWithChildren::set);
    }

    /** The writes that go with an editor's drafts. */
    List<Transaction.Write> of(Editor editor, Stamp stamp) {
        Set<Cell> cells = new LinkedHashSet<>();
        editor.drafts.forEach((id, draft) -> addParents(id, draft, editor, cells));
        cells.removeIf(cell -> valueOf(cell, editor).equals(recalled(cell)));
        Set<Cell> ofChildren = new LinkedHashSet<>();
        editor.drafts.forEach((id, draft) -> addChildren(id, draft, editor, ofChildren));
        Map<Cell, Entry> entries = new LinkedHashMap<>();
        cells.forEach(cell -> add(cell, editor, stamp, Map.of(), entries));
        Map<Value, Value> spellings = ofChildren.isEmpty() ? Map.of() : spellingsOfPatches(editor);
        ofChildren.forEach(cell -> add(cell, editor, stamp, spellings, entries));
        Map<RowId, List<Entry>> byRow = new LinkedHashMap<>();
        entries.forEach((cell, entry) -> Draft.add(byRow, cell.row(), entry));
        return byRow.entrySet().stream()
                .map(row -> new Transaction.Write(row.getKey(), row.getValue()))
                .toList();
    }

    /** The placeholders under which patches were logged, by those that their rows show. What makes the two one may end. */
    private static Map<Value, Value> spellingsOfPatches(Editor editor) {
        Map<Value, Value> spellings = new HashMap<>();
        editor.drafts.forEach((id, draft) -> {
            RowId home = draft.updatedIn;
            for (int i = 0; home != null && i < id.key().size(); i++) {
                if (!id.key().get(i).isReal()) {
                    spellings.put(id.key().get(i), home.key().get(i));
                }
            }
        });
        return spellings;
    }

    private void add(Cell cell, Editor editor, Stamp stamp, Map<Value, Value> spellings, Map<Cell, Entry> entries) {
        Entry entry = entry(cell, editor, stamp);
        if (entry != null) {
            UnaryOperator<Value> spelt = value -> spellings.getOrDefault(value, value);
            RowId row = RowId.of(
                    tables.relation(cell.row()),
                    cell.row().key().stream().map(spelt).toList());
            entries.putIfAbsent(
                    new Cell(row, cell.column()),
                    Entry.recalling(cell.column(), spelt.apply(entry.value()), entry.reference(), entry.row()));
        }
    }

    private void addParents(RowId id, Draft draft, Editor editor, Set<Cell> cells) {
        List<Value> row = draft.after;
        if (row != null && draft.isUnderDerivedParent && isOwn(id, editor)) {
            for (RecallingCell each : ofOwnRows.get(draft.relation)) {
                each.forEachOfParents(
                        each.edited(), row, editor::get, (parent, column) -> cells.add(new Cell(parent, column)));
            }
        }
        if (row != null && parents.contains(draft.relation)) {
            // What has been recalled of a parent follows this peer's own edits of it.
            draft.written.stream()
                    .mapToObj(column -> new Cell(id, column))
                    .filter(cell -> recalled(cell) != null)
                    .forEach(cells::add);
        }
    }

    private void addChildren(RowId id, Draft draft, Editor editor, Set<Cell> cells) {
        for (RecallingCell each : ofPatches.get(draft.relation)) {
            int column = each.cell().carrier().column();
            if (draft.after == null
                    || column == Relation.EXISTS
                    || !draft.written.get(column)
                    || draft.clears(column)
                    || isOwn(id, editor)) {
                continue;
            }
            int child = each.child();
            for (RowId row : each.children(id, editor::get, editor.overlay, MOST_CHILDREN)
                    .filter(row -> !isOwn(row, editor))
                    .limit(each.standsForChild() ? MOST_CHILDREN : 1)
                    .toList()) {
                each.cell().recalled().stream()
                        .filter(read -> read.atom() == child)
                        .forEach(read -> cells.add(new Cell(row, read.column())));
                each.forEachOfParents(
                        child,
                        requireNonNull(editor.get(row)),
                        editor::get,
                        (parent, its) -> cells.add(new Cell(parent, its)));
            }
        }
    }

    private boolean isOwn(RowId row, Editor editor) {
        Draft draft = editor.drafts.get(row);
        return (draft != null && draft.isInserted) || admission.inspect(row).isEnteredHere();
    }

    /** Of a cell as the transaction leaves it; null if that may not be recalled. */
    private @Nullable Entry entry(Cell cell, Editor editor, Stamp stamp) {
        Draft draft = editor.drafts.get(cell.row());
        boolean isExistence = cell.column() == Relation.EXISTS;
        boolean isWritten = draft != null && !isExistence && (draft.isInserted || draft.written.get(cell.column()));
        Spell shown = isWritten ? null : admission.inspect(cell.row()).shown(cell.column());
        if (shown == null) {
            return isExistence ? null : Entry.recalling(cell.column(), valueOf(cell, editor), stamp, OriginRow.NONE);
        }
        Fact fact = shown.fact();
        return Recollections.mayRecall(fact) && (!isExistence || OriginRow.isKnown(fact.row()))
                ? Entry.recalling(
                        cell.column(), valueOf(cell, editor), fact.source(), isExistence ? fact.row() : OriginRow.NONE)
                : null;
    }

    private @Nullable Value recalled(Cell cell) {
        return RecalledCells.forOwnRows(parts.rows().get(cell.row()), cell.column());
    }

    private static Value valueOf(Cell cell, Editor editor) {
        return cell.column() == Relation.EXISTS
                ? Entry.TRUE
                : requireNonNull(editor.get(cell.row())).get(cell.column());
    }
}
