package org.crosswalk.log;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.crosswalk.admission.Admission;
import org.crosswalk.admission.Inspection;
import org.crosswalk.admission.Overlay;
import org.crosswalk.admission.Spell;
import org.crosswalk.admission.Tables;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Exchange;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.RecalledCells;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Transaction;
import org.crosswalk.plan.Ids;
import org.crosswalk.plan.Plan;
import org.crosswalk.plan.Relation;
import org.crosswalk.plan.Rule;
import org.crosswalk.value.Value;

/**
 * Finds what the rules would recall for the edits in a row, and no edit has logged: the patch was made at another peer or before
 * the rule, its parent has more children than were logged with it, or another peer has changed a cell that was recalled.
 */
final class MissingRecollections {
    /** A value can return to its cell by an undo. One that returns this often may do so because it is recalled. */
    private static final int MOST_RETURNS = 100;

    private record Cell(RowId row, int column, boolean isCurrent) {}

    private final Exchange.Parts parts;
    private final Tables tables;
    private final Admission admission;

    /** By the table of the patched row. */
    private final ListMultimap<Relation, RecallingCell> ofPatches;

    private final ListMultimap<Relation, RecallingCell> ofOwnRows;

    /** The cells that send a parent's patch in each of its children, by the children's table. */
    private final ListMultimap<Relation, RecallingCell> inChildren = ArrayListMultimap.create();

    private final Set<Relation> concerned = new HashSet<>();
    private final Map<Cell, Entry> found = new LinkedHashMap<>();

    MissingRecollections(Plan plan, Exchange.Parts parts, Tables tables, Admission admission) {
        this.parts = parts;
        this.tables = tables;
        this.admission = admission;
        ofPatches = RecallingCell.in(plan.rules(), carries -> carries != Rule.Carries.OWN_ROWS);
        ofPatches.values().stream()
                .filter(RecallingCell::standsForChild)
                .forEach(way -> inChildren.put(way.relation(way.child()), way));
        ofOwnRows = RecallingCell.in(plan.rules(), carries -> carries == Rule.Carries.OWN_ROWS);
        concerned.addAll(ofOwnRows.keySet());
        concerned.addAll(ofPatches.keySet());
        RecallingCell.in(plan.rules(), _ -> true)
                .values()
                .forEach(way -> way.cell().recalled().forEach(read -> concerned.add(way.relation(read.atom()))));
    }

    /** Whether anything can be missing for the rows of a table. */
    boolean concerns(Relation table) {
        return concerned.contains(table);
    }

    /** A quick test, which nearly all rows fail. */
    boolean mayLack(RowId row) {
        Relation table = tables.relation(row);
        return concerns(table)
                && (has(row, Fact.PATCH | Fact.RECALLED)
                        || inChildren.get(table).stream()
                                .map(way -> way.editedRow(tables.get(row), tables::get))
                                .anyMatch(parent -> parent != null && has(parent, Fact.PATCH)));
    }

    /** Notes what a row lacks. */
    void look(RowId id) {
        Inspection row = admission.inspectWithPast(id);
        for (RecallingCell way : ofPatches.get(tables.relation(id))) {
            for (Spell patch : patches(row, way)) {
                if (way.rule().carries() != Rule.Carries.PATCHES_WITH_CHILDREN) {
                    recall(way, way.edited(), id, patch);
                } else if (!way.standsForChild()) {
                    children(way, id, 1).limit(1).forEach(child -> recall(way, way.child(), child, patch));
                }
            }
        }
        for (RecallingCell way : inChildren.get(tables.relation(id))) {
            RowId parent = row.isEnteredHere() ? null : way.editedRow(row.values(), tables::get);
            if (parent != null) {
                patches(admission.inspect(parent), way).forEach(patch -> recall(way, way.child(), id, patch));
            }
        }
        renew(id, row);
    }

    /** Notes what an own row lacks of its parents, if it is older than the rules that recall those. */
    void lookAtParents(RowId id) {
        List<RecallingCell> ways = ofOwnRows.get(tables.relation(id));
        List<Value> row = ways.isEmpty() ? null : tables.get(id);
        if (row == null
                || facts(id)
                        .noneMatch(fact -> fact.column() == Relation.EXISTS
                                && fact.isOfOwnRowAt(parts.policy().self()))) {
            return;
        }
        Set<Cell> cells = new LinkedHashSet<>();
        ways.forEach(way -> way.forEachOfParents(
                way.edited(), row, tables::get, (parent, column) -> cells.add(new Cell(parent, column, true))));
        if (cells.stream().allMatch(cell -> admission.inspect(cell.row()).isEnteredHere())) {
            return;
        }
        for (Cell cell : cells) {
            Spell shown = admission.inspect(cell.row()).shown(cell.column());
            if (shown != null && RecalledCells.forOwnRows(parts.rows().get(cell.row()), cell.column()) == null) {
                add(cell.row(), shown, true);
            }
        }
    }

    /** For each patch of a row that goes home in each of its children, those children. They are found as the stream is read. */
    List<Map.Entry<Stamp, Stream<RowId>>> childrenByPatch(RowId id) {
        List<Map.Entry<Stamp, Stream<RowId>>> all = new ArrayList<>();
        for (RecallingCell way : ofPatches.get(tables.relation(id))) {
            if (way.standsForChild()) {
                patches(admission.inspect(id), way)
                        .forEach(patch -> all.add(Map.entry(
                                patch.fact().source(),
                                Stream.of(id).flatMap(row -> children(way, row, Integer.MAX_VALUE)))));
            }
        }
        return all;
    }

    /** The writes of all that has been noted since the last call. */
    List<Transaction.Write> take() {
        Map<RowId, List<Entry>> byRow = new LinkedHashMap<>();
        List<Transaction.Write> writes = new ArrayList<>();
        // A write has one entry for a cell, since they would have one token.
        for (boolean isCurrent : List.of(false, true)) {
            found.forEach((cell, entry) -> {
                if (cell.isCurrent() == isCurrent) {
                    Draft.add(byRow, cell.row(), entry);
                }
            });
            byRow.forEach((row, entries) -> writes.add(new Transaction.Write(row, entries)));
            byRow.clear();
        }
        found.clear();
        return writes;
    }

    private Stream<RowId> children(RecallingCell way, RowId parent, int most) {
        return way.children(parent, tables::get, new Overlay(tables, tables::get), most)
                .filter(child -> !admission.inspect(child).isEnteredHere());
    }

    /** Those that may have further to go by this cell. One that was joined in lasts only while its sender has the row. */
    private List<Spell> patches(Inspection row, RecallingCell way) {
        int target = Ids.of(way.target().peer());
        boolean isOfParent = way.rule().carries() == Rule.Carries.PATCHES_OF_PARENTS;
        return row.isEnteredHere()
                ? List.of()
                : row.lastingPatches(way.cell().carrier().column()).stream()
                        .filter(patch -> patch.derivation().isLocal()
                                || (patch.derivation().sender() != target
                                        && patch.fact().source().origin() != target))
                        .filter(patch -> !patch.fact().reference().equals(Stamp.LAST))
                        .filter(patch ->
                                !isOfParent || OriginRow.isKnown(patch.fact().row()))
                        .toList();
    }

    /** Notes the cells that a way recalls of the row of one of its atoms, and of that row's parents. */
    private void recall(RecallingCell way, int atom, RowId id, Spell patch) {
        List<Value> row = lastValues(id, patch);
        way.cell().recalled().stream()
                .filter(read -> read.atom() == atom)
                .forEach(read -> recall(way, id, read.column(), patch));
        way.forEachOfParents(
                atom, row, parent -> lastValues(parent, patch), (parent, column) -> recall(way, parent, column, patch));
    }

    private void recall(RecallingCell way, RowId id, int column, Spell patch) {
        Rule.Carries carries = way.rule().carries();
        Predicate<Fact> willDo =
                recalled -> !carries.needsOwnRecollections() || RecalledCells.isFor(recalled, patch.fact());
        Inspection row = admission.inspectWithPast(id);
        Spell last = row.last(column, spell -> isEcho(spell, patch));
        if (last != null
                && (!carries.needsOwnRecollections()
                        || !patch.fact().source().isBefore(last.fact().source()))
                && recalled(id, column, carries.needsCurrentValues()).noneMatch(willDo)) {
            add(id, last, carries.needsCurrentValues());
        }
    }

    /** What has been recalled follows the cell, or an old code would come back when the course ends. */
    private void renew(RowId id, Inspection row) {
        for (int column = 0; column < tables.relation(id).table().columns().size(); column++) {
            Spell shown = row.values() == null ? null : row.shown(column);
            if (shown != null && !shown.fact().is(Fact.STOPGAP) && !isEchoOfPatch(shown, row)) {
                renew(id, shown, false);
                renew(id, shown, true);
            }
        }
    }

    private void renew(RowId id, Spell shown, boolean isCurrent) {
        List<Fact> recalled = recalled(id, shown.column(), isCurrent).toList();
        Predicate<Fact> saysSame = fact -> admission.resolve(fact.value()).equals(shown.value())
                || fact.value().equals(shown.fact().value());
        boolean isOutdated = recalled.stream()
                .max(Comparator.comparing(Fact::source))
                .filter(saysSame.negate())
                .isPresent();
        long returns = recalled.stream()
                .filter(fact -> fact.reference().equals(shown.fact().source()))
                .count();
        if (isOutdated && returns < MOST_RETURNS) {
            add(id, shown, isCurrent);
        }
    }

    /** Whether a patch has come back in it. What the patch needs on its way is what was there without that. */
    private static boolean isEcho(Spell spell, Spell patch) {
        return spell.derivation().root() == patch.derivation().root();
    }

    /** Whether it has come of an own patch, or of any in another cell of its row. */
    private boolean isEchoOfPatch(Spell spell, Inspection row) {
        Fact fact = spell.fact();
        return (fact.is(Fact.PATCH) && parts.policy().isOwn(fact.source()) && !spell.isEnteredHere())
                || row.seen().stream()
                        .anyMatch(other -> other.column() != spell.column()
                                && other.fact().is(Fact.PATCH)
                                && other.fact().conversions() < spell.fact().conversions()
                                && isEcho(spell, other));
    }

    private void add(RowId id, Spell spell, boolean isCurrent) {
        Fact fact = spell.fact();
        int column = fact.column();
        if (!Recollections.mayRecall(fact)) {
            return;
        }
        if (!isCurrent) {
            found.putIfAbsent(
                    new Cell(spell.spelt(), column, false),
                    Entry.of(column, Entry.Kind.RECALLED, fact.value(), fact.source()));
        } else if (column != Relation.EXISTS || OriginRow.isKnown(fact.row())) {
            found.putIfAbsent(
                    new Cell(id, column, true),
                    Entry.recalling(
                            column,
                            spell.value(),
                            fact.source(),
                            column == Relation.EXISTS ? fact.row() : OriginRow.NONE));
        }
    }

    private Stream<Fact> recalled(RowId row, int column, boolean isCurrent) {
        return facts(row)
                .filter(fact -> fact.is(Fact.RECALLED)
                        && fact.column() == column
                        && fact.isRecalledWhileCurrent() == isCurrent);
    }

    private boolean has(RowId row, int flags) {
        return facts(row).anyMatch(fact -> fact.is(flags));
    }

    /** Those of a row, and of the rows that bindings have led to it. */
    private Stream<Fact> facts(RowId row) {
        return Stream.concat(Stream.of(row), parts.rows().get(row).members().stream())
                .flatMap(each -> parts.rows().get(each).derivations().stream())
                .filter(next -> next.parent() == null)
                .map(Derivation::fact);
    }

    private List<Value> lastValues(RowId id, Spell patch) {
        Relation table = tables.relation(id);
        Inspection row = admission.inspectWithPast(id);
        List<Value> values = new ArrayList<>();
        for (int column = 0; column < table.table().columns().size(); column++) {
            int position = table.keyPosition(column);
            Spell last = position < 0 ? row.last(column, spell -> isEcho(spell, patch)) : null;
            values.add(position >= 0 ? id.key().get(position) : last == null ? Value.NULL : last.value());
        }
        return values;
    }
}
