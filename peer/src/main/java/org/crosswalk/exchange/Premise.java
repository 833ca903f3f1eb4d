package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import org.crosswalk.plan.Relation;
import org.jspecify.annotations.Nullable;

/** A derivation as a step reads it: if the step tests it, with one of the passes of its fact. */
final class Premise {
    /** What rests on another has the longer witness, and so comes after it. */
    private static final Comparator<Premise> OLDEST_FIRST = (a, b) -> {
        int order = a.born.compareTo(b.born);
        order = order != 0 ? order : Integer.compare(a.derivation.witnessLength(), b.derivation.witnessLength());
        order = order != 0 ? order : Long.compare(a.derivation.token, b.derivation.token);
        return order != 0 ? order : Long.compare(a.hash(), b.hash());
    };

    /** The row that it is read for, and the one that keeps it, which may be a child of that. */
    final Row row;

    final Row keeper;
    final Derivation derivation;
    final @Nullable Pass pass;
    final Ends ends;

    /** Those of the derivation and those of the pass, as their rows had them. */
    private final Ends ownEnds;

    private final Ends passEnds;
    private final long since;

    final Time born;
    final boolean isFresh;

    /** The time of its earliest fresh end. */
    final Time endsFreshly;

    final boolean hasFreshEnd;

    /** Its {@link Ends#reprieves}. They may have brought it back to life from the first time on, and reach up to the second. */
    final Ends reprieves;

    final Time reprievedFrom;
    final Time reprievedUntil;

    /** The end that decides its life, and the one that did before the fresh ones came. */
    final @Nullable End killer;

    final @Nullable End oldKiller;

    /** From when on it is dead for every reader who shows the carrier, and from when on it was so without the fresh ends. */
    final Time gone;

    final Time goneBefore;

    /** Up to when every such reader has it, both now and without the fresh items. */
    final Time safeUntil;

    /**
     * Whether it is a parent that has come back with an echo of the child, and so rests on what the child gave with another. If an
     * inventory gave this alone, the sweep would end both.
     */
    final boolean isEchoInInventory;

    private Stamp @Nullable [] unstable;
    private @Nullable Ends telling;

    private Premise(Row keeper, Row row, Derivation derivation, @Nullable Pass pass, Ends passEnds, Firing.Run run) {
        since = run.since();
        this.keeper = keeper;
        this.row = row;
        this.derivation = derivation;
        this.pass = pass;
        this.passEnds = passEnds;
        isEchoInInventory = run.work().isExhaustive
                && derivation.parent != null
                && keeper.derivations.stream().anyMatch(child -> child.isAtHome() && derivation.restsOn(child.token));
        ownEnds = keeper.endsOf(derivation);
        ends = passEnds.plus(ownEnds);
        born = pass == null ? derivation.born : derivation.born.max(pass.start);
        isFresh = derivation.pickedAt > since || (pass != null && pass.addedAt > since);
        boolean isAnyFresh = false;
        Time freshly = Time.NEVER;
        for (int i = 0; i < ends.size(); i++) {
            End end = ends.get(i);
            isAnyFresh |= end.addedAt > since;
            freshly = end.addedAt > since ? freshly.min(end.time) : freshly;
        }
        hasFreshEnd = isAnyFresh;
        endsFreshly = freshly;
        gone = ends.gone(Long.MAX_VALUE, run.work());
        goneBefore = isAnyFresh ? ends.gone(since, run.work()) : gone;
        reprieves = isAnyFresh && !isFresh ? ends.reprieves(since) : Ends.NONE;
        Time from = Time.NEVER;
        Time until = Time.ALWAYS;
        for (int i = 0; i < reprieves.size(); i++) {
            until = until.max(reprieves.get(i).reach());
            for (End end : ends) {
                from = end.addedAt <= since && reprieves.get(i).revises(end) ? from.min(end.time) : from;
            }
        }
        reprievedFrom = from;
        reprievedUntil = until;
        killer = ends.killer();
        oldKiller = isAnyFresh ? ends.killer(since) : killer;
        boolean isCertain = !isFresh && run.work().marks.areAmong(needs(run.work().marks), run.work().needs);
        safeUntil = isCertain ? ends.soonest(since, run.work()) : Time.ALWAYS;
    }

    static Premise carrying(Row row, Derivation derivation, Firing.Run run) {
        return carrying(row, row, derivation, run);
    }

    private static Premise carrying(Row keeper, Row row, Derivation derivation, Firing.Run run) {
        Premise premise = derivation.carried;
        if (premise == null || !premise.isCurrent(Ends.NONE, run)) {
            premise = new Premise(keeper, row, derivation, null, Ends.NONE, run);
            derivation.carried = premise.remember(run.work()) ? premise : null;
        }
        return premise;
    }

    private static Premise tested(
            Row keeper, Row row, Derivation derivation, Pass pass, Ends passEnds, Firing.Run run) {
        List<Premise> known = derivation.tested;
        for (int i = 0; i < known.size(); i++) {
            if (pass.equals(known.get(i).pass)) {
                if (!known.get(i).isCurrent(passEnds, run)) {
                    known.set(i, new Premise(keeper, row, derivation, pass, passEnds, run));
                }
                return known.get(i);
            }
        }
        Premise premise = new Premise(keeper, row, derivation, pass, passEnds, run);
        derivation.tested = premise.remember(run.work()) ? Row.plus(known, premise) : known;
        return premise;
    }

    /** Returns whether it is worth keeping. A slice of a fan-out makes items fresh as it goes. */
    private boolean remember(Work work) {
        boolean isWorthIt = !ends.isEmpty() && work.fanOut == null;
        if (isWorthIt && derivation.carried == null && derivation.tested.isEmpty()) {
            work.remembered.add(derivation);
        }
        return isWorthIt;
    }

    /** Whether it would be made the same now. What was not fresh stays so in later rounds. */
    @SuppressWarnings("ReferenceEquality") // A list of ends is replaced when it changes.
    private boolean isCurrent(Ends passEndsNow, Firing.Run run) {
        return (since == run.since() || (since < run.since() && !isStirred()))
                && ownEnds == keeper.endsOf(derivation)
                && passEnds == passEndsNow;
    }

    /**
     * Adds what a row keeps for a cell of a row, which is itself or a parent. They come in an order that does not depend on
     * when they arrived.
     */
    static void collect(
            Row keeper, Row row, int column, boolean tests, Firing.Run run, Rows rows, List<Premise> found) {
        int first = found.size();
        RowId parent = keeper.id.equals(row.id) ? null : row.id;
        for (int i = 0, count = keeper.derivations.size(); i < count; i++) {
            Derivation next = keeper.derivations.get(i);
            if (next.fact.column() != column || !next.is(Derivation.PICKED) || !Objects.equals(next.parent, parent)) {
                continue;
            }
            if (column == Relation.EXISTS || next.fact.is(Fact.ERASURE) || !(tests || next.fact.is(Fact.STOPGAP))) {
                found.add(carrying(keeper, row, next, run));
                continue;
            }
            Row home = next.spelt == null ? row : rows.get(next.spelt);
            for (int p = 0; p < home.passes.size(); p++) {
                Pass pass = home.passes.get(p);
                if (pass.fact.saysSame(next.fact)) {
                    found.add(tested(keeper, row, next, pass, home.endsOf(pass), run));
                }
            }
        }
        if (found.size() - first > 1) {
            found.subList(first, found.size()).sort(OLDEST_FIRST);
        }
    }

    /** Whether anything can be due for its sake. */
    boolean isStirred() {
        return isFresh || hasFreshEnd;
    }

    /** Whether something that was sent before may rest on it. */
    boolean mayBeInUse() {
        return !isFresh && !derivation.is(Derivation.IDLE | Derivation.SPARE);
    }

    /** From when on no reader has it, whether with the fresh ends or without. */
    Time lastsUntil() {
        return isFresh ? gone : goneBefore;
    }

    /** The ends that can make a difference before that. */
    Ends tellingEnds() {
        if (telling == null) {
            List<End> early = new ArrayList<>(2);
            for (End end : ends) {
                if (!lastsUntil().isBefore(end.time) && !end.time.equals(Time.NEVER)) {
                    early.add(end);
                }
            }
            int count = early.size();
            for (End end : ends) {
                boolean isLate = lastsUntil().isBefore(end.time) || end.time.equals(Time.NEVER);
                for (int i = 0; isLate && end.version != 0 && i < count; i++) {
                    if (end.revises(early.get(i))) {
                        early.add(end);
                        break;
                    }
                }
            }
            telling = count == ends.size() ? ends : Ends.of(early);
        }
        return telling;
    }

    Time died() {
        return killer == null ? Time.NEVER : killer.time;
    }

    Time diedBefore() {
        return oldKiller == null ? Time.NEVER : oldKiller.time;
    }

    Fact fact() {
        return derivation.fact;
    }

    /** The row in which its fact is spelt. */
    RowId spelt() {
        RowId spelt = derivation.spelt;
        return spelt == null ? row.id : spelt;
    }

    boolean restsOn(long token) {
        return derivation.restsOn(token) || (pass != null && pass.token == token);
    }

    /** The unstable transactions that it needs. */
    Stamp[] needs(Marks marks) {
        Stamp[] own = unstable;
        if (own == null) {
            own = marks.union(Marks.NO_NEEDS, derivation.needs);
            own = pass == null ? own : marks.union(own, pass.needs);
            unstable = own;
        }
        return own;
    }

    long hash() {
        long hash = Tokens.writeOf(derivation.token);
        return pass == null ? hash : Tokens.mix(hash, pass.token);
    }
}
