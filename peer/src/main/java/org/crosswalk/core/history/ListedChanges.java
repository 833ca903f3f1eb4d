package org.crosswalk.core.history;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Function;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.model.value.Content;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;
import org.jspecify.annotations.Nullable;

/** One row's history: what its events say, but for what is kept. It can begin earlier than was asked, and has lines that change nothing. */
final class ListedChanges extends AbstractIterator<ListedChange> {
    private final Rel rel;
    private final List<Value> key;
    private final NavigableMap<Tau, Kept> kept;
    private final PastRows past;
    private final Function<Value, Content> keeper;
    private PastRows.Moment moment;
    private @Nullable List<Value> byEvents;
    private @Nullable List<Value> listed;

    ListedChanges(HistorySources sources, RowName row, Tau from) {
        this(sources, row, from, value -> value);
    }

    private ListedChanges(HistorySources sources, RowName row, Tau from, Function<Value, Content> keeper) {
        this.keeper = keeper;
        rel = sources.plan().rels.get(row.table());
        key = row.key();
        kept = sources.kept().of(row, from);
        Tau start = Tau.min(from, nextKept());
        past = new PastRows(sources, start);
        moment = past.before(start);
        listed = byEvents = moment.row(rel, key, keeper);
    }

    /** Those that change something, from just this place on. The keeper gives what they have in the place of each value. */
    static NavigableMap<Tau, ListedChange> all(
            HistorySources sources, RowName row, Tau from, Function<Value, Content> keeper) {
        NavigableMap<Tau, ListedChange> all = new TreeMap<>();
        new ListedChanges(sources, row, from, keeper).forEachRemaining(change -> {
            if (change.isChange() && change.at().isAtLeast(from)) {
                all.put(change.at(), change);
            }
        });
        return all;
    }

    static ListedChange at(HistorySources sources, RowName row, Tau at) {
        return Streams.stream(new ListedChanges(sources, row, at))
                .filter(change -> change.at().isAtLeast(at))
                .findFirst()
                .filter(change -> change.at().equals(at))
                .orElse(ListedChange.nothing(at));
    }

    private Tau nextKept() {
        return kept.isEmpty() ? Tau.NEVER : kept.firstKey();
    }

    @Override
    protected @Nullable ListedChange computeNext() {
        Tau at = Tau.min(moment.nextChange(), nextKept());
        if (at.equals(Tau.NEVER)) {
            return endOfData();
        }
        moment = past.after(at);
        ListedChange ofEvents = new ListedChange(at, at, byEvents, moment.row(rel, key, keeper));
        byEvents = ofEvents.after();
        ListedChange change = switch (kept.remove(at)) {
            case null -> ofEvents;
            case Kept.Shown shown -> shown.change().fitTo(rel.table);
            case Kept.CatchUp end -> new ListedChange(at, end.cause(), listed, byEvents);
        };
        List<Value> before = listed;
        listed = change.appliedTo(before);
        return new ListedChange(at, change.transaction(), before, listed);
    }
}
