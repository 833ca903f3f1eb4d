package org.crosswalk.upgrade;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Mark;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * The events that the pages so far have been translated to, less those that were undone. Later pages refer to them. They are on disk, by
 * cell and with the latest first, so no question costs more for a long log or for a busy row.
 */
final class TranslatedEvents {
    record Item(Rel rel, List<Value> key) {}

    /** If its body has no birth, its row is found on replay, among those that were born by {@code seen}. */
    record Event(Tau stamp, int kind, Claim body, Tau seen) {}

    /** Column, clock inverted, kind: an event's part in that column. An insert sorts before the delete of its transaction. */
    private static final char EVENT = 'e';
    /** The old name of an insert: its birth. */
    private static final char BIRTH = 'b';
    /** There if the key of an own row is looked up on replay. */
    private static final char LOOKED_UP = 'k';

    private final Batch batch;

    TranslatedEvents(Batch batch) {
        this.batch = batch;
    }

    void add(Item item, Event event) {
        Tau birth = event.body.birth();
        if (event.kind != State.EDIT) {
            put(item, OldEntry.EXISTS, event, Claim.patch(birth, 0, new Cell[0]));
            return;
        }
        for (int column = 0; column < item.rel.width; column++) {
            if (event.body.cell(column) instanceof Cell cell) {
                put(item, column, event, new Mark(birth, column, cell).asClaim(item.rel.width, Tau.NONE));
            }
        }
    }

    void name(Item item, long oldName, Tau birth) {
        batch.put(key(item, BIRTH).fixed64(oldName), new Encoder().tau(birth));
    }

    void noteLookUp(Item item) {
        batch.put(key(item, LOOKED_UP), Batch.NOTHING);
    }

    boolean isLookedUp(Item item) {
        return batch.get(key(item, LOOKED_UP)) != null;
    }

    /** Takes out what a transaction did to an item. An update comes as one event for each cell. */
    List<Event> remove(Item item, Tau stamp) {
        List<Encoder> keys = new ArrayList<>(List.of(
                key(item, OldEntry.EXISTS, stamp, State.ERASE), key(item, OldEntry.EXISTS, stamp, State.START)));
        IntStream.range(0, item.rel.width).forEach(column -> keys.add(key(item, column, stamp, State.EDIT)));
        List<Event> undone = new ArrayList<>();
        for (Encoder key : keys) {
            if (batch.get(key) instanceof byte[] record) {
                undone.add(read(record));
                batch.delete(key);
            }
        }
        return undone;
    }

    /** That of the own row which an entry is aimed at, or none. */
    Tau birth(Item item, OldEntry entry) {
        if (!entry.namesRow()) {
            return birth(item);
        }
        Tau named = batch.get(key(item, BIRTH).fixed64(entry.row())) instanceof byte[] record
                ? new Decoder(record).tau()
                : Tau.NONE;
        return named.isSome() && batch.get(key(item, OldEntry.EXISTS, named, State.START)) != null ? named : Tau.NONE;
    }

    /** That of the own row which has the key now, or none. */
    Tau birth(Item item) {
        return last(item, OldEntry.EXISTS)
                .filter(event -> event.kind == State.START)
                .map(event -> event.body.birth())
                .orElse(Tau.NONE);
    }

    /** The latest update of a cell, without its other cells. */
    Optional<Event> last(Item item, int column) {
        List<Event> found = new ArrayList<>(1);
        Encoder cell = key(item, EVENT).signed(column);
        batch.scan(cell, cell, (_, record) -> !found.add(read(record)));
        return found.stream().findFirst();
    }

    private void put(Item item, int column, Event event, Claim part) {
        Encoder out = new Encoder().tau(event.stamp).number(event.kind);
        part.write(out, event.stamp);
        batch.put(key(item, column, event.stamp, event.kind), out.tau(event.seen));
    }

    private static Event read(byte[] record) {
        Decoder in = new Decoder(record);
        Tau stamp = in.tau();
        return new Event(stamp, in.integer(), Claim.read(in, stamp), in.tau());
    }

    private Encoder key(Item item, int column, Tau stamp, int kind) {
        return key(item, EVENT).signed(column).fixed64(~stamp.clock()).octet(kind);
    }

    private Encoder key(Item item, char what) {
        return Space.OLD_EVENT.key().number(item.rel.index).values(item.key).octet(what);
    }
}
