package org.crosswalk.core.replay;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.core.meaning.Given;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Said;
import org.crosswalk.core.meaning.Speaker;
import org.crosswalk.model.value.Tau;

/** The rows that an item's readers have begun to give after some time. A change of the item at that time may take them back. */
public final class RowsLetThrough {
    /** So many are asked. An item with more, such as the guard of a whole course, is taken to have let a later row through. */
    private static final int MOST_READERS = 1_024;

    private record Start(Row speaker, Side side, Saying before, Saying saying, Set<Integer> lines) {}

    private final Replay replay;
    private final List<Start> starts = new ArrayList<>(0);
    private final boolean hasUnaskedReaders;

    /**
     * Before the change is applied. Without its readers, only the item's own speaker is asked.
     *
     * @param clock of the latest transaction that this peer has heard of
     */
    public RowsLetThrough(Replay replay, Row item, Tau time, boolean withReaders, long clock) {
        this.replay = replay;
        Set<Key> local = new LinkedHashSet<>(List.of(item.id));
        Set<Key> remote = new LinkedHashSet<>(local);
        for (long slot : withReaders ? replay.slots(item, List.of(item.stateAt(time.previous()))) : Set.<Long>of()) {
            replay.readers.wake(
                    slot, local::add, listed -> remote.addAll(replay.readers.page(listed, -1L, null, MOST_READERS)));
        }
        hasUnaskedReaders = clock > time.clock() && Math.max(local.size(), remote.size()) >= MOST_READERS;
        if (hasUnaskedReaders) {
            return;
        }
        remote.forEach(speaker -> addStarts(replay.rows.get(speaker), Side.REMOTE, time.txn()));
        if (withReaders && replay.plan.hasLocalMappings) {
            local.stream()
                    .limit(MOST_READERS)
                    .forEach(speaker -> addStarts(replay.rows.get(speaker), Side.LOCAL, time.txn()));
        }
    }

    private void addStarts(Row speaker, Side side, Tau txn) {
        List<Saying> timeline = replay.sayings.since(speaker, side, txn);
        for (int i = 1; i < timeline.size(); i++) {
            Set<Integer> lines = linesOfRows(timeline.get(i).said());
            lines.removeAll(linesOfRows(timeline.get(i - 1).said()));
            if (!lines.isEmpty() && !timeline.get(i).tau().isOfSameTxn(txn)) {
                starts.add(new Start(speaker, side, timeline.get(i - 1), timeline.get(i), lines));
            }
        }
    }

    /** A row keeps its line under a new key. */
    private static Set<Integer> linesOfRows(Said said) {
        return said.claims().stream()
                .filter(given -> given.claim().exists() && given.head() != Plan.SCOUT)
                .map(Given::line)
                .collect(Collectors.toCollection(LinkedHashSet::new));
    }

    /** Leaves out those that another peer's unsettled transaction has let through. */
    public RowsLetThrough lessUnsettled() {
        starts.removeIf(start -> start.saying.tau().origin() != replay.plan.self
                && replay.rows.isUnsettled.test(start.saying.tau().txn()));
        return this;
    }

    public boolean isEmpty() {
        return starts.isEmpty() && !hasUnaskedReaders;
    }

    /** Afterwards: whether one would no longer be given when it was. */
    public boolean isOneTakenBack() {
        return hasUnaskedReaders
                || starts.stream()
                        .anyMatch(start -> !linesOfRows(saidAgain(start)).containsAll(start.lines));
    }

    private Said saidAgain(Start start) {
        Tau tau = start.saying.tau();
        Row row = start.speaker;
        return new Speaker(
                        replay.plan,
                        new Reading(replay.rows, row, start.side).at(tau),
                        row.rel,
                        row.key,
                        start.side == Side.LOCAL,
                        tau.txn())
                .step(start.before.said().settled(), start.before.at(tau), tau.round());
    }
}
