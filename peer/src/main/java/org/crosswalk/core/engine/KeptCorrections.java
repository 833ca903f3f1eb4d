package org.crosswalk.core.engine;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.crosswalk.core.admission.waiting.Arrival;
import org.crosswalk.core.delivery.Message;
import org.crosswalk.core.meaning.Access;
import org.crosswalk.core.meaning.Cell;
import org.crosswalk.core.meaning.Claim;
import org.crosswalk.core.meaning.Home;
import org.crosswalk.core.meaning.Image;
import org.crosswalk.core.meaning.KeptCorrection;
import org.crosswalk.core.meaning.Rel;
import org.crosswalk.core.meaning.State;
import org.crosswalk.core.meaning.Statement;
import org.crosswalk.core.meaning.Tables;
import org.crosswalk.core.replay.Change;
import org.crosswalk.core.replay.Event;
import org.crosswalk.core.replay.Firing;
import org.crosswalk.core.replay.Replay;
import org.crosswalk.core.replay.Row;
import org.crosswalk.model.value.Tau;
import org.crosswalk.model.value.Value;

/**
 * Keeps the corrections that have come home when the copies that were corrected are dropped. A dropped mapping never was, so their authors
 * take them back, and nobody could send them again. The home therefore logs them as they go, unless the way that they came by is dropped too.
 */
final class KeptCorrections implements Replay.Filing, Supplier<Replay.Filing> {
    private final Core core;
    private final Arrival arrival;
    private final KeptErasures erasures = new KeptErasures();
    private final KeptMoves moves;
    /** The statements that each row had before its returns were touched. */
    private final Map<Row, List<Statement>> had = new LinkedHashMap<>();

    private KeptCorrections(Core core, Arrival arrival) {
        this.core = core;
        this.arrival = arrival;
        moves = new KeptMoves(core);
    }

    /** Runs an application of a wave with these flags. What is kept shows with that wave, so no reader sees it go. */
    static Firing during(Core core, int flags, Arrival arrival, Function<Supplier<Replay.Filing>, Firing> application) {
        if ((flags & Message.DROPS) == 0) {
            return application.apply(arrival);
        }
        KeptCorrections watch = new KeptCorrections(core, arrival);
        Firing firing = application.apply(watch);
        // First, since a correction is kept only for a row that lives.
        keep(core, watch.moves.toLog(), arrival, firing);
        List<Change> changes = new ArrayList<>(watch.erasures.toLog(core));
        watch.had.forEach((row, statements) -> watch.restore(row, statements, changes));
        keep(core, changes, arrival, firing);
        KeptMoves.listDeleted(core, changes);
        return firing;
    }

    /** Logs changes that nobody could send again, and applies them as part of a wave. */
    static void keep(Core core, List<Change> changes, Arrival arrival, Firing firing) {
        if (!changes.isEmpty()) {
            core.logApart(changes);
            firing.absorb(
                    core.replay.apply(changes.stream().map(Change::withoutAHead).toList(), arrival));
        }
    }

    /** The retractions of those that came by a way which an edition has dropped since. */
    static List<Change> withoutAWay(Core core) {
        List<Change> changes = new ArrayList<>();
        for (Access index : core.plan.keptCorrections) {
            for (Row row : core.rows.find(index, List.of(Value.NULL), null, Integer.MAX_VALUE)) {
                retract(core, row, kept -> !KeptCorrection.hasAWay(kept, row.rel), changes);
            }
        }
        return changes;
    }

    /** Those of an earlier release's corrections of own rows that its neighbours' logs no longer give. */
    static List<Change> ofEarlierRelease(Core core, List<Change> keyedEdits) {
        List<Change> changes = new ArrayList<>();
        for (Change edit : keyedEdits) {
            Home address = edit.body.homes().getFirst();
            Rel rel = core.plan.rels.get(address.table());
            if (!(new Tables(core.plan, core.rows.present()).row(rel, address.key()) instanceof Image row
                    && row.own() instanceof Image.Piece own)) {
                continue;
            }
            for (int column = 0; column < rel.width; column++) {
                Claim kept = Claim.patch(own.life().birth(), Claim.KEPT, Arrays.copyOf(edit.body.cells(), column + 1));
                if (kept.cell(column) instanceof Cell cell
                        && row.cells().get(column).stream()
                                .noneMatch(other -> other.author().equals(cell.author()))
                        && !row.values()[column].equals(cell.value())
                        && KeptCorrection.hasAWay(kept, rel)) {
                    changes.add(Change.kept(core.rows.get(rel, own.key()), edit.tau, edit.txn, kept, 1));
                }
            }
        }
        return changes;
    }

    /** Also the other way round: one that was kept, given again and undone must not come back when those two are taken away. */
    private void restore(Row row, List<Statement> before, List<Change> changes) {
        List<Statement> now = row.state().inputs();
        retract(core, row, kept -> !KeptCorrection.isReturned(kept, before) && !wasGivenForAMoment(row, kept), changes);
        for (Statement statement : before) {
            KeptCorrection.allOf(statement)
                    .filter(kept -> !KeptCorrection.isReturned(kept, now) && KeptCorrection.hasAWay(kept, row.rel))
                    .forEach(kept -> row.events.stream()
                            .filter(event ->
                                    event.source == statement.source() && KeptCorrection.isGivenBy(kept, event.body))
                            .reduce((_, later) -> later)
                            .filter(event -> (!event.stands() || endsAtOnce(row, event))
                                    && row.state().live(row.rel) != null)
                            .ifPresent(event -> changes.add(Change.kept(row, event.tau, event.txn, kept, 1))));
        }
    }

    private static boolean wasGivenForAMoment(Row row, Claim kept) {
        return row.events.stream()
                .anyMatch(event -> KeptCorrection.isGivenBy(kept, event.body) && endsAtOnce(row, event));
    }

    /** While its copy is being taken back, a new key ends within its own transaction. Only a later end is an undo. */
    private static boolean endsAtOnce(Row row, Event given) {
        return row.events.stream()
                .anyMatch(end -> end.kind == State.END
                        && end.source == given.source
                        && end.tau.isOfSameTxn(given.tau)
                        && end.tau.isAfter(given.tau));
    }

    private static void retract(Core core, Row row, Predicate<Claim> goes, List<Change> changes) {
        core.rows.reach(row, Tau.NONE);
        row.events.stream()
                .filter(event -> event.stands() && event.body.is(Claim.KEPT) && goes.test(event.body))
                .forEach(event -> changes.add(Change.kept(row, event.tau, event.txn, event.body, -1)));
    }

    @Override
    public Replay.Filing get() {
        var _ = arrival.get();
        return this;
    }

    @Override
    public long serialOf(Row row, Change change, long tally) {
        if (row.rel.hasRows && !row.rel.isBindings() && !change.body.exists()) {
            had.computeIfAbsent(row, _ -> row.state().inputs());
        }
        erasures.note(row, change);
        moves.note(row, change);
        return arrival.serialOf(row, change, tally);
    }

    @Override
    public void restsOn(Collection<Tau> transactions) {
        arrival.restsOn(transactions);
    }
}
