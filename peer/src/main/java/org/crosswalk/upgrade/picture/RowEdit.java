package org.crosswalk.upgrade.picture;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.crosswalk.core.meaning.Binding;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.KeyedEdit;
import org.crosswalk.core.meaning.Mark;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Route;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Unknown;
import org.crosswalk.core.program.Taint;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * What a transaction does to one row, which it names as a client does.
 *
 * @param cells what was entered. A fill has its one placeholder as the key, and the value in cell 0
 * @param defaults what an insert has got in the columns that it left out
 * @param seenClock its author has seen what all transactions up to this clock had done to the row
 */
public record RowEdit(
        Kind kind,
        String table,
        List<Value> key,
        Map<Integer, Value> cells,
        Map<Integer, Value> defaults,
        long seenClock) {
    /** Stored by name. */
    public enum Kind {
        INSERT,
        /** Of a row that its author has inserted. */
        UPDATE,
        /** An update of any other row. */
        CORRECTION,
        DELETE,
        /** An own row has been given another key, so nothing is to be deleted elsewhere. */
        LEAVE,
        /** That row under its new key. It follows the LEAVE. */
        ARRIVE,
        FILL
    }

    public RowEdit(Kind kind, String table, List<Value> key, Map<Integer, Value> cells, long seenClock) {
        this(kind, table, key, cells, Map.of(), seenClock);
    }

    static RowEdit read(Decoder in) {
        return new RowEdit(Kind.valueOf(in.text()), in.text(), in.values(), readCells(in), readCells(in), in.number());
    }

    private static Map<Integer, Value> readCells(Decoder in) {
        return ImmutableMap.copyOf(in.list(() -> Map.entry(in.integer(), in.value())));
    }

    Encoder write(Encoder out) {
        out.text(kind.name()).text(table).values(key);
        for (Map<Integer, Value> some : List.of(cells, defaults)) {
            out.list(
                    new TreeMap<>(some).entrySet(),
                    cell -> out.number(cell.getKey()).value(cell.getValue()));
        }
        return out.number(seenClock);
    }

    /**
     * As the core takes it: a {@link KeyedEdit}, whose row is looked up on replay.
     *
     * @param place its position in its transaction
     */
    Change asChange(Plan plan, Tau stamp, int place) {
        return asChange(plan, stamp, place, 0, Route.EMPTY);
    }

    /** Likewise, as if it had come from a neighbour, with values that have been in these places. */
    Change asStandIn(Plan plan, Tau stamp, int place, Route before) {
        return asChange(plan, stamp, place, 1, before);
    }

    private Change asChange(Plan plan, Tau stamp, int place, int depth, Route before) {
        Rel rel = kind == Kind.FILL ? plan.bindings : plan.rel(table);
        Tau seen = seenClock == 0 ? Tau.NONE : Tau.stamp(seenClock + 1, 0);
        Entering entering = new Entering(rel, stamp, seen, plan.atlas.taint(stamp.origin()), before);
        Claim body = switch (kind) {
            case INSERT -> entering.insert(place, depth, 0, cells, defaults);
            case ARRIVE -> entering.insert(place, 0, Claim.MOVED, cells, defaults);
            case UPDATE -> Claim.patch(Tau.NONE, 0, entering.cells(cells, Cell.Verb.UPDATE));
            case CORRECTION -> Claim.patch(Tau.NONE, 0, entering.cells(cells, Cell.Verb.CORRECTION));
            case DELETE -> new Claim(Tau.NONE, null, List.of(), seen, 0, 0, Tau.NONE, new Cell[0]);
            case LEAVE -> Claim.patch(Tau.NONE, Claim.STAYS_HERE, new Cell[0]);
            case FILL ->
                new Mark(
                                Binding.BIRTH,
                                Binding.OFFER,
                                entering.cell(Binding.OFFER, requireNonNull(cells.get(0)), Cell.Verb.CORRECTION))
                        .asClaim(Binding.WIDTH, Tau.NONE);
        };
        int event = switch (kind) {
            case INSERT, ARRIVE -> State.START;
            case DELETE, LEAVE -> State.ERASE;
            case UPDATE, CORRECTION, FILL -> State.EDIT;
        };
        // The fill of a code is for whichever row has that.
        Tau row = kind != Kind.FILL ? seen : Unknown.NAMED.is(key.getFirst()) ? Tau.NONE : stamp;
        KeyedEdit keyed = new KeyedEdit(rel, key, stamp, row, event, body);
        // A stand-in may have the clock of an own transaction, or of another laptop's.
        long number = depth == 0 ? place : (stamp.origin() + 1L) << Integer.SIZE | place;
        List<Value> item = List.of(new Value.Int(stamp.clock()), new Value.Int(number));
        return Change.own(plan.keyedEdits, item, stamp, State.START, keyed.asClaim(stamp), place);
    }

    private record Entering(Rel rel, Tau stamp, Tau seen, Taint taint, Route before) {
        Claim insert(int place, int depth, int flags, Map<Integer, Value> entered, Map<Integer, Value> defaults) {
            Cell[] all = cells(entered, Cell.Verb.INSERT);
            defaults.forEach((column, value) -> {
                if (!value.equals(rel.firstDefault(column))) {
                    all[column] = cell(column, value, Cell.Verb.INSERT)
                            .with(value, value.isReal() ? Cell.Kind.DEFAULT : Cell.Kind.NULL);
                }
            });
            Cell exists = new Entering(rel, stamp, Tau.NONE, taint, Route.EMPTY)
                    .cell(rel.key[0], new Value.Bool(true), Cell.Verb.INSERT);
            return new Claim(stamp.inRound(place), exists, List.of(), stamp, depth, flags, Tau.NONE, all);
        }

        Cell[] cells(Map<Integer, Value> entered, Cell.Verb verb) {
            Cell[] all = new Cell[rel.width];
            entered.forEach((column, value) -> all[column] = cell(column, value, verb));
            return all;
        }

        Cell cell(int column, Value value, Cell.Verb verb) {
            Cell.Kind kind = Unknown.BLANK.is(value) ? Cell.Kind.PLACEHOLDER : Cell.Kind.ENTERED;
            Stamps own = Stamps.of(stamp);
            return new Cell(
                    value,
                    value instanceof Value.Null ? Cell.Kind.NULL : kind,
                    verb,
                    stamp,
                    stamp,
                    own,
                    own,
                    taint,
                    before.plus(rel.place(column)),
                    seen,
                    null);
        }
    }
}
