package org.crosswalk.exchange;

import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.crosswalk.plan.Relation;
import org.jspecify.annotations.Nullable;

/** A derivation as a step reads it: if the step tests it, with one of the passes of its fact. */
final class Premise {
    private static final Comparator<Premise> OLDEST_FIRST = (a, b) -> {
        int order = a.born.compareTo(b.born);
        order = order != 0 ? order : Boolean.compare(a.derivation.spelt != null, b.derivation.spelt != null);
        return order != 0 ? order : Long.compare(a.derivation.token, b.derivation.token);
    };

    /** The row that it is read for, though a child may keep it. */
    final Row row;

    final Derivation derivation;
    final @Nullable Pass pass;
    final List<End> ends;
    final Time born;
    final boolean isFresh;
    final boolean hasFreshEnd;

    /** Whether an end has been put off. One that is brought forward is like any new end. */
    final boolean isRevised;

    final boolean isMerged;

    /** Its {@link End#reprieves}, and the latest of their times. */
    final List<End> reprieves;

    final Time reprieve;

    /** The end that decides its life, and the one that did before the fresh ones came. */
    final @Nullable End killer;

    final @Nullable End oldKiller;

    /** The places of the candidates that give the same as this one, and the read for which they were found. */
    int[] covers = {};

    Program.@Nullable Read coversFor;
    private Stamp @Nullable [] unstable;

    private Premise(Row row, Derivation derivation, @Nullable Pass pass, List<End> ends, long since) {
        this.row = row;
        this.derivation = derivation;
        this.pass = pass;
        this.ends = ends;
        born = pass == null ? derivation.born : derivation.born.max(pass.start);
        isFresh = derivation.pickedAt > since || (pass != null && pass.addedAt > since);
        boolean isAnyFresh = false;
        for (int i = 0; i < ends.size(); i++) {
            isAnyFresh |= ends.get(i).addedAt > since;
        }
        hasFreshEnd = isAnyFresh;
        reprieves = isAnyFresh ? End.reprieves(ends, since) : List.of();
        isRevised = !reprieves.isEmpty();
        reprieve = latest(reprieves);
        isMerged = false;
        killer = End.deciding(ends, Long.MAX_VALUE);
        oldKiller = isAnyFresh ? End.deciding(ends, since) : killer;
    }

    /** One that stands for the {@link Remains} of all these. It has only their killers and reprieves. */
    Premise(List<Premise> alike) {
        row = alike.getFirst().row;
        derivation = alike.getFirst().derivation;
        pass = null;
        born = alike.stream().map(each -> each.born).reduce(Time.NEVER, Time::min);
        reprieves = alike.stream()
                .flatMap(each -> each.reprieves.stream())
                .distinct()
                .toList();
        reprieve = latest(reprieves);
        ends = Stream.concat(reprieves.stream(), alike.stream().flatMap(each -> Stream.ofNullable(each.killer)))
                .distinct()
                .toList();
        isFresh = false;
        hasFreshEnd = !reprieves.isEmpty();
        isRevised = hasFreshEnd;
        isMerged = true;
        killer = null;
        oldKiller = null;
    }

    private static Time latest(List<End> ends) {
        return ends.isEmpty() ? Time.ALWAYS : ends.stream().map(End::reach).reduce(Time.ALWAYS, Time::max);
    }

    static Premise carrying(Row row, Derivation derivation, long since) {
        return new Premise(row, derivation, null, row.endsOf(derivation), since);
    }

    /**
     * Adds what a row keeps for a cell of a row, which is itself or a parent. They come in an order that does not depend on
     * when they arrived.
     *
     * @param since what has a later count is fresh
     */
    static void collect(Row keeper, Row row, int column, boolean tests, long since, Rows rows, List<Premise> found) {
        int first = found.size();
        RowId parent = keeper.id.equals(row.id) ? null : row.id;
        for (int i = 0, count = keeper.derivations.size(); i < count; i++) {
            Derivation next = keeper.derivations.get(i);
            if (next.fact.column() != column || !next.is(Derivation.PICKED) || !Objects.equals(next.parent, parent)) {
                continue;
            }
            List<End> ends = keeper.endsOf(next);
            if (column == Relation.EXISTS || next.fact.is(Fact.ERASURE) || !(tests || next.fact.is(Fact.STOPGAP))) {
                found.add(new Premise(row, next, null, ends, since));
                continue;
            }
            Row home = next.spelt == null ? row : rows.get(next.spelt);
            for (int p = 0; p < home.passes.size(); p++) {
                Pass pass = home.passes.get(p);
                if (pass.fact.saysSame(next.fact)) {
                    List<End> all = home.endsOf(pass.token);
                    for (End end : ends) {
                        all = Row.plus(all, end);
                    }
                    found.add(new Premise(row, next, pass, all, since));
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

    Time died() {
        return killer == null ? Time.NEVER : killer.time;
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

    Stamp[] addNeeds(Stamp[] needs, Marks marks) {
        Stamp[] own = unstable;
        if (own == null) {
            own = marks.union(Marks.NO_NEEDS, derivation.needs);
            own = pass == null ? own : marks.union(own, pass.needs);
            unstable = own;
        }
        return Marks.joined(needs, own);
    }

    long hash() {
        long hash = Tokens.writeOf(derivation.token);
        return pass == null ? hash : Tokens.mix(hash, pass.token);
    }
}
