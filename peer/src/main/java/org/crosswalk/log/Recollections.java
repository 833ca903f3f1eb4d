package org.crosswalk.log;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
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
import org.crosswalk.plan.Body;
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
    private record Way(Body body, Rule.Cell cell) {}

    private record Cell(RowId row, int column) {}

    private final Exchange.Parts parts;
    private final Tables tables;
    private final Admission admission;
    private final ListMultimap<Relation, Way> ways = ArrayListMultimap.create();

    Recollections(Plan plan, Exchange.Parts parts, Tables tables, Admission admission) {
        this.parts = parts;
        this.tables = tables;
        this.admission = admission;
        for (Rule rule : plan.rules()) {
            rule.cells().stream()
                    .filter(cell -> !cell.recalled().isEmpty())
                    .forEach(cell -> ways.put(
                            rule.body().atoms().get(cell.carrier().atom()).relation(), new Way(rule.body(), cell)));
        }
    }

    /** The writes that go with these entries of these drafts. */
    List<Transaction.Write> of(Map<RowId, Draft> drafts, Map<RowId, List<Entry>> entries, Stamp stamp) {
        Map<Cell, Entry> recalled = new LinkedHashMap<>();
        entries.forEach((spelt, ofRow) -> {
            List<Way> ofTable = spelt.isOfTable() ? ways.get(tables.relation(spelt)) : List.of();
            for (Way way : ofTable) {
                if (ofRow.stream()
                        .anyMatch(entry -> isPatchOf(way.cell().carrier().column(), entry))) {
                    RowId id = admission.resolve(spelt);
                    Draft draft = drafts.get(id);
                    List<Value> row = draft == null ? null : draft.after;
                    if (row != null) {
                        recallOwn(way, id, spelt, ofRow, stamp, recalled);
                        recallParents(way, row, recalled);
                    }
                }
            }
        });
        Map<RowId, List<Entry>> byRow = new LinkedHashMap<>();
        recalled.forEach((cell, entry) -> {
            if (!isRecalled(cell, entry)) {
                Draft.add(byRow, cell.row(), entry);
            }
        });
        List<Transaction.Write> writes = new ArrayList<>();
        byRow.forEach((row, ofRow) -> writes.add(new Transaction.Write(row, ofRow)));
        return writes;
    }

    /** The patched row's cells are recalled as the transaction leaves them. */
    private void recallOwn(Way way, RowId id, RowId spelt, List<Entry> logged, Stamp stamp, Map<Cell, Entry> recalled) {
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

    private void recallParents(Way way, List<Value> patched, Map<Cell, Entry> recalled) {
        List<Body.Atom> atoms = way.body().atoms();
        Map<Integer, Value> slots = new HashMap<>();
        bind(atoms.get(way.cell().carrier().atom()), patched, slots);
        // Each parent comes after the row that refers to it.
        for (Rule.Read read : way.cell().recalled()) {
            Body.Atom atom = atoms.get(read.atom());
            RowId id = read.atom() == way.cell().carrier().atom() ? null : rowOf(atom, slots);
            List<Value> parent = id == null ? null : tables.get(id);
            Spell shown =
                    id == null || parent == null ? null : admission.inspect(id).shown(read.column());
            if (shown != null && parent != null) {
                bind(atom, parent, slots);
                recall(shown, recalled);
            }
        }
    }

    /** What some peer distrusts must not come to it as this peer's. */
    private void recall(Spell shown, Map<Cell, Entry> recalled) {
        Fact fact = shown.fact();
        int origin = fact.source().origin();
        boolean isSuspect = !fact.others().suspects().isEmpty()
                || (origin != parts.policy().self()
                        && parts.policy().distrustedSomewhere().contains(origin));
        if (!isSuspect && !fact.is(Fact.FAILED)) {
            recalled.putIfAbsent(
                    new Cell(shown.spelt(), fact.column()),
                    Entry.of(fact.column(), Entry.Kind.RECALLED, fact.value(), fact.source()));
        }
    }

    /** Whether the latest that the cell recalls says the same, so that a course is not logged with each of its grades. */
    private boolean isRecalled(Cell cell, Entry entry) {
        Row row = parts.rows().get(cell.row());
        return row.derivations().stream()
                .filter(next -> next.isAtHome() && row.isLiving(next))
                .map(Derivation::fact)
                .filter(fact -> fact.is(Fact.RECALLED) && fact.column() == cell.column())
                .max(Comparator.comparing(Fact::source))
                .filter(fact -> fact.value().equals(entry.value()))
                .isPresent();
    }

    private static boolean isPatchOf(int column, Entry entry) {
        return entry.column() == column && entry.isValue() && entry.patch();
    }

    private static void bind(Body.Atom atom, List<Value> row, Map<Integer, Value> slots) {
        atom.slots().forEach(slot -> slots.putIfAbsent(slot, row.get(atom.columnOf(slot))));
    }

    private static @Nullable RowId rowOf(Body.Atom atom, Map<Integer, Value> slots) {
        List<Value> key = new ArrayList<>();
        for (int slot : atom.key()) {
            Value value = slots.getOrDefault(slot, Value.NULL);
            if (value instanceof Value.Null) {
                return null;
            }
            key.add(atom.relation().type(atom.columnOf(slot)).fitOrKeep(value));
        }
        return RowId.of(atom.relation(), key);
    }
}
