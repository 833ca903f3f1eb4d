package org.crosswalk.core.recovery;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosswalk.core.lineage.StampClock;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Mark;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * A restored peer cannot know how far ahead the clock of its lost disk was. So an update that it has taken may be stamped before an earlier
 * one of that disk. If the time of that stamp has still not come, the recovery enters the restored peer's value again.
 */
final class OvertakenUpdates {
    private record Address(Rel rel, List<Value> key, Tau birth, int column) {}

    private OvertakenUpdates() {}

    /** Once the log is back. Doing it twice adds nothing, since a cell then ends with the restored peer's value. */
    static void repeat(Layers layers, StampClock clock) {
        NavigableSet<Tau> restored = SetAside.ownStamps(layers.batch());
        long now = Tau.clockAt(layers.delivery().wallMs());
        if (restored.isEmpty() || layers.meta().clock <= now) {
            return;
        }
        Map<Address, Change> typed = new HashMap<>();
        Map<Address, Change> overtaken = new LinkedHashMap<>();
        layers.batch().scan(Space.LOG.key(), Space.LOG.key().tau(restored.first()), (key, entry) -> {
            Tau stamp = Decoder.ofKey(key).tau();
            for (Change change : Change.readLogged(layers.plan(), stamp, entry)) {
                if (restored.contains(stamp) && change.kind == State.UNDO) {
                    Predicate<Change> isUndone =
                            update -> update.txn.equals(change.body.latest()) && update.row.equals(change.row);
                    typed.values().removeIf(isUndone);
                    overtaken.values().removeIf(isUndone);
                }
                for (Address cell : cellsOf(change)) {
                    overtaken.remove(cell);
                    if (restored.contains(stamp)) {
                        typed.put(cell, change);
                    } else if (stamp.clock() > now
                            && typed.get(cell) instanceof Change update
                            && !cell(update, cell)
                                    .value()
                                    .equals(cell(change, cell).value())) {
                        overtaken.put(cell, update);
                    }
                }
            }
            return true;
        });
        if (!overtaken.isEmpty()) {
            Tau stamp = clock.forEdition();
            List<Change> changes = new ArrayList<>();
            overtaken.forEach((cell, update) -> changes.add(again(cell, update, stamp, changes.size())));
            SetAside.log(changes, stamp, layers.batch());
        }
    }

    private static List<Address> cellsOf(Change change) {
        return IntStream.range(0, change.kind == State.EDIT ? change.body.cells().length : 0)
                .filter(column -> change.body.cell(column) != null)
                .mapToObj(column -> new Address(change.rel, change.row, change.body.birth(), column))
                .toList();
    }

    private static Cell cell(Change update, Address address) {
        return Objects.requireNonNull(update.body.cell(address.column));
    }

    private static Change again(Address address, Change update, Tau stamp, int edit) {
        Cell old = cell(update, address);
        Cell cell = new Cell(
                old.content(),
                old.kind(),
                old.verb(),
                stamp,
                stamp,
                Stamps.of(stamp),
                Stamps.of(stamp),
                old.taint(),
                old.route(),
                old.saw(),
                old.next());
        Claim body =
                new Mark(address.birth, address.column, cell).asClaim(update.body.cells().length, update.body.latest());
        return Change.own(address.rel, address.key, stamp, State.EDIT, body, edit);
    }
}
