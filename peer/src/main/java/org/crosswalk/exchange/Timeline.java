package org.crosswalk.exchange;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Comparators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Predicate;
import org.crosswalk.plan.Offer;
import org.crosswalk.plan.Relation;
import org.crosswalk.value.Value;
import org.crosswalk.value.Values;

/** When one fact passes tests: its verdict in each phase in which anything near it comes or goes. */
final class Timeline {
    /** A derivation's stay in one of the rows in which the fact is placed. */
    record Life(Derivation derivation, RowId row, RowId spelt, Time born, Time died, Ends ends) implements Contender {
        @Override
        public Fact fact() {
            return derivation.fact;
        }

        @Override
        public Value value() {
            return derivation.value;
        }

        boolean isAt(Time time) {
            return !time.isBefore(born) && time.isBefore(died);
        }
    }

    /** A phase in which the fact is there, or would be if it passed. */
    record Moment(Time time, boolean passes) {}

    private record Winner(Value value, Stamp source) {}

    private enum Obstacle {
        NONE,
        TOO_NEW,
        BETTER_COPY,
        /** It stops nothing that passes. It is often an echo, which would take away what it rests on. */
        EQUAL_COPY
    }

    /** A fact is stopped by no more obstacles than this in a transaction, and by each only once, so disputes end. */
    private static final int MAX_STOPS = 3;

    private static final Comparator<Life> BY_ROW =
            Comparator.comparing(life -> life.row().key(), Comparators.lexicographical(Values::compare));

    private final Life own;
    private final Policy policy;
    private final BiPredicate<Value, Value> areAlike;
    private final Predicate<Value> supportsParent;

    /**
     * @param own a life of the fact in the row in which it is spelt
     * @param supportsParent see {@link org.crosswalk.plan.Distinctions#supportsInventedParent}
     */
    Timeline(Life own, Policy policy, BiPredicate<Value, Value> areAlike, Predicate<Value> supportsParent) {
        this.supportsParent = supportsParent;
        this.own = own;
        this.policy = policy;
        this.areAlike = areAlike;
    }

    boolean isOwn(Life life) {
        return life.fact().saysSame(own.fact()) && life.spelt().equals(own.spelt());
    }

    /** A converted value waits a phase, which makes a worse copy of it unobservable. So does a binding to a name, or names could nest for ever. */
    boolean waits() {
        return own.fact().conversions() > 0 || own.fact().is(Fact.STOPGAP) || bindsToName() || isBid();
    }

    /** It waits too, so that a veto or an earlier bid which comes in its phase stops it in time. */
    private boolean isBid() {
        return !own.row().isOfTable() && Offer.isBid(own.fact().column());
    }

    /** Whether another life could be an obstacle for some reader. */
    boolean isRival(Life life) {
        Fact fact = own.fact();
        if (life.fact().outranks(fact, life.spelt().equals(own.spelt()))) {
            return true;
        }
        return life.fact().column() == Relation.EXISTS
                ? fact.is(Fact.TIED) && !fact.belongsTo(life.fact())
                : !isOwn(life) && !agree(own, life);
    }

    /**
     * @param floor the verdicts up to the end of this transaction stay as they are
     * @param passedThen whether it passed at that end
     * @param starts further times to look at
     * @param returns when the fact would come back if it passed. It is judged then as if it had, or its verdict would depend on itself
     */
    List<Moment> play(List<Life> lives, Stamp floor, boolean passedThen, List<Time> starts, Set<Time> returns) {
        Time first = new Time(floor, Integer.MAX_VALUE);
        Set<Time> changes = new HashSet<>();
        for (Life life : lives) {
            if (first.isBefore(life.born())) {
                changes.add(life.born());
            }
            if (first.isBefore(life.died()) && !life.died().equals(Time.NEVER)) {
                changes.add(life.died());
            }
        }
        NavigableSet<Time> times = new TreeSet<>(starts);
        times.addAll(returns);
        for (Time time : changes) {
            times.add(time);
            times.add(time.next());
            times.add(time.next().next());
        }
        List<Life> mine = lives.stream().filter(this::isOwn).sorted(BY_ROW).toList();
        List<Moment> moments = new ArrayList<>();
        boolean isThere = !at(mine, first).isEmpty();
        boolean passes = passedThen;
        Object obstacle = obstacle(at(mine, first), lives, first);
        Object found = obstacle;
        Stamp transaction = floor;
        // An obstacle that goes when the fact is stopped, and comes back when it passes, rests on it.
        Set<Object> stops = new HashSet<>();
        boolean isOutdated = false;
        if (isThere) {
            moments.add(new Moment(first, passes));
        }
        for (Time time : times.tailSet(first, false)) {
            boolean passed = passes && isThere;
            if (!time.stamp().equals(transaction)) {
                stops.clear();
                isOutdated = isThere && !passes && own.fact().isRecalledWhileCurrent();
            }
            passes = (isThere && found.equals(obstacle)) || isOutdated || time.phase() > Verdicts.MAX_PHASE
                    ? passed
                    : (found == Obstacle.NONE || (passed && !canStop(found, stops, time)));
            if (passed && !passes) {
                stops.add(found);
            }
            obstacle = found;
            transaction = time.stamp();
            if (changes.contains(time)) {
                List<Life> placements = at(mine, time);
                isThere = !placements.isEmpty();
                found = obstacle(placements, lives, time);
            }
            if (isThere || (!passes && returns.contains(time))) {
                moments.add(new Moment(time, passes));
            }
        }
        return moments;
    }

    private boolean canStop(Object obstacle, Set<Object> stops, Time time) {
        return obstacle != Obstacle.EQUAL_COPY
                && !stops.contains(obstacle)
                && stops.size() < MAX_STOPS
                && time.phase() <= Verdicts.LAST_STOP
                && !bindsToName();
    }

    /** What a placeholder is bound to besides is bound to the same in the end, and may well rest on this binding. */
    private boolean bindsToName() {
        return !own.row().isOfTable() && !own.value().isReal() && !isBid();
    }

    private static List<Life> at(List<Life> lives, Time time) {
        List<Life> there = new ArrayList<>(lives.size());
        for (Life life : lives) {
            if (life.isAt(time)) {
                there.add(life);
            }
        }
        return there;
    }

    private Object obstacle(List<Life> placements, List<Life> lives, Time time) {
        if (placements.isEmpty() && waits()) {
            return Obstacle.TOO_NEW;
        }
        List<Life> mine = placements.isEmpty() ? List.of(own) : placements;
        boolean hasEqualCopy = false;
        Life last = null;
        for (Life placement : mine) {
            if (last != null
                    && last.row().equals(placement.row())
                    && last.value().equals(placement.value())) {
                continue;
            }
            last = placement;
            List<Life> row = new ArrayList<>(placements.isEmpty() ? mine : List.of());
            for (Life life : lives) {
                if (life.isAt(time) && life.row().equals(placement.row())) {
                    row.add(life);
                }
            }
            hasEqualCopy |= leaveOutEqualCopies(row, placement);
            if (!placement.standsAmong(row) || placement.isStaleAmong(row)) {
                return Obstacle.BETTER_COPY;
            }
            Life winner =
                    requireNonNull(policy.winner(placement.row(), own.fact().column(), row));
            if (mine.stream().noneMatch(life -> agree(life, winner)) && !mayRestOnLosers(winner, row)) {
                return new Winner(winner.value(), winner.fact().source());
            }
        }
        return hasEqualCopy ? Obstacle.EQUAL_COPY : Obstacle.NONE;
    }

    /** Beside a linked placeholder only one value may pass, since each would be evidence of what that is. */
    private boolean mayRestOnLosers(Life winner, List<Life> row) {
        Fact fact = winner.fact();
        return fact.isChosenPlaceholder()
                && fact.is(Fact.INVENTED)
                && fact.is(Fact.PATCH)
                && !own.fact().is(Fact.FAILED | Fact.DEFAULT | Fact.STOPGAP)
                && supportsParent.test(winner.value())
                && row.stream()
                        .noneMatch(life -> life.fact().column() == fact.column()
                                && Policy.isLinked(life.fact().value()));
    }

    /** Their other worse copies go with them: those do not stand, and may never have been derived. Returns whether there were any. */
    private boolean leaveOutEqualCopies(List<Life> row, Life placement) {
        List<Life> copies =
                row.stream().filter(life -> isEqualCopy(life, placement)).toList();
        return !copies.isEmpty()
                && row.removeIf(life -> copies.contains(life)
                        || (!isOwn(life)
                                && copies.stream().anyMatch(copy -> copy.fact().outranks(life.fact(), false))));
    }

    private static boolean isEqualCopy(Life life, Life placement) {
        return life.fact().outranks(placement.fact(), false)
                && life.value().equals(placement.value())
                && life.fact().is(Fact.FAILED) == placement.fact().is(Fact.FAILED);
    }

    private boolean agree(Life a, Life b) {
        if (a.value().equals(b.value())) {
            return a.fact().is(Fact.FAILED) == b.fact().is(Fact.FAILED);
        }
        if (isBid()) {
            return own.fact().column() == Offer.SHARED_BID
                    && !a.value().isReal()
                    && !b.value().isReal();
        }
        return isEntered(a) && isEntered(b) && areAlike.test(a.value(), b.value());
    }

    private static boolean isEntered(Life life) {
        return life.value().isReal() && !life.fact().is(Fact.FAILED | Fact.DEFAULT);
    }
}
