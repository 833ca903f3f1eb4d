package org.crosswalk.core.edit;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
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

/** The events by which another peer's row follows its parent to a new key, and back. It is not edited by that, and keeps its author. */
final class Following {
    private Following() {}

    /** The body of an edit that gives these values, by column, to a part of a row. Each part needs one, since the source may still give the row under any key that it has had. */
    static Claim edit(Image row, Image.Piece part, Map<Integer, Value> key, Tau stamp) {
        Rel rel = row.rel();
        Cell[] cells = new Cell[rel.width];
        key.forEach((column, value) -> cells[column] = new Cell(
                value,
                value.equals(part.key().get(rel.keyPlace[column])) ? Cell.Kind.REPLACED : Cell.Kind.ENTERED,
                // A row that somebody has moved to this parent stays moved.
                row.winner(column).verb() == Cell.Verb.CORRECTION ? Cell.Verb.CORRECTION : Cell.Verb.CASCADE,
                stamp,
                stamp,
                Stamps.of(stamp),
                Stamps.of(stamp),
                Taint.NONE,
                Route.of(rel.place(column)),
                Tau.NONE,
                null));
        return new Claim(part.life().birth(), null, List.of(), part.life().since(), 0, 0, Tau.NONE, cells);
    }

    /** By column, the values of its key that an event has made a row leave. Empty for any other event. */
    static Map<Integer, Value> leftBy(Change change) {
        Map<Integer, Value> left = new HashMap<>();
        for (int column : change.rel.key) {
            if (change.kind == State.EDIT && change.body.cell(column) != null) {
                left.put(column, change.row.get(change.rel.keyPlace[column]));
            }
        }
        return left;
    }
}
