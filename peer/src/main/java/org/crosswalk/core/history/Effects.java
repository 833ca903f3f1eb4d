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
import java.util.SortedSet;
import java.util.TreeSet;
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
import org.crosswalk.core.tracing.Traced;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** Finds the rows that one transaction has changed: first those in which it has events, and then those that changed with them, as by a fill. */
final class Effects {
    private static final int PAGE = 256;
    private static final String DIRECT = "0";
    private static final String RELATED = "1";
    private static final Comparator<Key> IN_ORDER = Comparator.comparing(Key::bytes, Arrays::compareUnsigned);

    private final Traced traced;
    private final Tau txn;
    private final @Nullable Rel only;
    private final List<Key> ofParts;
    private final SortedSet<Key> related = new TreeSet<>(IN_ORDER);

    Effects(Traced traced, Tau txn, @Nullable Rel only) {
        this.traced = traced;
        this.txn = txn;
        this.only = only;
        ofParts = Part.allOf(traced.rows().batch, txn).stream()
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
                () -> Iterators.transform(related.iterator(), id -> differences(RELATED, id, place)));
        return Iterables.concat(passes).iterator();
    }

    /** An edition may have changed every row, so its items are read a page at a time. */
    private Iterator<Key> items() {
        return !txn.isEdition()
                ? ofParts.iterator()
                : Iterators.concat(Stream.iterate(
                                pageAfter(Batch.NOTHING),
                                page -> !page.isEmpty(),
                                page -> pageAfter(page.getLast().bytes()))
                        .map(List::iterator)
                        .iterator());
    }

    private List<Key> pageAfter(byte[] last) {
        List<Key> page = new ArrayList<>();
        Encoder prefix = Space.EDITION_ROW.key().tau(txn);
        traced.rows()
                .batch
                .scan(
                        prefix,
                        Space.EDITION_ROW.key().tau(txn).raw(last).octet(0),
                        (key, _) -> page.add(new Key(Arrays.copyOfRange(key, prefix.size(), key.length)))
                                && page.size() < PAGE);
        return page;
    }

    private List<Difference> noteRelated(Key id) {
        Past past = new Past(traced, txn);
        Row item = traced.rows().get(id);
        if (past.hasEvent(item, txn)) {
            new RelatedRows(traced.plan(), traced.rows(), traced.visibility()).forEach(item, new HashSet<>(), other -> {
                if (isWanted(other) && !past.hasEvent(other, txn)) {
                    related.add(other.id);
                }
            });
        }
        return List.of();
    }

    /** An item changes the rows of other tables only by standing for an id. */
    private boolean mayMatter(Key id) {
        Rel rel = traced.plan().rels.get(Decoder.ofKey(id.bytes()).integer());
        return only == null
                || rel.equals(only)
                || rel.isBindings()
                || traced.plan().owners.contains(rel);
    }

    private boolean isWanted(Row item) {
        return only == null ? traced.plan().tables.contains(item.rel) : item.rel.equals(only);
    }

    /** An item tells of the key that it showed afterwards, and of one that it had shown if no other item took that over. */
    private List<Difference> differences(String pass, Key id, String after) {
        String place = pass + HexFormat.of().formatHex(id.bytes()) + "-";
        if ((place + 1).compareTo(after) <= 0) {
            return List.of();
        }
        Past past = new Past(traced, txn);
        Row item = traced.rows().get(id);
        if (!isWanted(item) || past.hasEvent(item, txn) != pass.equals(DIRECT)) {
            return List.of();
        }
        Past.Moment was = past.before(txn);
        Past.Moment is = past.after(txn);
        List<Difference> found = new ArrayList<>(2);
        if (was.keyShownBy(item) instanceof List<Value> key
                && is.row(item.rel, key).row() == null) {
            found.add(new Difference(place + 0, was.row(item.rel, key), is.row(item.rel, key)));
        }
        if (is.keyShownBy(item) instanceof List<Value> key) {
            found.add(new Difference(place + 1, was.row(item.rel, key), is.row(item.rel, key)));
        }
        return found;
    }
}
