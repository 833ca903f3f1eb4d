package org.crosswalk.core.replay;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.crosswalk.core.meaning.Given;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.Said;
import org.crosswalk.core.meaning.Speaker;
import org.crosswalk.model.value.Tau;

/** The rows that an item's readers have begun to give, and the corrections that they have sent back, after some time. A change of the item at that time may take them back. */
public final class RowsLetThrough {
    /** So many are asked. An item with more, such as the guard of a whole course, is taken to have let a later row through. */
    private static final int MOST_READERS = 1_024;

    private record Start(
            Row speaker, Side side, Saying before, Saying saying, Set<Integer> lines, boolean isOfCorrections) {}

    private final Replay replay;
    private final List<Start> starts = new ArrayList<>(0);
    private final boolean hasUnaskedReaders;
    private final boolean withReaders;

    /**
     * Before the change is applied. Without its readers, only the item's own speaker is asked.
     *
     * @param clock of the latest transaction that this peer has heard of
     */
    public RowsLetThrough(Replay replay, Row item, Tau time, boolean withReaders, long clock) {
        this.replay = replay;
        this.withReaders = withReaders;
        Set<Key> local = new LinkedHashSet<>(List.of(item.id));
        Set<Key> remote = new LinkedHashSet<>(local);
        if (withReaders) {
            replay.audience.of(
                    item,
                    List.of(item.stateAt(time.previous())),
                    local::add,
                    remote::add,
                    listed -> remote.addAll(replay.readers.page(listed, -1L, null, MOST_READERS)));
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
            if (!timeline.get(i).tau().isOfSameTxn(txn)
                    && (withReaders || !isItsOwnNews(speaker, timeline.get(i).tau()))) {
                addStart(speaker, side, timeline.get(i - 1), timeline.get(i), false);
                if (withReaders && side == Side.REMOTE) {
                    addStart(speaker, side, timeline.get(i - 1), timeline.get(i), true);
                }
            }
        }
    }

    /** What a row says because it has itself changed, as by a new name or its undo, no guard has let through. */
    private static boolean isItsOwnNews(Row speaker, Tau said) {
        return speaker.events.stream()
                .anyMatch(event -> event.stands() && event.tau.isOfSameTxn(said) && event.tau.isAtMost(said));
    }

    private void addStart(Row speaker, Side side, Saying before, Saying saying, boolean isOfCorrections) {
        Set<Integer> lines = lines(saying.said(), isOfCorrections);
        lines.removeAll(lines(before.said(), isOfCorrections));
        if (!lines.isEmpty()) {
            starts.add(new Start(speaker, side, before, saying, lines, isOfCorrections));
        }
    }

    private static Set<Integer> lines(Said said, boolean areOfCorrections) {
        return areOfCorrections ? correctionsSentBack(said) : linesOfRows(said);
    }

    /** Each is known by its age, whichever way it takes. */
    private static Set<Integer> correctionsSentBack(Said said) {
        return said.claims().stream()
                .filter(Given::isReturn)
                .flatMap(given -> Arrays.stream(given.claim().cells()))
                .filter(cell -> cell != null && cell.isCorrection())
                .map(cell -> cell.age().hashCode())
                .collect(Collectors.toCollection(LinkedHashSet::new));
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
                        .filter(start -> !start.isOfCorrections || isLiveThen(start))
                        .anyMatch(start ->
                                !lines(saidAgain(start), start.isOfCorrections).containsAll(start.lines));
    }

    /** One that has left sends its corrections back as a ghost. One that has only lost its way back would take them from its home. */
    private static boolean isLiveThen(Start start) {
        return start.speaker.stateAt(start.saying.tau()).live(start.speaker.rel) != null;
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
