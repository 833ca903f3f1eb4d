package org.crosswalk.core.history;

import com.google.common.collect.Iterables;
import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.admission.holds.RelatedRows;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.storage.Space;
import org.crosswalk.core.store.Batch;
import org.crosswalk.core.store.Decoder;
import org.crosswalk.core.store.Encoder;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds the rows that one transaction has changed: first those in which it has events, then those that changed with them, as by a fill, and last those that are kept. */
final class Effects {
    private static final int PAGE = 256;
    private static final String DIRECT = "0";
    private static final String RELATED = "1";
    private static final String KEPT = "2";
    private static final Comparator<Key> IN_ORDER = Comparator.comparing(Key::bytes, Arrays::compareUnsigned);

    private final HistorySources sources;
    private final Tau txn;
    private final @Nullable Rel only;
    private final List<Key> ofParts;
    private final SortedSet<Key> related = new TreeSet<>(IN_ORDER);

    Effects(HistorySources sources, Tau txn, @Nullable Rel only) {
        this.sources = sources;
        this.txn = txn;
        this.only = only;
        ofParts = Part.allOf(sources.rows().batch, txn).stream()
                .flatMap(Part::items)
                .filter(this::mayMatter)
                .distinct()
                .sorted(IN_ORDER)
                .toList();
    }

    /** At least the differences after a place. */
    Iterator<List<Difference>> from(String place) {
        List<Iterable<List<Difference>>> passes = List.of(
                () -> Iterators.transform(items(), id -> differences(DIRECT, id, place)),
                () -> Iterators.transform(items(), this::noteRelated),
                () -> Iterators.transform(related.iterator(), id -> differences(RELATED, id, place)),
                () -> kept(Batch.NOTHING));
        return place.startsWith(KEPT)
                ? kept(HexFormat.of().parseHex(place.substring(KEPT.length())))
                : Iterables.concat(passes).iterator();
    }

    private Iterator<List<Difference>> kept(byte[] afterName) {
        Function<RowName, byte[]> written = row -> row.write(new Encoder()).toBytes();
        return Iterators.transform(
                paged(afterName, last -> sources.kept().pageAt(txn, last), written),
                row -> only != null && only.index != row.table()
                        ? List.of()
                        : List.of(new Difference(
                                KEPT + HexFormat.of().formatHex(written.apply(row)),
                                row,
                                ListedChanges.at(sources, row, txn))));
    }

    private static <T> Iterator<T> paged(
            byte[] start, Function<byte[], List<T>> pageAfter, Function<T, byte[]> written) {
        return Iterators.concat(Stream.iterate(
                        pageAfter.apply(start),
                        page -> !page.isEmpty(),
                        page -> pageAfter.apply(written.apply(page.getLast())))
                .map(List::iterator)
                .iterator());
    }

    /** An edition may have changed every row, so its items are read a page at a time. */
    private Iterator<Key> items() {
        return !txn.isEdition() ? ofParts.iterator() : paged(Batch.NOTHING, this::pageAfter, Key::bytes);
    }

    private List<Key> pageAfter(byte[] last) {
        List<Key> page = new ArrayList<>();
        Encoder prefix = Space.EDITION_ROW.key().tau(txn);
        sources.rows()
                .batch
                .scan(
                        prefix,
                        Space.EDITION_ROW.key().tau(txn).raw(last).octet(0),
                        (key, _) -> page.add(new Key(Arrays.copyOfRange(key, prefix.size(), key.length)))
                                && page.size() < PAGE);
        return page;
    }

    private List<Difference> noteRelated(Key id) {
        PastRows past = new PastRows(sources, txn);
        Row item = sources.rows().get(id);
        if (past.hasEvent(item, txn)) {
            new RelatedRows(sources.plan(), sources.rows(), sources.visibility())
                    .forEach(item, new HashSet<>(), other -> {
                        if (isWanted(other) && !past.hasEvent(other, txn)) {
                            related.add(other.id);
                        }
                    });
        }
        return List.of();
    }

    /** An item changes the rows of other tables only by standing for an id. */
    private boolean mayMatter(Key id) {
        Rel rel = sources.plan().rels.get(Decoder.ofKey(id.bytes()).integer());
        return only == null
                || rel.equals(only)
                || rel.isBindings()
                || sources.plan().owners.contains(rel);
    }

    private boolean isWanted(Row item) {
        return only == null ? sources.plan().tables.contains(item.rel) : item.rel.equals(only);
    }

    /** An item tells of the key that it showed afterwards, and of one that it had shown if no other item took that over. */
    private List<Difference> differences(String pass, Key id, String after) {
        String place = pass + HexFormat.of().formatHex(id.bytes()) + "-";
        if ((place + 1).compareTo(after) <= 0) {
            return List.of();
        }
        PastRows past = new PastRows(sources, txn);
        Row item = sources.rows().get(id);
        if (!isWanted(item) || past.hasEvent(item, txn) != pass.equals(DIRECT)) {
            return List.of();
        }
        PastRows.Moment was = past.before(txn);
        PastRows.Moment is = past.after(txn);
        List<Difference> found = new ArrayList<>(2);
        if (was.keyShownBy(item) instanceof List<Value> key && is.row(item.rel, key) == null) {
            add(place + 0, new RowName(item.rel.index, key), was.row(item.rel, key), null, found);
        }
        if (is.keyShownBy(item) instanceof List<Value> key) {
            add(place + 1, new RowName(item.rel.index, key), was.row(item.rel, key), is.row(item.rel, key), found);
        }
        return found;
    }

    private void add(
            String place,
            RowName row,
            @Nullable List<Value> before,
            @Nullable List<Value> after,
            List<Difference> found) {
        Map<Tau, Kept> kept = sources.kept().of(row, txn);
        if (!kept.containsKey(txn)) {
            found.add(new Difference(
                    place,
                    row,
                    kept.isEmpty() ? new ListedChange(txn, txn, before, after) : ListedChanges.at(sources, row, txn)));
        }
    }
}
