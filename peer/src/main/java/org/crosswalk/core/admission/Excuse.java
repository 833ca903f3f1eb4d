package org.crosswalk.core.admission;

import java.util.Arrays;
import org.crosswalk.core.delivery.AcceptedDeletes;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.jspecify.annotations.Nullable;

/**
 * An edit has reached one of this peer's tables. That excuses the edit's stuck changes from being waited for in the same
 * places, which is the one limit of whole transactions.
 *
 * @param edit as {@link #ofEdit} gives it; or the birth of its row, in a repair, which does not know which edit it repeats
 * @param table the index of the table here
 * @param kind of the event
 * @param cells a bit for each column that it has written
 * @param via the link on which it was stuck before it came, or 0. It excuses nothing that is stuck there
 */
public record Excuse(Tau edit, int table, int head, int kind, long cells, int via) {
    private static final int LAST_BIT = Long.SIZE - 1;

    /** Beside the kinds of event. A move is the start of a row under a new key. */
    private static final int DENIAL = Change.COUNT + 1, MOVE = Change.COUNT + 2;

    /** An edit's number, as a birth in no transaction. */
    public static Tau ofEdit(int number) {
        return Tau.NONE.inRound(number);
    }

    /** An end excuses only if it ends every copy, and a delete not while its row's origin may yet accept it. */
    public static @Nullable Excuse of(Plan plan, Change change, Tau edit, int via) {
        if ((change.kind == State.END && change.body.root().isNone())
                || (change.kind == State.ERASE
                        && (AcceptedDeletes.mayFollow(plan, change) || isNullOnItsWay(plan, change)))
                || onlyRepeatsValues(change)) {
            return null;
        }
        return new Excuse(edit, change.rel.index, change.head, kindOf(change), cellsOf(change), via);
    }

    private static int kindOf(Change change) {
        if (change.kind != State.START) {
            return change.kind;
        }
        return !change.body.exists() ? State.CHANGE : change.body.is(Claim.MOVED) ? MOVE : State.START;
    }

    /** Whether it can stand for a stuck end. On a cycle, an insert or an update also ends copies of its own. */
    public boolean standsForEnd(boolean isOfOlderRow) {
        return kind == State.END || kind == Change.COUNT || (!isOfOlderRow && kind != MOVE);
    }

    /** A row that leaves goes on giving its older values as a patch. That is no sign that the edit has got here. */
    private static boolean onlyRepeatsValues(Change change) {
        return change.kind == State.START
                && !change.body.exists()
                && !change.rel.isBindings()
                && Arrays.stream(change.body.cells())
                        .allMatch(cell -> cell == null
                                || (cell.isInsert() && cell.author().isBefore(change.txn)));
    }

    /** A new row has not reached the columns that it leaves NULL. */
    private static long cellsOf(Change change) {
        if (change.kind == State.END || change.kind == State.ERASE) {
            return -1;
        }
        Cell[] given = change.body.cells();
        long cells = 0;
        for (int column = 0; column < Math.min(given.length, LAST_BIT); column++) {
            if (given[column] instanceof Cell cell
                    && (cell.kind() != Cell.Kind.NULL || !cell.isInsert() || change.kind == State.CHANGE)) {
                cells |= 1L << column;
            }
        }
        return cells;
    }

    /** Anywhere but at its row's home, a NULL that is passed on for those who accept it clears nothing. */
    private static boolean isNullOnItsWay(Plan plan, Change erasure) {
        return erasure.body.cells().length > 0 && erasure.body.birth().origin() != plan.self;
    }

    /** An edit has left a copy of what it removes. Nothing else that it brings to this table by the same way counts then. */
    public static Excuse denial(Tau edit, int table, int via) {
        return new Excuse(edit, table, 0, DENIAL, 0, via);
    }

    public boolean isDenial() {
        return kind == DENIAL;
    }

    public boolean denies(Excuse other) {
        return isDenial() && table == other.table && via == other.via;
    }

    public boolean hasWritten(int column) {
        return (cells >> Math.min(column, LAST_BIT) & 1) != 0;
    }

    /** Whether it came in its own wave, without having been stuck. */
    boolean isLive() {
        return via == 0 && !edit.isDated() && !isDenial();
    }

    public void write(Encoder out) {
        out.tau(edit).number(table).number(head).number(kind).signed(cells).number(via);
    }

    public static Excuse read(Decoder in) {
        return new Excuse(in.tau(), in.integer(), in.integer(), in.integer(), in.signed(), in.integer());
    }
}
