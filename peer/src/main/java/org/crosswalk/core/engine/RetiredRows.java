package org.crosswalk.core.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.crosswalk.core.delivery.Link;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.program.Atlas;
import org.crosswalk.core.replay.Change;
import org.crosswalk.model.value.Tau;

/** Keeps what has come from a retired neighbour. Nobody will send those events again, so they go into this peer's log. */
final class RetiredRows {
    private static final int ROWS_OF_A_PAGE = 256;

    private RetiredRows() {}

    /**
     * Returns what is to be logged. A transaction that the neighbour had not finished sending is taken back instead: if this peer
     * seals it then in its own wave, so that no reader sees any of it, and else in the edition's.
     */
    static List<Change> keep(Core core, Link link, List<Change> forTheEdition) {
        List<Change> whole = new ArrayList<>();
        List<Change> unfinished = new ArrayList<>();
        Tau lastWhole = link.isLaptop ? core.batch.tau(link.nameOfLaunched()) : core.delivery.pages.mark(link.peer);
        for (Sweep sweep = new Sweep(core.plan, core.rows, link); !sweep.isDone(); core.rows.trim()) {
            for (Change retraction : sweep.next(core.replay, ROWS_OF_A_PAGE)) {
                Tau wave = retraction.tau.txn();
                if (wave.origin() == link.peer && wave.isAfter(lastWhole) && core.gate.isOpen(wave)) {
                    unfinished.add(retraction);
                } else {
                    whole.add(retraction.adopted());
                }
            }
        }
        if (link.isLaptop) {
            unfinished.stream()
                    .collect(Collectors.groupingBy(change -> change.tau.txn(), TreeMap::new, Collectors.toList()))
                    .forEach((wave, changes) ->
                            core.apply(changes, Set.of(), wave, 0, core.delivery.outboxes.root(wave)));
        } else {
            forTheEdition.addAll(unfinished);
        }
        return whole;
    }

    /**
     * A neighbour that has lost a retired peer's rows takes back what it had made of them. This peer logs those events as they go, under a
     * feed that nobody sends by, and likewise {@link UnfrozenRows}. Returns the retractions, and those.
     */
    static List<Change> keepAmong(Core core, Link link, List<Change> retractions) {
        List<Integer> retired = core.recovery.differences().lostSourcesOf(link.peer);
        Set<String> unfrozen = retractions.isEmpty() ? Set.of() : UnfrozenRows.tables(core.plan, link);
        if (retired.isEmpty() && unfrozen.isEmpty()) {
            return retractions;
        }
        Set<Object> kept = retractions.stream()
                .filter(change -> unfrozen.contains(change.rel.table.name())
                        || retired.stream().anyMatch(source -> hasComeFrom(source, change, core.plan.atlas)))
                .map(RetiredRows::statementOf)
                .collect(Collectors.toSet());
        List<Change> events = retractions.stream()
                .filter(change -> kept.contains(statementOf(change)) && !core.gate.isOpen(change.tau.txn()))
                .map(change -> change.adopted()
                        .at(
                                change.rel,
                                unfrozen.contains(change.rel.table.name())
                                        ? UnfrozenRows.feedOf(link)
                                        : Link.eventFeed(Link.MOST + link.index()),
                                0))
                .toList();
        if (!events.isEmpty()) {
            core.logApart(events);
        }
        return Stream.concat(retractions.stream(), events.stream()).toList();
    }

    private static Object statementOf(Change change) {
        return List.of(change.rel.index, change.row, change.kind == Change.COUNT ? change.body : change.source);
    }

    /** A support counts by its own way, and a correction by those of its values. */
    private static boolean hasComeFrom(int peer, Change change, Atlas atlas) {
        return (change.body.exists() ? Stream.of(change.body.support()) : Arrays.stream(change.body.cells()))
                .filter(Objects::nonNull)
                .map(Cell::route)
                .anyMatch(route ->
                        atlas.ways.stillLead(peer, route.tables().boxed().toList(), _ -> true, change.rel.id));
    }
}
