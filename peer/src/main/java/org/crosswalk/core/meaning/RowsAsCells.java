package org.crosswalk.core.meaning;

import com.google.common.primitives.Ints;
import java.util.List;
import java.util.stream.IntStream;
import org.crosswalk.core.program.Rule;
import org.crosswalk.core.program.Spot;
import org.crosswalk.core.program.Target;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;

/** Where a row at one peer is a cell at the next, as a sitting is on a card, the delete of the row and a NULL in the cell are one edit. */
final class RowsAsCells {
    private RowsAsCells() {}

    /** Whether the delete of a body atom's row clears this column. That row is only a part of the head's, and is there only for its values. */
    static boolean clears(Derivation derivation, int atom, Target.Formula formula) {
        Target target = derivation.target();
        Rel part = derivation.row(atom).rel();
        return target.roles[atom] == Target.Role.TWIN
                && !target.combines
                && !target.gathers
                && !target.wholes.contains(atom)
                && !target.atom.table().columns().get(formula.column()).notNull()
                && formula.reads().stream().anyMatch(spot -> spot.atom() == atom && part.keyPlace[spot.column()] < 0)
                && formula.reads().stream()
                        .allMatch(spot -> spot.atom() == atom || target.roles[spot.atom()] != Target.Role.TWIN)
                && part.isOnlyThereFor.stream().anyMatch(target.columnsReadOf(atom)::testBit);
    }

    /** Whether a part's transaction has deleted its whole too. That delete then says all, and its undo finds the cells as they were. */
    static boolean goesWithItsWhole(Derivation derivation, int atom) {
        Target target = derivation.target();
        Image part = derivation.row(atom);
        List<Integer> naming = target.identity.stream()
                .flatMap(column -> target.formulas[column].reads().stream())
                .filter(spot -> spot.atom() == atom)
                .map(Spot::column)
                .toList();
        return part.rel().table.foreignKeys().stream()
                .filter(reference -> reference.columns().containsAll(naming))
                .anyMatch(reference -> {
                    Rel wholes = derivation.speaker().plan.rel(reference.parent());
                    return Ints.contains(wholes.targets, target.table)
                            && reference.parentColumns().equals(wholes.table.key())
                            && derivation.tables().row(wholes, part.at(Rel.ints(reference.columns())))
                                    instanceof Image whole
                            && derivation.speaker().tables.current(whole) instanceof Image now
                            && (now.life().isDeleted || now.life().isDead)
                            && !derivation.speaker().tables.goesOnElsewhere(wholes, now.life());
                });
    }

    /** How late the values are that an erasure ends in this column of the head, or in its row. */
    static Tau reachOf(Erasure erasure, int column, Image row, Image.Witness witness) {
        if (erasure.column() == Erasure.ROW && column != Erasure.ROW) {
            // A row goes with its updates, and so do the cells that stand for it.
            return row.cells().stream()
                    .flatMap(List::stream)
                    .filter(cell -> !cell.isInsert())
                    .map(Cell::age)
                    .reduce(erasure.until(), Tau::max);
        }
        // A row that was moved is younger than the value which it has taken along.
        return erasure.column() != Erasure.ROW
                        && column == Erasure.ROW
                        && witness.claim().cell(erasure.column()) instanceof Cell seen
                        && seen.age().isAtMost(erasure.until())
                ? Tau.max(erasure.until(), witness.claim().latest())
                : erasure.until();
    }

    /** Whether a NULL in this cell deletes the head's row. That row is a part which cannot be without this value, and has no column that the mapping leaves out. */
    static boolean deletes(Target target, Spot cell, Target.Formula formula) {
        Table table = target.atom.table();
        return cell.atom() == target.anchor
                && target.needed.equals(List.of(cell.column()))
                && !target.gathers
                && !target.combines
                && (!target.rivals.isEmpty() || table.key().stream().anyMatch(key -> Rule.isReference(table, key)))
                && table.columns().get(formula.column()).notNull()
                && IntStream.range(0, table.columns().size())
                        .allMatch(column -> (column < target.formulas.length && target.formulas[column] != null)
                                || table.key().contains(column));
    }
}
