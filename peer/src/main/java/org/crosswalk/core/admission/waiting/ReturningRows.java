package org.crosswalk.core.admission.waiting;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.crosswalk.model.value.Tau;
import java.util.stream.Stream;
import org.crosswalk.core.admission.PendingWrite;
import org.crosswalk.core.admission.Visibility;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.Plan;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.core.replay.Rows;
import org.crosswalk.model.value.Value;

/**
 * A parent can go with one wave and come back with another, and the two may arrive in either order. So this is worked out when a wave is judged.
 *
 * <ul>
 *   <li>One that comes back under a new number needs the ends of its former copies, or readers would have it twice.
 *   <li>A wave that adds to another transaction, or to its own after that has shown, needs what brings back the parents that it ends or refers to.
 *       Else it would be held, and take with it a transaction that shows.
 * </ul>
 */
record ReturningRows(Plan plan, Rows rows, Visibility visibility, StaleRows staleRows, HiddenRelatives relatives) {
    /** Among a write's stale rows, this only says that it brings a parent under a number that an earlier transaction has given. */
    private static final long RENUMBERED = StaleRows.marker(1);
    /** All of a write's rows are read in one turn. */
    private static final int MOST_WEIGHT = 10_000;

    /** Before a neighbour's change of a parent is stored. */
    void note(PendingWrite write, Row parent, Change change) {
        Claim body = change.body;
        if (change.count <= 0 || change.kind != State.START || !body.exists()) {
            return;
        } else if (body.is(Claim.MOVED) && !body.movers().has(change.txn)) {
            write.staleRows().add(RENUMBERED);
        } else if (body.birth().isSome() && isNotListedOtherwise(parent, body)) {
            rows.index(parent, parent.rel.byBirth, List.of(body.identity()));
        }
    }

    /** A copy whose visit ends hears of no later number. Only its birth tells that it is the same row. */
    private static boolean isNotListedOtherwise(Row parent, Claim support) {
        return parent.rel.naming() == null && !support.is(Claim.MOVED) && parent.events.stream().noneMatch(event -> event.body.birth().equals(support.birth()));
    }

    void addNeeds(OpenWave wave) {
        boolean isLate = wave.hasShown || wave.writes.stream().flatMap(write -> write.transactions().stream()).anyMatch(txn -> !txn.equals(wave.stamp));
        for (PendingWrite write : wave.writes) {
            if (write.staleRows().contains(RENUMBERED)) {
                wave.stuckNeeds.addAll(staleRows.collect(write, row -> formerCopies(row).flatMap(former -> endsOf(former, wave.stamp))));
            }
            if (isLate && write.weight() <= MOST_WEIGHT) {
                wave.stuckNeeds.addAll(staleRows.collect(write, row -> Stream.concat(returnsOf(row, wave.stamp), startsOfParents(row, wave.stamp))));
            }
        }
    }

    private Stream<Row> formerCopies(Row row) {
        return row.state().inputs().stream()
                .map(Statement::claim)
                .filter(claim -> row.rel.isParent && claim.exists() && claim.is(Claim.MOVED))
                .flatMap(claim -> rows.find(row.rel.byBirth, List.of(claim.identity()), null, Integer.MAX_VALUE).stream())
                .filter(former -> !former.id.equals(row.id));
    }

    /** The waves whose ends of it are hidden, and the earlier ones whose ends may be stuck. A notice calls it by one of its names, or by its key. */
    private Stream<Tau> endsOf(Row former, Tau wave) {
        Stream<Tau> hidden = wavesOf(former.events.stream().filter(event -> event.kind == State.END));
        if (!(new Tables(plan, rows.present()).row(former.rel, former.key) instanceof Image live)) {
            return hidden;
        }
        List<Value> names = former.rel.naming() instanceof int[] naming ? live.at(naming) : former.key;
        return Stream.concat(
                hidden,
                Stream.concat(names.stream(), Stream.of(plan.tagOfAddress(former.key)))
                        .flatMap(name -> staleRows.endersOf(plan.tag(name), wave).stream()));
    }

    /** The waves that start a parent again which this one ends. */
    private Stream<Tau> returnsOf(Row row, Tau wave) {
        Tau ended = row.events.stream()
                .filter(end -> end.kind == State.END && end.stands() && wave.equals(visibility.pendingWave(end.born)))
                .map(end -> end.tau)
                .reduce(Tau.NEVER, Tau::min);
        return wavesOf(row.events.stream()
                .filter(start -> row.rel.isParent && start.kind == State.START && start.body.exists() && start.tau.isAfter(ended)));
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
