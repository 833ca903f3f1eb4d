package org.crosswalk.host.http;

import com.google.common.collect.Streams;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.core.boundary.Engine;
import org.crosswalk.model.api.HistoryQuery;
import org.crosswalk.model.api.Search;
import org.crosswalk.model.api.Step;
import org.crosswalk.model.api.TransactionId;
import org.jspecify.annotations.Nullable;

/**
 * Takes a filter's keys back to where a stream resumes. A step lacks the rows as they were, so a row's history says whether it has been
 * hers. But a late edit rewrites that history, so it also looks for the step that has last shown the row. The result is whether it could
 * tell of all.
 */
final class EarlierKeys implements Search<Boolean> {
    private static final int MOST_ROWS = 100_000;
    private static final int MOST_EARLIER_CHANGES = 10_000;

    private final Engine engine;
    private final String peer;
    private final ChangeFilter filter;
    private final long after;
    private final long last;
    private final Set<List<Object>> met = new HashSet<>();
    /** Those that were never hers by their history. */
    private final Set<List<Object>> doubtful = new HashSet<>();

    private final Set<String> transactions = new HashSet<>();
    private Iterator<Step.Change> changes = Collections.emptyIterator();
    private byte @Nullable [] nextPart;
    private long step;
    private boolean goesBack;
    /** The least clock of others' transactions that have changed the doubtful rows. They can rewrite only what has a greater one. */
    private long firstClock = Long.MAX_VALUE;

    private long firstClockOfTheStep;
    private int earlierChanges;
    /** How many had been read when such a greater clock was last seen. */
    private int changesAtLastRival;

    private boolean isKnown = true;

    EarlierKeys(Engine engine, String peer, ChangeFilter filter, long after) {
        this.engine = engine;
        this.peer = peer;
        this.filter = filter;
        this.after = after;
        step = after;
        last = engine.lastStep();
    }

    @Override
    public boolean advance() {
        if (changes.hasNext() && goesBack) {
            visitEarlier(changes.next());
        } else if (changes.hasNext()) {
            Step.Change change = changes.next();
            visit(change);
            firstClock = doubtful.contains(row(change)) ? Math.min(firstClock, firstClockOfTheStep) : firstClock;
        } else if (nextPart != null) {
            read(engine.part(step, nextPart));
        } else if (!goesBack && step < last) {
            open(step + 1);
        } else if (isBackFarEnough()) {
            return false;
        } else {
            open(goesBack ? step - 1 : after);
            goesBack = true;
        }
        return isKnown;
    }

    /** An own transaction is later than all that has shown before it. So, it is assumed, is one that is later than very many changes in a row. */
    private boolean isBackFarEnough() {
        if (!goesBack) {
            return firstClock == Long.MAX_VALUE || after == 0;
        }
        earlierChanges++;
        boolean hasRival = ids(transactions.stream()).anyMatch(id -> id.clock() > firstClock);
        changesAtLastRival = hasRival ? earlierChanges : changesAtLastRival;
        return doubtful.isEmpty()
                || step == 1
                || (!hasRival
                        && ids(transactions.stream()).anyMatch(id -> id.origin().equals(peer)))
                || earlierChanges - changesAtLastRival > MOST_EARLIER_CHANGES;
    }

    private static Stream<TransactionId> ids(Stream<String> texts) {
        return texts.flatMap(text -> TransactionId.parse(text).stream());
    }

    private void open(long number) {
        step = number;
        transactions.clear();
        read(engine.steps(number - 1, 1)
                .map(List::getFirst)
                .flatMap(next -> next.isInParts()
                        ? engine.part(number, null)
                        : Optional.of(new Step.Part(next.transactions(), next.changes(), null))));
    }

    private void read(Optional<Step.Part> found) {
        isKnown = found.isPresent();
        found.ifPresent(part -> {
            transactions.addAll(part.transactions());
            firstClockOfTheStep = ids(transactions.stream())
                    .filter(id -> !id.origin().equals(peer))
                    .mapToLong(TransactionId::clock)
                    .min()
                    .orElse(Long.MAX_VALUE);
            changes = part.changes().iterator();
            nextPart = part.next();
        });
    }

    private static List<Object> row(Step.Change change) {
        return List.of(change.table().name(), change.key());
    }

    /** Only a row's first change matters, and only if that does not show it to her. */
    private void visit(Step.Change change) {
        if (!filter.keepsKeysOf(change.table()) || !met.add(row(change)) || filter.shows(change)) {
            return;
        }
        List<HistoryQuery.Entry> history = engine.history(HistoryEndpoint.allOf(change.table(), change.key())).stream()
                .flatMap(Streams::stream)
                .flatMap(List::stream)
                .toList();
        isKnown = met.size() <= MOST_ROWS
                && history.stream().anyMatch(entry -> transactions.contains(entry.transaction()));
        boolean wasHers =
                history.stream().anyMatch(entry -> filter.shows(entry.before()) || filter.shows(entry.after()));
        filter.noteSeen(change, wasHers);
        if (!wasHers) {
            doubtful.add(row(change));
        }
    }

    private void visitEarlier(Step.Change change) {
        earlierChanges++;
        if (doubtful.remove(row(change))) {
            filter.noteSeen(change, filter.shows(change));
        }
    }

    @Override
    public Boolean result() {
        return isKnown;
    }
}
