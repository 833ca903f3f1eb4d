package org.crosswalk.core.history;

import com.google.common.collect.Maps;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.network.Table;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/** The histories of some rows as they were listed, to be compared with what a change makes of them. */
final class Listings {
    private static final class Listing {
        final NavigableMap<Tau, ListedChange> changes = new TreeMap<>();
        Tau from = Tau.NEVER;
        Tau cause = Tau.NONE;
    }

    private final Map<RowName, Listing> byRow = new LinkedHashMap<>();

    /** From when on each item with a placeholder in its key has been added. */
    private final Map<Key, Tau> addedFrom = new HashMap<>();

    private final ListedTexts texts;

    Listings(ListedTexts texts) {
        this.texts = texts;
    }

    boolean isEmpty() {
        return byRow.isEmpty();
    }

    /** Adds the rows that an item has shown from a transaction on. What has been listed of them already stays. */
    void add(HistorySources sources, Row item, Tau from, Tau cause, Set<Tau> leftOut) {
        // A step may hold and lift a transaction many times. Readers have seen only the names from before the first.
        if (!from.isBefore(addedFrom.getOrDefault(item.id, Tau.NEVER))) {
            return;
        } else if (!item.key.stream().allMatch(Value::isReal)) {
            addedFrom.put(item.id, from);
        }
        for (RowName row : new PastRows(sources, from).namesOf(item)) {
            Listing listing = byRow.computeIfAbsent(row, _ -> new Listing());
            if (from.isBefore(listing.from)) {
                listing.changes.putAll(Maps.filterKeys(
                        ListedChanges.all(sources, row, from, texts::keep).headMap(listing.from),
                        at -> !leftOut.contains(at)));
                listing.from = from;
                listing.cause = cause;
            }
        }
    }

    /** Keeps what these sources no longer tell. Those rows catch up at {@code now}, which is after all that they have. */
    void keepWhatIsLost(HistorySources sources, Set<Tau> arrived, Tau now) {
        byRow.forEach((row, listing) -> sources.rows().glance(() -> {
            Table table = sources.plan().rels.get(row.table()).table;
            listing.changes.replaceAll((_, change) -> change.fitTo(table));
            NavigableMap<Tau, ListedChange> told = ListedChanges.all(sources, row, listing.from, value -> value);
            List<ListedChange> lost = listing.changes.values().stream()
                    .filter(old -> !(told.get(old.at()) instanceof ListedChange other
                            && other.fitTo(table).tells(old)))
                    .toList();
            if (!lost.isEmpty()) {
                listing.cause = authorsInPlaceOf(lost.getLast(), sources, row)
                        .filter(arrived::contains)
                        .max(Tau::compareTo)
                        .orElse(listing.cause);
                keep(sources.kept(), row, listing, lost, displacing(listing, told, lost), now);
            }
            return false;
        }));
    }

    /** Who has entered the values that its row has at that place by now, where they differ. They may have been typed under another key. */
    private static Stream<Tau> authorsInPlaceOf(ListedChange lost, HistorySources sources, RowName row) {
        Rel rel = sources.plan().rels.get(row.table());
        return lost.after() instanceof List<Value> listed
                        && new PastRows(sources, lost.at()).after(lost.at()).image(rel, row.key()) instanceof Image told
                ? IntStream.range(0, rel.width)
                        .filter(column -> !told.values()[column].equals(listed.get(column)))
                        .mapToObj(column -> told.winner(column).age().txn())
                : Stream.of();
    }

    /** The places of the late changes that would stand in the way of lost ones. What is left of those shows in the catch-up. */
    private static List<Tau> displacing(
            Listing listing, NavigableMap<Tau, ListedChange> told, List<ListedChange> lost) {
        return told.values().stream()
                .filter(late -> !listing.changes.containsKey(late.at())
                        && lost.stream().anyMatch(old -> late.at().isBefore(old.at()) && late.overlaps(old)))
                .map(ListedChange::at)
                .toList();
    }

    private static void keep(
            KeptChanges store, RowName row, Listing listing, List<ListedChange> lost, List<Tau> late, Tau now) {
        TreeSet<Tau> places = new TreeSet<>(late);
        lost.forEach(change -> places.add(change.at()));
        NavigableMap<Tau, Kept> earlier = store.of(row, places.first());
        // An earlier catch-up would now undo what is kept before it.
        places.addAll(earlier.tailMap(places.first()).keySet());
        List<Kept> more = new ArrayList<>();
        for (Tau at : places) {
            if (!(earlier.get(at) instanceof Kept.Shown)) {
                more.add(new Kept.Shown(listing.changes.getOrDefault(at, ListedChange.nothing(at))));
            }
        }
        Tau cause = late.stream().filter(at -> !earlier.containsKey(at)).reduce(listing.cause, (_, last) -> last);
        more.add(new Kept.CatchUp(now, cause, earlier.keySet().stream().reduce(places.first(), Tau::min)));
        store.add(row, more);
    }
}
