package org.crosswalk.log;

import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Spell;
import org.crosswalk.admission.Tables;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Copies;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;
import org.jspecify.annotations.Nullable;

/**
 * Logs, with a patch, the cells by which it finds its way home, such as the code of its course. Those were derived, and go when
 * an enrolment ends. The grade must not go with them.
 */
public final class Recollections {
    private record Cell(RowId row, int column) {}

    private final Exchange.Parts parts;
    private final Tables tables;
    private final Admission admission;
    private final ListMultimap<Relation, RecallingCell> ways;
    private final RecalledRelatives relatives;
    private final UnflaggedRows unflagged;

    Recollections(Plan plan, Exchange.Parts parts, Tables tables, Admission admission) {
        this.parts = parts;
        this.tables = tables;
        this.admission = admission;
        List<Rule> rules = new ArrayList<>(plan.rules());
        rules.addAll(new Copies(
                        parts.catalogue(), parts.catalogue().peer(parts.policy().self()))
                .neighboursRules());
        ways = RecallingCell.in(rules, carries -> !carries.needsCurrentValues());
        relatives = new RecalledRelatives(plan, parts, tables, admission);
        unflagged = new UnflaggedRows(plan, parts.rows(), tables, admission);
    }

    void markSentWithChildren(Draft draft) {
        relatives.markSentWithChildren(draft);
    }

    /** The writes that go with these entries of an editor's drafts. */
    List<Transaction.Write> of(Editor editor, Map<RowId, List<Entry>> entries, Stamp stamp) {
        Map<Cell, Entry> recalled = new LinkedHashMap<>();
        Map<Cell, Entry> recalledAnew = new LinkedHashMap<>();
        entries.forEach((spelt, ofRow) -> {
            List<RecallingCell> ofTable = spelt.isOfTable() ? ways.get(tables.relation(spelt)) : List.of();
            for (RecallingCell way : ofTable) {
                if (ofRow.stream()
                        .anyMatch(entry -> isPatchOf(way.cell().carrier().column(), entry))) {
                    RowId id = admission.resolve(spelt);
                    Draft draft = editor.drafts.get(id);
                    List<Value> row = draft == null ? null : draft.after;
                    if (row != null) {
                        Map<Cell, Entry> into = way.rule().carries().needsOwnRecollections() ? recalledAnew : recalled;
                        recallOwn(way, id, spelt, ofRow, stamp, into);
                        way.forEachOfParents(
                                way.edited(),
                                row,
                                tables::get,
                                (parent, column) ->
                                        recall(admission.inspect(parent).shown(column), into));
                    }
                }
            }
        });
        Map<RowId, List<Entry>> byRow = new LinkedHashMap<>();
        recalled.entrySet().removeIf(cell -> isRecalled(cell.getKey(), cell.getValue()));
        recalled.putAll(recalledAnew);
        recalled.forEach((cell, entry) -> Draft.add(byRow, cell.row(), entry));
        List<Transaction.Write> writes = new ArrayList<>();
        byRow.forEach((row, ofRow) -> writes.add(new Transaction.Write(row, ofRow)));
        writes.addAll(relatives.of(editor, stamp));
        editor.drafts.forEach((id, draft) -> unflagged.write(id, draft).ifPresent(writes::add));
        return writes;
    }

    /** The patched row's cells are recalled as the transaction leaves them. */
    private void recallOwn(
            RecallingCell way, RowId id, RowId spelt, List<Entry> logged, Stamp stamp, Map<Cell, Entry> recalled) {
        for (Rule.Read read : way.cell().recalled()) {
            if (read.atom() == way.cell().carrier().atom()) {
                int column = read.column();
                List<Entry> edits = logged.stream()
                        .filter(entry -> entry.column() == column)
                        .toList();
                Spell shown = edits.isEmpty() ? admission.inspect(id).shown(column) : null;
                if (shown != null) {
                    recall(shown, recalled);
                } else {
                    Value value = edits.stream()
                            .filter(entry -> !entry.isMarker())
                            .map(Entry::value)
                            .findFirst()
                            .orElse(Value.NULL);
                    recalled.put(new Cell(spelt, column), Entry.of(column, Entry.Kind.RECALLED, value, stamp));
                }
            }
        }
    }

    private void recall(@Nullable Spell shown, Map<Cell, Entry> recalled) {
        if (shown != null && mayRecall(shown.fact())) {
            Fact fact = shown.fact();
            recalled.putIfAbsent(
                    new Cell(shown.spelt(), fact.column()),
                    Entry.of(fact.column(), Entry.Kind.RECALLED, fact.value(), fact.source()));
        }
    }

    /** What some peer distrusts must not come to it as this peer's, and an entry names only the source of what it recalls. */
    static boolean mayRecall(Fact fact) {
        return !fact.is(Fact.FAILED) && fact.others().suspects().isEmpty();
    }

    /** Whether the latest that the cell recalls says the same, so that a course is not logged with each of its grades. */
    private boolean isRecalled(Cell cell, Entry entry) {
        Row row = parts.rows().get(cell.row());
        return row.derivations().stream()
                .filter(next -> next.isLogged() && row.isLiving(next))
                .map(Derivation::fact)
                .filter(fact ->
                        fact.is(Fact.RECALLED) && !fact.isRecalledWhileCurrent() && fact.column() == cell.column())
                .max(Comparator.comparing(Fact::source))
                .filter(fact -> fact.value().equals(entry.value()))
                .isPresent();
    }

    private static boolean isPatchOf(int column, Entry entry) {
        return entry.column() == column && entry.isValue() && entry.patch();
    }
}
