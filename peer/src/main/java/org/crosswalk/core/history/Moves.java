package org.crosswalk.core.history;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.Arrays;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.api.Search;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** Finds the row that another was, before a transaction gave it its key. */
final class Moves {
    private record Birth(Rel rel, Value identity) {}

    private final HistorySources sources;

    // No index leads to the key that a row has left, so one transaction's items are read, once for all its rows.
    private Tau searched = Tau.NONE;
    private Iterator<Key> unread = Collections.emptyIterator();
    private final ListMultimap<Birth, List<Value>> keysLeft = ArrayListMultimap.create();

    Moves(HistorySources sources) {
        this.sources = sources;
    }

    /** It finds nothing unless the change is an insert, or has put another row in the place of one, as a swap of keys does. */
    Search<Optional<Step.Change>> before(Difference difference) {
        Rel rel = sources.plan().rels.get(difference.row().table());
        List<Value> key = difference.row().key();
        Tau txn = difference.change().at();
        PastRows past = new PastRows(sources, txn);
        Optional<Image> row = Optional.of(difference.change())
                .filter(change ->
                        change.after() != null && (change.before() == null || mayBeOfAnotherRow(rel, key, change)))
                .map(_ -> past.after(txn).image(rel, key))
                .filter(image -> difference.change().before() == null
                        || (past.before(txn).image(rel, key) instanceof Image was && !isOneRow(was, image)));
        Optional<List<Value>> respelled = row.stream()
                .flatMap(image -> image.parts().stream())
                .flatMap(
                        part -> Optional.ofNullable(past.before(txn).image(rel, part.key()))
                                .filter(was -> wasPartOf(was, part))
                                .stream())
                .map(was -> was.at(rel.key))
                .filter(other -> !other.equals(key))
                .findFirst();
        Optional<Birth> moved = row.filter(image -> respelled.isEmpty() && mayHaveMoved(image, txn))
                .map(image -> new Birth(rel, image.life().identity()));
        return new Search<>() {
            @Override
            public boolean advance() {
                return moved.isPresent() && readAnItemOf(txn);
            }

            @Override
            public Optional<Step.Change> result() {
                return respelled
                        .or(() -> moved.flatMap(birth -> nearest(keysLeft.get(birth), key)))
                        .map(old -> new Step.Change(
                                rel.table,
                                old,
                                new PastRows(sources, txn).before(txn).row(rel, old)));
            }
        };
    }

    /** Whether its key has had one row before it, and another afterwards. */
    boolean isReplacement(Difference difference) {
        Rel rel = sources.plan().rels.get(difference.row().table());
        List<Value> key = difference.row().key();
        ListedChange change = difference.change();
        PastRows past = new PastRows(sources, change.at());
        return change.before() != null
                && change.after() != null
                && mayBeOfAnotherRow(rel, key, change)
                && past.before(change.at()).image(rel, key) instanceof Image was
                && past.after(change.at()).image(rel, key) instanceof Image is
                && !isOneRow(was, is);
    }

    /** Spares most updates a fold of their row's past, which is long if they are many. */
    private boolean mayBeOfAnotherRow(Rel rel, List<Value> key, ListedChange update) {
        boolean hasEvent = false;
        for (List<Value> spelling : sources.visibility().tables().spellings(rel, rel.key, key)) {
            Row item = sources.rows().get(rel, spelling);
            sources.rows().reach(item, update.at());
            for (Event event : item.events) {
                if (event.tau.isOfSameTxn(update.at())) {
                    if (event.kind == State.START || event.kind == State.UNDO) {
                        return true;
                    }
                    hasEvent = true;
                }
            }
        }
        // A row that gets the key by a filled id has no event of that.
        return Arrays.stream(rel.key).anyMatch(column -> rel.mayBeUnknown[column])
                && (!hasEvent || changesAName(rel, update));
    }

    private static boolean changesAName(Rel rel, ListedChange update) {
        return update.before() instanceof List<Value> before
                && update.after() instanceof List<Value> after
                && rel.table.uniques().stream()
                        .flatMap(List::stream)
                        .anyMatch(column -> !before.get(column).equals(after.get(column)));
    }

    private static boolean isOneRow(Image was, Image is) {
        return is.parts().stream().anyMatch(part -> wasPartOf(was, part));
    }

    private static boolean wasPartOf(Image was, Image.Piece part) {
        return was.parts().stream()
                .map(Image.Piece::life)
                .anyMatch(old -> old.births().has(part.life().birth())
                        || old.birth().equals(part.life().birth()));
    }

    /** An own row that comes back may do so from another key, by an undo. */
    private static boolean mayHaveMoved(Image row, Tau txn) {
        return row.support().is(Claim.MOVED)
                || (row.own() != null && row.life().birth().txn().isBefore(txn));
    }

    private boolean readAnItemOf(Tau txn) {
        if (!searched.equals(txn)) {
            searched = txn;
            keysLeft.clear();
            unread = Part.allOf(sources.rows().batch, txn).stream()
                    .flatMap(Part::items)
                    .distinct()
                    .toList()
                    .iterator();
        }
        if (!unread.hasNext()) {
            return false;
        }
        Row item = sources.rows().get(unread.next());
        PastRows past = new PastRows(sources, txn);
        if (!item.rel.isBindings()
                && past.before(txn).image(item.rel, item.key) instanceof Image was
                && !(past.after(txn).image(item.rel, item.key) instanceof Image is
                        && is.life().birth().equals(was.life().birth()))) {
            keysLeft.put(new Birth(item.rel, was.life().identity()), was.at(item.rel.key));
        }
        return true;
    }

    /** A mapping may make several rows of one. Nothing if two keys are equally like this one. */
    private static Optional<List<Value>> nearest(List<List<Value>> keys, List<Value> key) {
        long most = keys.stream().mapToLong(other -> alike(other, key)).max().orElse(0);
        List<List<Value>> nearest = keys.stream()
                .filter(other -> alike(other, key) == most)
                .distinct()
                .toList();
        return nearest.size() == 1 ? Optional.of(nearest.getFirst()) : Optional.empty();
    }

    private static long alike(List<Value> key, List<Value> other) {
        return IntStream.range(0, key.size())
                .filter(i -> key.get(i).equals(other.get(i)))
                .count();
    }
}
