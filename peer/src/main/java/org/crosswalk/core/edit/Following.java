package org.crosswalk.core.edit;

import java.util.List;
import java.util.Map;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.program.Taint;
import org.crosswalk.core.replay.Change;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The events by which another peer's row follows its parent to a new key, and back. It is not edited by that, and keeps its author. */
final class Following {
    private Following() {}

    /** The body of an edit that gives these values, by column, to a part of a row. Each part needs one, since the source may still give the row under any key that it has had. */
    static Claim edit(Image row, Image.Piece part, Map<Integer, Value> key, Tau stamp) {
        return edit(row, part, key, stamp, _ -> false);
    }

    /** A column that an edit has chosen is corrected. */
    static Claim edit(Image row, Image.Piece part, Map<Integer, Value> key, Tau stamp, IntPredicate isChosen) {
        Rel rel = row.rel();
        Cell[] cells = new Cell[rel.width];
        key.forEach((column, value) -> cells[column] = new Cell(
                        value,
                        rel.keyPlace[column] >= 0 && value.equals(part.key().get(rel.keyPlace[column]))
                                ? Cell.Kind.REPLACED
                                : Cell.Kind.ENTERED,
                        isChosen.test(column) ? Cell.Verb.CORRECTION : verb(row, column),
                        stamp,
                        stamp,
                        Stamps.of(stamp),
                        Stamps.of(stamp),
                        Taint.NONE,
                        Route.of(rel.place(column)),
                        isChosen.test(column) && rel.isParent ? part.life().lastCame() : Tau.NONE,
                        null)
                .referringTo(
                        isChosen.test(column) ? Stamps.NONE : row.winner(column).parent()));
        return new Claim(row.entryIn(part), null, List.of(), part.life().since(), 0, 0, Tau.NONE, cells);
    }

    /** A new number for a row that several peers have entered is one for each entry that its author sees, since they may part later. */
    static List<Claim> forEachEntry(Image row, Image.Piece part, Claim edit) {
        List<Tau> entries =
                row.life().entries().stream().filter(part.life().births()::has).toList();
        return entries.size() < 2
                ? List.of(edit)
                : entries.stream()
                        .map(birth -> new Claim(birth, null, List.of(), edit.latest(), 0, 0, Tau.NONE, edit.cells()))
                        .toList();
    }

    /** Likewise for an undo. Each reference is for the parent that the row had before. */
    static Claim back(Image row, Image before, Image.Piece part, Map<Integer, Value> key, Tau stamp) {
        Claim edit = edit(row, part, key, stamp);
        Cell[] cells = edit.cells().clone();
        key.keySet()
                .forEach(column -> cells[column] =
                        cells[column].referringTo(before.winner(column).parent()));
        return edit.withCells(cells);
    }

    /** Whether an event gives a parent a new number, and does not only take a row along with its own parent. */
    static boolean isNewNumber(Change change) {
        return change.rel.isParent
                && change.rel.naming() == null
                && columnsOf(change).stream()
                        .allMatch(column -> change.rel.keyPlace[column] >= 0 && !change.rel.isReference[column]);
    }

    /**
     * The body of an edit that shows a part of a row under its former key, for as long as its source gives it under a number that this peer has given since
     * {@code undone}. Null if it has not come by such a number.
     */
    static @Nullable Claim takeBack(Rel rel, Image.Piece part, Map<Integer, Value> key, Tau undone, Tau stamp) {
        Claim support = part.life().statements().getFirst().claim();
        Tau placed = support.support().needs().last();
        if (placed.origin() != stamp.origin() || placed.isBefore(undone)) {
            return null;
        }
        Cell[] cells = new Cell[rel.width];
        key.forEach((column, value) -> cells[column] = new Cell(
                value,
                value.equals(part.key().get(rel.keyPlace[column])) ? Cell.Kind.REPLACED : Cell.Kind.ENTERED,
                Cell.Verb.INSERT,
                support.root(),
                support.root(),
                Stamps.of(stamp),
                Stamps.of(stamp),
                Taint.NONE,
                Route.of(rel.place(column)),
                placed,
                null));
        return new Claim(part.life().birth(), null, List.of(), part.life().since(), 0, 0, Tau.NONE, cells);
    }

    /** The columns in which an event makes a row follow. */
    static List<Integer> columnsOf(Change change) {
        return IntStream.range(0, change.kind == State.EDIT ? change.rel.width : 0)
                .filter(column -> change.body.cell(column) instanceof Cell cell
                        && (change.rel.keyPlace[column] >= 0 || cell.verb() == Cell.Verb.CASCADE))
                .boxed()
                .toList();
    }

    /** A row that somebody has moved to this parent stays moved. */
    static Cell.Verb verb(Image row, int column) {
        return row.winner(column).verb() == Cell.Verb.CORRECTION ? Cell.Verb.CORRECTION : Cell.Verb.CASCADE;
    }
}
