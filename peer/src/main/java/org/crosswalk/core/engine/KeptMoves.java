package org.crosswalk.core.engine;

import com.google.common.collect.LinkedListMultimap;
import com.google.common.collect.ListMultimap;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;

/**
 * As {@link KeptCorrections}, for a new key that another peer has given an own row, where that was logged as an accepted delete, which {@link KeptErasures} keeps,
 * and an insert of that peer's. If an edition takes the insert back, as with a parent that its way home joins, the home logs it. Else the row
 * would be under neither key. It gives way when its author sends it again.
 */
final class KeptMoves {
    private record Match(Row row, int feed, int source) {}

    private final Core core;
    private final Set<Row> seen = new HashSet<>();
    /** What neighbours had said of the rows that have a move, as the retractions of that. */
    private final ListMultimap<Match, Change> had = LinkedListMultimap.create();
    /** A match that is taken back in several messages first ends early. Unlike a delete, such an end names no birth. */
    private final Set<Match> cutShort = new HashSet<>();

    KeptMoves(Core core) {
        this.core = core;
    }

    /** Before a change is applied. */
    void note(Row row, Change change) {
        if (!change.isFromNeighbour() || !row.rel.hasRows || change.kind == Change.COUNT) {
            return;
        }
        if (seen.add(row) && allEvents(core, row).anyMatch(event -> event.stands() && isMove(event.kind, event.body))) {
            List<Change> said = new ArrayList<>();
            core.replay.retract(row, feed -> feed > Change.OWN_RULES, said);
            said.forEach(each -> had.put(new Match(row, each.feed, each.source), each));
        }
        if (change.count > 0 && change.kind == State.END && change.body.birth().isNone()) {
            cutShort.add(new Match(row, change.feed, change.source));
        }
    }

    /** Afterwards: all that had been said of the moves that nobody says any more. */
    List<Change> toLog() {
        List<Change> kept = new ArrayList<>();
        Set<List<Object>> done = new HashSet<>();
        had.asMap()
                .forEach((match, changes) -> changes.stream()
                        .filter(change -> isMove(change.kind, change.body))
                        .map(start -> start.body)
                        .filter(move -> !isStillSaid(match.row, move.birth())
                                && isOldKeyStillDeleted(core, match.row, move)
                                && done.add(List.of(match.row, move.birth())))
                        .findFirst()
                        .ifPresent(move -> changes.forEach(change -> kept.add(change.keptUnder(sourceOf(move))))));
        return kept;
    }

    private boolean isStillSaid(Row row, Tau birth) {
        return row.events.stream()
                .anyMatch(event -> event.stands()
                        && isMove(event.kind, event.body)
                        && event.body.birth().equals(birth)
                        && !cutShort.contains(new Match(row, event.feed(), (int) event.source)));
    }

    /** Lists the rows of these logged deletes by their births, for {@link #isOldKeyStillDeleted}. */
    static void listDeleted(Core core, List<Change> logged) {
        for (Change change : logged) {
            if (change.isBrief() && change.kind == State.ERASE) {
                core.rows.index(
                        core.rows.get(change.rel, change.row),
                        change.rel.byBirth,
                        List.of(Rel.entryOfBirth(change.body.birth())));
            }
        }
    }

    /** The retractions of the kept moves that these changes bring again. */
    static List<Change> release(Core core, List<Change> arrived) {
        List<Change> own = new ArrayList<>(0);
        for (Change change : arrived) {
            if (change.count > 0 && change.isFromNeighbour() && isMove(change.kind, change.body)) {
                List<Change> all = new ArrayList<>();
                core.replay.retract(
                        core.rows.get(change.rel, core.plan.open(change.row)), feed -> feed == Change.OWN_RULES, all);
                all.stream()
                        .filter(kept -> kept.source == sourceOf(change.body))
                        .map(kept -> kept.counted(-kept.count).adopted())
                        .filter(kept -> !own.contains(kept))
                        .forEach(own::add);
            }
        }
        return own;
    }

    private static boolean isMove(int kind, Claim body) {
        return kind == State.START && body.exists() && body.isTakenOver();
    }

    private static int sourceOf(Claim move) {
        return Long.hashCode(move.birth().hash()) | 1;
    }

    /** The delete stays if it still has a way here, or if an earlier edition has kept it. */
    private static boolean isOldKeyStillDeleted(Core core, Row row, Claim move) {
        return row.rel.acceptsDeletesOf(move.root())
                && (core.plan.atlas.ways.stillLead(move.root().origin(), row.rel.id)
                        || core.rows.find(row.rel.byBirth, List.of(move.identity()), null, Integer.MAX_VALUE).stream()
                                .flatMap(item -> allEvents(core, item))
                                .anyMatch(event ->
                                        event.stands() && event.kind == State.ERASE && event.isFromOwnRules()));
    }

    private static Stream<Event> allEvents(Core core, Row item) {
        core.rows.reach(item, Tau.NONE);
        return List.copyOf(item.events).stream();
    }
}
