package org.crosswalk.core.recovery;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.crosswalk.core.lineage.StampClock;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Mark;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.Stamps;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * An old copy of a peer cannot know how far ahead the clock of its lost disk was. So an update that it has taken may be stamped before an
 * earlier one of that disk. If the copy is a backup, and the time of that stamp has still not come, the recovery enters the copy's value
 * again. Otherwise the two may have run side by side, so the later stamp wins, and the status lists the cell.
 */
final class OvertakenUpdates {
    private record Address(Rel rel, List<Value> key, Tau birth, int column) {}

    private record Overtaken(Change update, Tau by) {}

    private OvertakenUpdates() {}

    /** Once the log is back. Doing it twice adds nothing, since a cell then ends with the copy's value, or is listed already. */
    static void repeatOrList(Layers layers, StampClock clock, RecoveryCollisions collisions) {
        Set<Tau> restored = SetAside.ownStamps(layers.batch());
        long wallMs = layers.delivery().wallMs();
        Map<Address, Change> repeated = new LinkedHashMap<>();
        find(layers, passedOver(layers.batch(), restored)).forEach((cell, lost) -> {
            if (restored.contains(lost.update.txn) && lost.by.clock() > Tau.clockAt(wallMs)) {
                repeated.put(cell, lost.update);
            } else {
                collisions.note(lost.update.txn, words(layers.plan(), cell, lost), wallMs);
            }
        });
        if (!repeated.isEmpty()) {
            Tau stamp = clock.forEdition();
            List<Change> changes = new ArrayList<>();
            repeated.forEach((cell, update) -> changes.add(again(cell, update, stamp, changes.size())));
            SetAside.log(changes, stamp, layers.batch());
        }
    }

    /** The old copy's transactions that the lost disk has not had, and after which that has a stamp. Each entry names the one before it on its disk. */
    private static NavigableSet<Tau> passedOver(Batch batch, Set<Tau> restored) {
        NavigableSet<Tau> ofCopy = SetAside.unsafeStamps(batch);
        NavigableSet<Tau> passed = new TreeSet<>();
        batch.scan(
                Space.LOG.key(), Space.LOG.key().tau(ofCopy.isEmpty() ? Tau.NEVER : ofCopy.first()), (key, entry) -> {
                    Tau stamp = Decoder.ofKey(key).tau();
                    if (!ofCopy.contains(stamp)) {
                        Tau previous = new Decoder(entry).tau();
                        // What a recovery adds to the log names none.
                        ofCopy.subSet(previous, false, stamp, false).stream()
                                .filter(skipped -> previous.isSome() || restored.contains(skipped))
                                .forEach(passed::add);
                    }
                    return true;
                });
        return passed;
    }

    /** The cells that these transactions have updated, and in which the log ends with another value. */
    private static Map<Address, Overtaken> find(Layers layers, NavigableSet<Tau> passed) {
        Map<Address, Change> typed = new HashMap<>();
        Map<Address, Overtaken> overtaken = new LinkedHashMap<>();
        Set<Tau> ofCopy = passed.isEmpty() ? Set.of() : SetAside.unsafeStamps(layers.batch());
        Tau first = passed.isEmpty() ? Tau.NEVER : passed.first();
        layers.batch().scan(Space.LOG.key(), Space.LOG.key().tau(first), (key, entry) -> {
            Tau stamp = Decoder.ofKey(key).tau();
            for (Change change : Change.readLogged(layers.plan(), stamp, entry)) {
                if (ofCopy.contains(stamp) && change.kind == State.UNDO) {
                    Predicate<Change> isUndone =
                            update -> update.txn.equals(change.body.latest()) && update.row.equals(change.row);
                    typed.values().removeIf(isUndone);
                    overtaken.values().removeIf(lost -> isUndone.test(lost.update));
                }
                for (Address cell : cellsOf(change)) {
                    overtaken.remove(cell);
                    if (passed.contains(stamp)) {
                        typed.put(cell, change);
                    } else if (!ofCopy.contains(stamp)
                            && typed.get(cell) instanceof Change update
                            && !cell(update, cell)
                                    .value()
                                    .equals(cell(change, cell).value())) {
                        overtaken.put(cell, new Overtaken(update, stamp));
                    }
                }
            }
            return true;
        });
        return overtaken;
    }

    private static String words(Plan plan, Address cell, Overtaken lost) {
        Table table = cell.rel.table;
        return "%s, where the %s that an old copy of this peer has entered as %s loses to the lost disk's %s"
                .formatted(
                        table.describe(table.key(), cell.key),
                        table.columns().get(cell.column).name(),
                        plan.name(lost.update.txn),
                        plan.name(lost.by));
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
