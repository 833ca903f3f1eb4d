package org.crosswalk.host.http;

import com.google.common.collect.Streams;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.model.api.HistoryQuery;
import org.crosswalk.model.api.Search;
import org.crosswalk.model.api.Step;
import org.jspecify.annotations.Nullable;

/**
 * Takes a filter's keys back to where a stream resumes. A step lacks the rows as they were, so a row's history says whether it has been
 * hers. The result is whether that could be told of all.
 */
final class EarlierKeys implements Search<Boolean> {
    private static final int MOST_ROWS = 100_000;

    private final Engine engine;
    private final ChangeFilter filter;
    private final long last;
    private final Set<List<Object>> met = new HashSet<>();
    private final Set<String> transactions = new HashSet<>();
    private Iterator<Step.Change> changes = Collections.emptyIterator();
    private byte @Nullable [] nextPart;
    private long step;
    private boolean isKnown = true;

    EarlierKeys(Engine engine, ChangeFilter filter, long after) {
        this.engine = engine;
        this.filter = filter;
        step = after;
        last = engine.lastStep();
    }

    @Override
    public boolean advance() {
        if (changes.hasNext()) {
            visit(changes.next());
        } else if (nextPart != null) {
            read(engine.part(step, nextPart));
        } else if (step < last) {
            transactions.clear();
            read(engine.steps(step++, 1)
                    .map(List::getFirst)
                    .flatMap(next -> next.isInParts()
                            ? engine.part(step, null)
                            : Optional.of(new Step.Part(next.transactions(), next.changes(), null))));
        } else {
            return false;
        }
        return isKnown;
    }

    private void read(Optional<Step.Part> found) {
        isKnown = found.isPresent();
        found.ifPresent(part -> {
            transactions.addAll(part.transactions());
            changes = part.changes().iterator();
            nextPart = part.next();
        });
    }

    /** Only a row's first change matters, and only if that does not show it to her. */
    private void visit(Step.Change change) {
        if (!filter.keepsKeysOf(change.table())
                || !met.add(List.of(change.table().name(), change.key()))
                || filter.shows(change)) {
            return;
        }
        List<HistoryQuery.Entry> history = engine
                .history(new HistoryQuery(
                        change.table(), change.key(), null, Instant.EPOCH, HistoryEndpoint.FOR_EVER, null))
                .stream()
                .flatMap(Streams::stream)
                .flatMap(List::stream)
                .toList();
        isKnown = met.size() <= MOST_ROWS
                && history.stream().anyMatch(entry -> transactions.contains(entry.transaction()));
        filter.noteSeen(
                change,
                history.stream().anyMatch(entry -> filter.shows(entry.before()) || filter.shows(entry.after())));
    }

    @Override
    public Boolean result() {
        return isKnown;
    }
}
