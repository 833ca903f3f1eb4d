package org.crosswalk.lab.properties;

import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.crosswalk.model.value.Value;

/** What the clients have done, as far as it bears on what they may read. */
final class Ledger {
    /** The rows that were inserted where they are. */
    final Set<RowName> own = new HashSet<>();

    /** The rows that a peer has deleted although mappings go on giving them. */
    final Set<RowName> hidden = new HashSet<>();

    /** All that was typed into each cell. */
    final SetMultimap<RowName.Cell, Value> typed = LinkedHashMultimap.create();

    /** What the last insert of its row has typed there. */
    final Map<RowName.Cell, Value> inserted = new HashMap<>();
    /** All that each cell has shown while its row has lasted. */
    final SetMultimap<RowName.Cell, Value> shown = LinkedHashMultimap.create();

    /** The cells that show what was last typed into them, with no break. */
    final Set<RowName.Cell> standing = new HashSet<>();

    /** The cells whose value is due to an update of a derived row at another peer. */
    final Set<RowName.Cell> corrected = new HashSet<>();

    /** Those of them at the only origin of the row that was updated. */
    final Set<RowName.Cell> correctedAtHome = new HashSet<>();

    /** For each cell, the row whose edit has last changed it. */
    final Map<RowName.Cell, RowName> changedBy = new HashMap<>();

    /** A ledger is not changed once it is made, so an undo can go back to the one before. */
    Ledger after(Turn turn) {
        Ledger next = renamed(row -> row);
        next.note(turn);
        return next;
    }

    Ledger renamed(UnaryOperator<RowName> name) {
        UnaryOperator<RowName.Cell> place = cell -> name.apply(cell.row()).cell(cell.column());
        Ledger next = new Ledger();
        own.stream().map(name).forEach(next.own::add);
        hidden.stream().map(name).forEach(next.hidden::add);
        typed.forEach((cell, value) -> next.typed.put(place.apply(cell), value));
        inserted.forEach((cell, value) -> next.inserted.put(place.apply(cell), value));
        shown.forEach((cell, value) -> next.shown.put(place.apply(cell), value));
        standing.stream().map(place).forEach(next.standing::add);
        corrected.stream().map(place).forEach(next.corrected::add);
        correctedAtHome.stream().map(place).forEach(next.correctedAtHome::add);
        changedBy.forEach((cell, row) -> next.changedBy.put(place.apply(cell), name.apply(row)));
        return next;
    }

    private void note(Turn turn) {
        Move move = turn.move();
        if (move.kind() == Move.Kind.INSERT) {
            own.add(move.row());
            move.cells().forEach((column, value) -> inserted.put(move.row().cell(column), value));
        }
        own.removeIf(row -> !turn.after().has(row) || turn.deleted().contains(row));
        hidden.addAll(turn.deleted());
        if (!turn.after().hasHolds()) {
            hidden.removeIf(turn::losesItsSources);
        }
        turn.cells().forEach(cell -> shown.put(cell, turn.after().value(cell)));
        shown.keySet().removeIf(cell -> !turn.after().has(cell.row()));
        turn.cells().filter(cell -> !turn.keeps(cell)).forEach(cell -> changedBy.put(cell, move.row()));
        standing.removeIf(cell -> !turn.keeps(cell));
        corrected.removeIf(cell -> !turn.keeps(cell));
        correctedAtHome.retainAll(corrected);
        if (move.kind() == Move.Kind.UPDATE && !own.contains(move.row())) {
            turn.lastingCells()
                    .filter(cell -> !turn.keeps(cell)
                            && !cell.row().peer().equals(move.row().peer()))
                    .forEach(cell -> {
                        corrected.add(cell);
                        Set<RowName> ofOthers = Sets.filter(
                                own, row -> !row.peer().equals(cell.row().peer()));
                        if (own.contains(cell.row())
                                && !turn.impliedBefore().reachedFrom(ofOthers).contains(move.row())) {
                            correctedAtHome.add(cell);
                        }
                    });
        }
        move.cells().forEach((column, value) -> {
            typed.put(move.row().cell(column), value);
            standing.add(move.row().cell(column));
        });
    }
}
