package org.crosswalk.completion;

import com.google.common.base.Suppliers;
import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.crosswalk.exchange.Derivation;
import org.crosswalk.exchange.End;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Row;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Tokens;
import org.crosswalk.plan.Relation;

/** Where a transaction's edits have come by live routes. */
final class Excuses {
    /** In place of a column: any derivation. */
    private static final int ANY = -3;

    private record Arrival(int table, int column, long edit) {}

    private record Way(int table, int column, List<Integer> route) {}

    /** Each with the routes that it came by. An end has none. */
    private final SetMultimap<Arrival, List<Integer>> arrivals;

    private final Predicate<List<Integer>> isLive;
    private final Supplier<Boolean> mayEndBeLive;

    private Excuses(
            SetMultimap<Arrival, List<Integer>> arrivals,
            Predicate<List<Integer>> isLive,
            Supplier<Boolean> mayEndBeLive) {
        this.arrivals = arrivals;
        this.isLive = isLive;
        this.mayEndBeLive = mayEndBeLive;
    }

    Excuses(Stamp transaction, Stream<Row> rows) {
        this(HashMultimap.create(), _ -> true, () -> true);
        // Witnesses are long, and those that have come one way differ little.
        Map<Way, Set<Long>> witnessed = new HashMap<>();
        rows.forEach(row -> {
            for (Derivation next : row.derivations()) {
                int table = Objects.requireNonNullElse(next.parent(), row.id()).owner();
                // A repair brings whole histories, and so also values that have ended since.
                Stamp at = transaction.isRepair() ? next.bornIn() : transaction;
                if (row.outlives(next, at) && !hasYetToErase(next, row)) {
                    Set<Long> edits = witnessed.computeIfAbsent(
                            new Way(table, next.fact().column(), next.route()), _ -> new HashSet<>());
                    for (long token : next.witness()) {
                        if (token == next.root()
                                || Tokens.isOfExistence(token)
                                || Tokens.isEditOf(transaction, token)) {
                            edits.add(Part.editOf(transaction, token));
                        }
                    }
                }
                // What ends a binding ends its placements, and leaves the facts as they are spelt.
                for (End end : next.isPlaced() ? List.<End>of() : row.endsOf(next)) {
                    Arrival arrival = new Arrival(table, Part.END, Part.editOf(transaction, end.edit()));
                    if (!arrivals.containsKey(arrival) && (next.parent() != null || takesAway(end, next, row))) {
                        arrivals.put(arrival, List.of());
                    }
                }
            }
            // What a repair withdraws mostly has a twin, and a new peer may never have had it.
            for (End end : transaction.isRepair() && row.id().isOfTable() ? row.ends() : List.<End>of()) {
                arrivals.put(new Arrival(row.id().owner(), Part.END, Part.editOf(transaction, end.edit())), List.of());
            }
        });
        witnessed.forEach((way, edits) -> edits.forEach(edit -> {
            arrivals.put(new Arrival(way.table(), way.column(), edit), way.route());
            arrivals.put(new Arrival(way.table(), ANY, edit), way.route());
        }));
    }

    /** An erasure only passes by. Its delete has arrived once the origin has ended what it is aimed at. */
    private static boolean hasYetToErase(Derivation next, Row row) {
        Fact erasure = next.fact();
        return erasure.is(Fact.ERASURE)
                && !erasure.is(Fact.RECALLED)
                && row.derivations().stream()
                        .anyMatch(aim -> aim.fact().column() == erasure.column()
                                && aim.parent() == null
                                && !aim.fact().is(Fact.ERASURE)
                                && aim.fact().source().equals(erasure.reference())
                                && row.isLiving(aim));
    }

    /** An end also reaches the rows that have only borrowed a parent, or a value of it. That says nothing of those that it is for. */
    private static boolean takesAway(End end, Derivation ended, Row row) {
        boolean isOfEntry = end.token() == ended.root();
        return ended.fact().is(Fact.SHARED) && ended.fact().column() != Relation.EXISTS
                ? isOfEntry && !Tokens.isOfExistence(end.token())
                : isOfEntry || !row.hasSuccessor(ended, end);
    }

    /** Those that count for one claim among the notices of its carrier. */
    Excuses beside(Claim claim, List<Notice> notices, Detours detours) {
        return new Excuses(
                arrivals,
                route -> detours.avoids(route, claim),
                Suppliers.memoize(() -> detours.mayHaveAvoided(claim, notices)));
    }

    /** Whether a derivation that rests on the edit lives in this column. */
    boolean has(int table, int column, long edit) {
        return arrivals.get(new Arrival(table, column, edit)).stream().anyMatch(isLive);
    }

    /** Whether one lives anywhere in the table or, for an end, whether the edit has ended something there. */
    boolean hasAny(int table, Part.Effect effect) {
        return has(table, ANY, effect.edit())
                || (effect.column() == Part.END && has(table, Part.END, effect.edit()) && mayEndBeLive.get());
    }
}
