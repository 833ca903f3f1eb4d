package org.crosswalk.lab.reference;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.crosswalk.exchange.Entry;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Marker.Reach;
import org.crosswalk.exchange.OriginRow;
import org.crosswalk.exchange.RowId;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.plan.Homes;
import org.crosswalk.value.Value;

/** The markers that one peer has logged and the erasures that it has accepted, and which facts they cut. */
final class Cuts {
    /** The facts of one source in one cell. */
    private record Aim(RowId row, int column, Stamp source) {
        static Aim at(Statement statement) {
            return new Aim(
                    statement.row(), statement.fact().column(), statement.fact().source());
        }
    }

    private record Marker(Stamp transaction, Entry.Kind kind, long originRow) {}

    private record Erasure(Aim aim, long originRow) {
        boolean hits(Statement statement) {
            return aim.equals(Aim.at(statement))
                    && !OriginRow.areRivals(originRow, statement.fact().row());
        }
    }

    /** This peer's updates of one cell of one origin row. */
    private record Updates(RowId row, int column, long originRow) {}

    private final Site site;
    private final Map<Updates, List<Stamp>> clearings = new HashMap<>();
    private final Map<Aim, List<Marker>> markers = new HashMap<>();

    /** The latest source of each accepted erasure. */
    private final Map<Erasure, Stamp> accepted = new HashMap<>();

    /** The own existence facts that have ever been here. */
    private final Set<Statement> existences = new HashSet<>();

    /** For each row whose own existence was erased, the stamp before which all its own facts are cut. */
    private final Map<RowId, Stamp> erasedRows = new HashMap<>();

    /** The own fills whose placeholder has been the key of a rival of their row. */
    private final Set<Statement> takenOver = new HashSet<>();

    private final Set<Statement> logged = new HashSet<>();

    Cuts(Site site) {
        this.site = site;
    }

    Cuts(Cuts earlier) {
        site = earlier.site;
        markers.putAll(earlier.markers);
        clearings.putAll(earlier.clearings);
        takenOver.addAll(earlier.takenOver);
        logged.addAll(earlier.logged);
        accepted.putAll(earlier.accepted);
        existences.addAll(earlier.existences);
        erasedRows.putAll(earlier.erasedRows);
    }

    void log(Statement own) {
        logged.add(own);
    }

    void log(Stamp transaction, RowId row, Entry marker) {
        if (marker.reach() == Reach.CLEARING) {
            append(clearings, new Updates(row, marker.column(), marker.row()), transaction);
        } else {
            append(
                    markers,
                    new Aim(row, marker.column(), marker.reference()),
                    new Marker(transaction, marker.kind(), marker.row()));
        }
    }

    /** Accepts the erasures among the facts of a phase, for all later ones. Returns whether more is cut now. */
    boolean accept(Facts facts) {
        boolean cutsMore = false;
        for (Statement statement : facts.statements()) {
            Fact fact = statement.fact();
            if (statement.isExistence() && logged.contains(statement)) {
                existences.add(statement);
            } else if (isAcceptable(statement)) {
                for (Placement placement : facts.of(statement)) {
                    Aim aim = new Aim(placement.row(), fact.column(), fact.reference());
                    cutsMore |= raise(accepted, new Erasure(aim, fact.row()), fact.source());
                }
            }
        }
        for (Map.Entry<Erasure, Stamp> erasure : accepted.entrySet()) {
            if (existences.stream().anyMatch(erasure.getKey()::hits)) {
                cutsMore |= raise(erasedRows, erasure.getKey().aim().row(), erasure.getValue());
            }
        }
        for (Statement fill : logged) {
            if (!fill.row().isOfTable() && facts.statements().stream().anyMatch(other -> takesOver(other, fill))) {
                cutsMore |= takenOver.add(fill);
            }
        }
        return cutsMore;
    }

    /** See {@link Firing.Made} for the stamp. */
    boolean cuts(Statement statement, Stamp insertedIn) {
        return !markersThatCut(statement, insertedIn).isEmpty() || isErased(statement) || takenOver.contains(statement);
    }

    /** The transactions whose markers cut a fact. */
    List<Stamp> markersThatCut(Statement statement) {
        return markersThatCut(statement, Stamp.FIRST);
    }

    private List<Stamp> markersThatCut(Statement statement, Stamp insertedIn) {
        Fact fact = statement.fact();
        if (fact.value() instanceof Value.Null) {
            return List.of();
        }
        List<Stamp> cutting = new ArrayList<>();
        if (fact.is(Fact.PATCH | Fact.OWN_UPDATE) && !fact.is(Fact.ERASURE) && logged.contains(statement)) {
            clearings.getOrDefault(new Updates(statement.row(), fact.column(), fact.row()), List.of()).stream()
                    .filter(fact.source()::isBefore)
                    .filter(clearing -> !isUndone(new Aim(statement.row(), fact.column(), clearing)))
                    .forEach(cutting::add);
        }
        for (Marker marker : markers.getOrDefault(Aim.at(statement), List.of())) {
            if ((marker.kind() == Entry.Kind.UNDO || !fact.is(Fact.ERASURE))
                    && !OriginRow.areRivals(marker.originRow(), fact.row())
                    && !fact.others().hasOneAfter(marker.transaction())
                    && !(marker.originRow() == OriginRow.GATHERED
                            && marker.transaction().isBefore(insertedIn))
                    && !isUndone(new Aim(statement.row(), fact.column(), marker.transaction()))) {
                cutting.add(marker.transaction());
            }
        }
        return cutting;
    }

    private boolean takesOver(Statement other, Statement fill) {
        return other.isExistence()
                && (other.row().key().equals(fill.row().key())
                        || Homes.isIdOf(
                                site.relation(other.row()),
                                other.row().key(),
                                fill.row().key().getFirst()))
                && OriginRow.areRivals(other.fact().row(), fill.fact().row());
    }

    private boolean isUndone(Aim aim) {
        for (Marker marker : markers.getOrDefault(aim, List.of())) {
            if (marker.kind() == Entry.Kind.UNDO) {
                return true;
            }
        }
        return false;
    }

    private boolean isErased(Statement statement) {
        Fact fact = statement.fact();
        return !accepted.isEmpty()
                && logged.contains(statement)
                && !fact.is(Fact.ERASURE)
                && !(fact.value() instanceof Value.Null)
                && (accepted.keySet().stream().anyMatch(erasure -> erasure.hits(statement))
                        || fact.source().isBefore(erasedRows.getOrDefault(statement.row(), Stamp.FIRST)));
    }

    private boolean isAcceptable(Statement statement) {
        Fact fact = statement.fact();
        return fact.is(Fact.ERASURE)
                && statement.row().isOfTable()
                && site.isOwn(fact.reference())
                && !site.isOwn(fact.source())
                && site.trust()
                        .acceptsDeletes(site.relation(statement.row()).table().name(), site.origin(fact.source()));
    }

    /** Copies of these maps share their lists. */
    private static <K, V> void append(Map<K, List<V>> lists, K key, V value) {
        lists.merge(
                key,
                List.of(value),
                (earlier, added) ->
                        Stream.concat(earlier.stream(), added.stream()).toList());
    }

    private static <K> boolean raise(Map<K, Stamp> latest, K key, Stamp stamp) {
        boolean rises = latest.getOrDefault(key, Stamp.FIRST).isBefore(stamp);
        if (rises) {
            latest.put(key, stamp);
        }
        return rises;
    }
}
