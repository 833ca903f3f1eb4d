package org.crosswalk.core.admission.waiting;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * A parent can go with one wave and come back with another, and the two may arrive in either order. So this is worked out when a wave is judged.
 *
 * <ul>
 *   <li>Its copy under a new number shows only with the ends of its former copies, or readers would have it twice.
 *   <li>A wave that adds to another transaction, or to its own after that has shown, needs what brings back the parents that it ends or refers to.
 *       Else it would be held, and take with it a transaction that shows.
 * </ul>
 */
record ReturningRows(Plan plan, Rows rows, Visibility visibility, StaleRows staleRows, HiddenRelatives relatives) {
    /** Among a write's stale rows, this only says that it brings a parent which has had another number here. */
    private static final long RENUMBERED = StaleRows.marker(1);
    /** All of a write's rows are read in one turn. */
    private static final int MOST_WEIGHT = 10_000;

    /** Before a neighbour's change of a parent is stored. A copy whose visit ends hears of no later number, so only its birth tells that it is the same row. */
    void note(PendingWrite write, Row parent, Change change) {
        Claim body = change.body;
        if (change.count <= 0
                || change.kind != State.START
                || !body.exists()
                || body.birth().isNone()) {
            return;
        }
        if ((body.is(Claim.MOVED) || rows.hasMoves(parent.rel))
                && copies(parent, body).anyMatch(copy -> !copy.id.equals(parent.id))) {
            write.staleRows().add(RENUMBERED);
        }
        if (parent.rel.naming() == null
                && !body.is(Claim.MOVED)
                && starts(parent).noneMatch(start -> start.body.birth().equals(body.birth()))) {
            rows.index(parent, parent.rel.byBirth, List.of(body.identity()));
        }
    }

    void addNeeds(OpenWave wave) {
        boolean isLate = wave.hasShown
                || wave.writes.stream()
                        .anyMatch(write -> write.transactions().stream().anyMatch(txn -> !txn.equals(wave.stamp)));
        for (PendingWrite write : wave.writes) {
            if (write.staleRows().contains(RENUMBERED)) {
                wave.stuckNeeds.addAll(staleRows.collect(write, row -> endsOfFormerCopies(row, wave.stamp)));
            }
            if (isLate && write.weight() <= MOST_WEIGHT) {
                wave.stuckNeeds.addAll(staleRows.collect(
                        write, row -> Stream.concat(returnsOf(row, wave.stamp), startsOfParents(row, wave.stamp))));
            }
        }
    }

    private Stream<Row> copies(Row row, Claim support) {
        return rows.find(row.rel.byBirth, List.of(support.identity()), null, Integer.MAX_VALUE).stream();
    }

    private static Stream<Event> starts(Row row) {
        return row.events.stream().filter(event -> event.kind == State.START && event.stands() && event.body.exists());
    }

    /** The wave may bring the latest copy, or a former one after the latest has shown. */
    private Stream<Tau> endsOfFormerCopies(Row row, Tau wave) {
        return starts(row)
                .filter(mine -> row.rel.isParent && wave.equals(visibility.pendingWave(mine.born)))
                .flatMap(mine -> {
                    List<Row> all = Stream.concat(Stream.of(row), copies(row, mine.body))
                            .distinct()
                            .toList();
                    return all.stream()
                            .flatMap(latest -> starts(latest)
                                    .filter(start -> start.body.is(Claim.MOVED)
                                            && start.body.birth().equals(mine.body.birth())
                                            && (latest.equals(row)
                                                    ? start.equals(mine)
                                                    : start.tau.isAfter(mine.tau) && !visibility.isPending(start.born)))
                                    .flatMap(start -> (latest.equals(row)
                                                    ? all.stream().filter(former -> !former.equals(row))
                                                    : Stream.of(row))
                                            .flatMap(former -> endsOf(former, start.txn))));
                });
    }

    /** The waves whose earlier ends of it are hidden, or may be stuck. A notice calls it by one of its names, or by its key. */
    private Stream<Tau> endsOf(Row former, Tau before) {
        Stream<Tau> hidden =
                wavesOf(former.events.stream().filter(event -> event.kind == State.END && event.txn.isBefore(before)));
        if (!(new Tables(plan, rows.present()).row(former.rel, former.key) instanceof Image live)) {
            return hidden;
        }
        List<Value> names = former.rel.naming() instanceof int[] naming ? live.at(naming) : former.key;
        return Stream.concat(
                hidden,
                Stream.concat(names.stream(), Stream.of(plan.tagOfAddress(former.key)))
                        .flatMap(name -> staleRows.endersOf(plan.tag(name), before).stream()));
    }

    /** The waves that start a parent again which this one ends. */
    private Stream<Tau> returnsOf(Row row, Tau wave) {
        Tau ended = row.events.stream()
                .filter(end -> end.kind == State.END && end.stands() && wave.equals(visibility.pendingWave(end.born)))
                .map(end -> end.tau)
                .reduce(Tau.NEVER, Tau::min);
        return wavesOf(starts(row).filter(start -> row.rel.isParent && start.tau.isAfter(ended)));
    }

    private Stream<Tau> startsOfParents(Row child, Tau wave) {
        Set<Tau> starts = new HashSet<>(0);
        if (child.rel.hasRows && !child.rel.isBindings()) {
            relatives.addStartsOfParents(child, wave, starts);
        }
        return starts.stream();
    }

    private Stream<Tau> wavesOf(Stream<Event> events) {
        return events.filter(Event::stands).flatMap(event -> Stream.ofNullable(visibility.pendingWave(event.born)));
    }
}
