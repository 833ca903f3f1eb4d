package org.crosswalk.core.tracing;

import com.google.common.collect.Iterators;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.admission.Part;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;

/** Finds the items that have to do with a transaction: those that it has come to, and those whose speakers may have passed it on. */
final class Touched {
    private final Traced traced;
    private final Tau txn;
    private final Set<Key> items = new LinkedHashSet<>();
    private final boolean hasCounts;

    /** {@code carriers} are later transactions that have taken some of it along. */
    Touched(Traced traced, Tau txn, Collection<Tau> carriers) {
        this.traced = traced;
        this.txn = txn;
        List<Part> parts = Part.allOf(traced.rows().batch, txn);
        parts.forEach(part -> part.items().forEach(items::add));
        hasCounts = parts.stream()
                .flatMap(part -> part.counts().stream())
                .collect(Collectors.toMap(
                        count -> List.of(count.tally(), count.tau(), count.member()), Part.Count::more, Integer::sum))
                .values()
                .stream()
                .anyMatch(sum -> sum != 0);
        carriers.stream()
                .filter(carrier -> !carrier.equals(txn))
                .flatMap(carrier -> Part.allOf(traced.rows().batch, carrier).stream())
                .flatMap(Part::items)
                .forEach(items::add);
    }

    /** Whether it has added matches to a counted claim, or taken some away. A popular row has no event for that. */
    boolean hasCounts() {
        return hasCounts;
    }

    /** With those to which later transactions have brought its values. */
    Iterator<Key> items() {
        return Iterators.concat(
                items.iterator(), Iterators.filter(traced.retrospect().needing(txn), id -> !items.contains(id)));
    }

    /** The items, and then those that read them. Each comes once. */
    Iterator<Key> speakers() {
        Set<Long> seen = new HashSet<>();
        // Each item leads its readers, so that no call of the iterator passes many items without any.
        Iterator<Key> readers = Iterators.concat(Iterators.transform(
                items(),
                id -> Iterators.concat(
                        Iterators.singletonIterator(id),
                        Iterators.filter(readers(id), reader -> !items.contains(reader) && seen.add(reader.hash())))));
        return Iterators.concat(items(), readers);
    }

    private Iterator<Key> readers(Key id) {
        Row item = traced.rows().get(id);
        if (eventsIn(item).stream()
                .allMatch(event -> item.stateAt(event.tau).looksLike(item.stateAt(event.tau.previous()), item.rel))) {
            return Collections.emptyIterator();
        }
        List<State> states = Stream.concat(
                        Stream.of(txn.previous()),
                        item.events.stream().map(event -> event.tau).filter(txn::isAtMost))
                .map(item::stateAt)
                .toList();
        return Iterators.concat(
                traced.spellings(item.rel, item.key).stream()
                        .map(spelling -> spelling.id)
                        .iterator(),
                traced.retrospect().readersOf(item, states));
    }

    /** Its own events, and those that bring what it has entered. */
    List<Event> eventsIn(Row item) {
        traced.rows().reach(item, txn);
        return item.events.stream()
                .filter(event -> event.stands()
                        && (event.txn.equals(txn)
                                || (Authorship.gives(event.kind) && Authorship.includes(event.body, txn))))
                .toList();
    }
}
