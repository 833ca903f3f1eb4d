package org.crosswalk.core.history;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.meaning.World;
import org.crosswalk.core.replay.Key;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.store.StoredText;
import org.crosswalk.model.value.Content;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** The visible rows as they were between transactions, from some transaction on. Each item is folded once, when it is first read. */
final class PastRows {
    private final HistorySources sources;
    private final Tau from;

    /** By item: its state before each transaction that has an event there, and under {@link Tau#NEVER} its present one. */
    private final Map<Key, NavigableMap<Tau, State>> timelines = new HashMap<>();

    PastRows(HistorySources sources, Tau from) {
        this.sources = sources;
        this.from = from;
    }

    Moment before(Tau txn) {
        return new Moment(txn);
    }

    Moment after(Tau txn) {
        return new Moment(txn.next());
    }

    /** Whether or not it shows a row. */
    static RowName presentName(HistorySources sources, Row item) {
        return new RowName(
                item.rel.index,
                item.key.stream()
                        .map(sources.visibility().tables().binding::resolve)
                        .toList());
    }

    /** That one, and all under which the item has been a part of a row. */
    Set<RowName> namesOf(Row item) {
        Set<RowName> names = new LinkedHashSet<>(Set.of(presentName(sources, item)));
        for (Tau end = item.key.stream().allMatch(Value::isReal) ? Tau.NEVER : from; !end.equals(Tau.NEVER); ) {
            Moment moment = new Moment(end);
            if (moment.tables.row(item.rel, item.key) instanceof Image image) {
                names.add(new RowName(item.rel.index, image.at(item.rel.key)));
            }
            end = moment.nextChange.equals(Tau.NEVER) ? Tau.NEVER : moment.nextChange.next();
        }
        return names;
    }

    boolean hasEvent(Row item, Tau txn) {
        return timeline(item).containsKey(txn);
    }

    private NavigableMap<Tau, State> timeline(Row item) {
        return timelines.computeIfAbsent(item.id, _ -> {
            NavigableMap<Tau, State> states = new TreeMap<>();
            sources.rows().reach(item, from);
            sources.visibility().forEachShown(item, (state, event) -> states.putIfAbsent(event.tau.txn(), state));
            states.put(Tau.NEVER, sources.visibility().state(item));
            return states;
        });
    }

    /** The items without the transactions from {@code end} on. */
    final class Moment implements World {
        private final Tau end;
        private final Tables tables = new Tables(sources.plan(), this);
        private Tau nextChange = Tau.NEVER;

        private Moment(Tau end) {
            this.end = end;
        }

        /** All that has been read of this moment stays the same until this transaction. */
        Tau nextChange() {
            return nextChange;
        }

        /** However the key is spelled. */
        @Nullable
        Image image(Rel rel, List<Value> key) {
            return tables.row(rel, key);
        }

        /** Null unless one showed under just this key. */
        @Nullable
        List<Value> row(Rel rel, List<Value> key) {
            return row(rel, key, value -> value);
        }

        @Nullable
        List<Value> row(Rel rel, List<Value> key, Function<Value, Content> keeper) {
            Image image = tables.row(rel, key);
            if (image == null || !image.at(rel.key).equals(key)) {
                return null;
            }
            // A row's whole history may be listed, so its stored texts stay out of the heap.
            List<Content> contents = new ArrayList<>(rel.width);
            for (int c = 0; c < rel.width; c++) {
                contents.add(
                        image.winner(c).content() instanceof StoredText text ? text : keeper.apply(image.values()[c]));
            }
            return Lists.transform(contents, Content::read);
        }

        /** The key of the row that an item showed, or null. Of the items that merge into one row, the first shows it. */
        @Nullable
        List<Value> keyShownBy(Row item) {
            return stateOf(item).live(item.rel) != null
                            && tables.row(item.rel, item.key) instanceof Image image
                            && image.parts().getFirst().key().equals(item.key)
                    ? image.at(item.rel.key)
                    : null;
        }

        private State stateOf(Row item) {
            Map.Entry<Tau, State> next = requireNonNull(timeline(item).ceilingEntry(end));
            nextChange = Tau.min(nextChange, next.getKey());
            return next.getValue();
        }

        @Override
        public State state(Rel rel, List<Value> key) {
            return sources.rows().mayHave(rel, key) ? stateOf(sources.rows().get(rel, key)) : State.EMPTY;
        }

        @Override
        public List<List<Value>> find(Access access, List<Value> values) {
            return sources.rows().keys(access, values, this::stateOf);
        }

        @Override
        public World before(Tau txn) {
            return new Moment(txn);
        }
    }
}
