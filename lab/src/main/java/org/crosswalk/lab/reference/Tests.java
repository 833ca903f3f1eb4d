package org.crosswalk.lab.reference;

import com.google.common.collect.SetMultimap;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.crosswalk.exchange.Fact;
import org.crosswalk.exchange.Stamp;
import org.crosswalk.exchange.Verdicts;
import org.crosswalk.plan.Offer;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;

/** One peer's verdicts in one phase: which facts pass a test. They depend only on the phase before. */
final class Tests {
    private static final int MOST_STOPS = 3;

    sealed interface Obstacle {}

    private enum Plain implements Obstacle {
        NONE,
        TOO_NEW,
        BETTER_COPY,
        EQUAL_COPY
    }

    private record Winner(Value value, Stamp source) implements Obstacle {}

    private record Verdict(Obstacle obstacle, boolean passes) {}

    private final Site site;
    private final Facts before;
    private final boolean isFrozen;
    private final Map<Statement, Verdict> verdicts = new HashMap<>();

    /** Before the first transaction. */
    Tests(Site site) {
        this(site, new Facts(), false);
    }

    private Tests(Site site, Facts before, boolean isFrozen) {
        this.site = site;
        this.before = before;
        this.isFrozen = isFrozen;
    }

    /**
     * The verdicts of the next phase.
     *
     * @param facts those of this phase
     * @param stops what has stopped each fact in the next phase's transaction, which this brings up to date
     */
    Tests next(Facts facts, int phase, SetMultimap<Statement, Obstacle> stops) {
        boolean isBeyondLimit = phase > Verdicts.MAX_PHASE;
        if (facts == before && isBeyondLimit == isFrozen) {
            // Every obstacle is as it was.
            return this;
        }
        Tests next = new Tests(site, facts, isBeyondLimit);
        for (Statement statement : facts.statements()) {
            if (statement.fact().column() == Relation.EXISTS || statement.fact().is(Fact.ERASURE)) {
                continue;
            }
            Verdict last = verdict(statement);
            Obstacle obstacle = next.obstacle(statement);
            boolean passes = (isBeyondLimit || obstacle.equals(last.obstacle()))
                    ? last.passes()
                    : obstacle == Plain.NONE
                            || (last.passes()
                                    && (obstacle == Plain.EQUAL_COPY
                                            || stops.containsEntry(statement, obstacle)
                                            || stops.get(statement).size() >= MOST_STOPS
                                            || phase > Verdicts.LAST_STOP
                                            || bindsToName(statement)));
            if (last.passes() && !passes) {
                stops.put(statement, obstacle);
            }
            next.verdicts.put(statement, new Verdict(obstacle, passes));
        }
        return next;
    }

    boolean passes(Statement statement) {
        return verdict(statement).passes();
    }

    private Verdict verdict(Statement statement) {
        Verdict verdict = verdicts.get(statement);
        if (verdict == null) {
            // It was not there before, so it has not passed.
            Obstacle obstacle = obstacle(statement);
            return new Verdict(obstacle, obstacle == Plain.NONE && !isFrozen);
        }
        return verdict;
    }

    private Obstacle obstacle(Statement statement) {
        List<Placement> placements = before.of(statement);
        if (placements.isEmpty()) {
            if (statement.fact().conversions() > 0
                    || statement.fact().is(Fact.STOPGAP)
                    || bindsToName(statement)
                    || statement.isBid()) {
                return Plain.TOO_NEW;
            }
            List<Placement> row = new ArrayList<>(before.in(statement.row()));
            row.add(statement.asSpelt());
            return obstacle(statement, List.of(statement.asSpelt()), row);
        }
        if (placements.size() > 1) {
            placements = new ArrayList<>(placements);
            placements.sort(Comparator.comparing(placement -> placement.row().key(), Winners.BY_KEY));
        }
        boolean hasEqualCopy = false;
        for (Placement placement : placements) {
            List<Placement> row = new ArrayList<>(before.in(placement.row()));
            List<Placement> copies = row.stream()
                    .filter(other -> other.statement().isBetterCopyOf(statement) && agree(other, placement))
                    .toList();
            hasEqualCopy |= row.removeAll(copies);
            row.removeIf(other -> !other.statement().equals(statement)
                    && copies.stream().anyMatch(copy -> copy.statement().isBetterCopyOf(other.statement())));
            Obstacle obstacle = obstacle(statement, placements, row);
            if (obstacle != Plain.NONE) {
                return obstacle;
            }
        }
        return hasEqualCopy ? Plain.EQUAL_COPY : Plain.NONE;
    }

    private Obstacle obstacle(Statement statement, List<Placement> placements, List<Placement> row) {
        if (!Winners.competes(statement, row)) {
            return Plain.BETTER_COPY;
        }
        Placement winner = Objects.requireNonNull(
                new Winners(site).of(row, statement.fact().column()));
        for (Placement placement : placements) {
            if (agree(placement, winner) || areAlike(placement, winner)) {
                return Plain.NONE;
            }
        }
        return supports(statement, winner, row)
                ? Plain.NONE
                : new Winner(winner.value(), winner.fact().source());
    }

    private boolean supports(Statement loser, Placement winner, List<Placement> row) {
        return Winners.isChosen(winner.fact())
                && winner.is(Fact.INVENTED)
                && winner.is(Fact.PATCH)
                && !loser.fact().is(Fact.FAILED | Fact.DEFAULT | Fact.STOPGAP)
                && site.plan()
                        .distinctions()
                        .supportsInventedParent(site.relation(winner.row()), winner.column(), winner.value())
                && row.stream()
                        .noneMatch(other -> other.column() == winner.column()
                                && Winners.isLinked(other.fact().value()));
    }

    private static boolean bindsToName(Statement statement) {
        return !statement.row().isOfTable() && !statement.fact().value().isReal() && !statement.isBid();
    }

    private static boolean agree(Placement a, Placement b) {
        return a.value().equals(b.value()) && a.is(Fact.FAILED) == b.is(Fact.FAILED);
    }

    private boolean areAlike(Placement a, Placement b) {
        if (a.statement().isBid()) {
            return a.column() == Offer.SHARED_BID
                    && !a.value().isReal()
                    && !b.value().isReal();
        }
        return a.row().isOfTable()
                && a.value().isReal()
                && b.value().isReal()
                && !a.is(Fact.FAILED | Fact.DEFAULT)
                && !b.is(Fact.FAILED | Fact.DEFAULT)
                && !site.plan().distinctions().tellApart(site.relation(a.row()), a.column(), a.value(), b.value());
    }
}
