package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.plan.Distinctions;
import org.crosswalk.plan.Relation;

/**
 * Decides when each entry of a row should pass. An entry is only ever held back by what was there in an earlier phase, so the
 * decision never depends on itself, and is the same in whatever order things arrive. It is then held back for the rest of
 * the round. Were it let go a phase later, a wrong guess about that phase could stay one step ahead of its correction for ever.
 */
final class Passing {
    /** What begins after these rounds of a transaction stops nothing, so that every dispute ends. */
    static final int TIMELY_ROUNDS = 3;

    private Passing() {}

    static void decide(RowId row, List<Candidate> candidates, Policy policy, Distinctions distinctions) {
        for (List<Candidate> contest : Candidates.contests(candidates)) {
            switch (row.kind()) {
                case TABLE, ALIAS -> winners(row, contest, policy, distinctions);
                case EXPORT -> firstOfEachRun(contest);
                case STAGED -> contest.forEach(candidate -> candidate.carries = candidate.live);
            }
        }
    }

    private static void winners(RowId row, List<Candidate> contest, Policy policy, Distinctions distinctions) {
        boolean isTable = row.kind() == RowId.Kind.TABLE;
        Lifetime bound = isTable ? Lifetime.NONE : bound(contest);
        List<Lifetime> force = new ArrayList<>(contest.size());
        for (Candidate candidate : contest) {
            Entry entry = candidate.entry;
            Lifetime ready = isTable ? readyInTable(candidate) : readyInAlias(candidate, bound);
            Lifetime outdone = candidate.outdone.remembered();
            Lifetime clear = candidate.live.minus(outdone);
            Lifetime timely = clear.begunBefore(TIMELY_ROUNDS);
            Lifetime late = clear.minus(timely);
            Lifetime yielding =
                    late.isEmpty() ? late : late.and(opposed(entry, contest.subList(force.size() + 1, contest.size())));
            // One that has started is not stopped by a more direct twin, whose route it may itself have opened.
            Lifetime free = ready.startingOutside(outdone.or(yielding));
            candidate.carries = entry.kind().staysHere() ? Lifetime.NONE : free;
            candidate.joins = entry.isMarker() ? Lifetime.NONE : free;
            for (int i = 0; i < force.size(); i++) {
                Entry better = contest.get(i).entry;
                if (!better.agreesWith(entry)
                        && !(isTable && isAsGood(entry, better, policy.relation(row), distinctions))) {
                    candidate.joins = candidate.joins.minus(force.get(i));
                    if (policy.winsEverywhere(row, better, entry)) {
                        candidate.carries = candidate.carries.minus(force.get(i));
                    }
                }
            }
            if (force.size() + 1 < contest.size()) {
                force.add(timely.and(candidate.standing).remembered());
            }
        }
    }

    /** A changed entry waits a phase. If it is an echo, the original holds it back by then. */
    private static Lifetime readyInTable(Candidate candidate) {
        return candidate.entry.conversions() + candidate.entry.depth() > 0 ? candidate.live.settled() : candidate.live;
    }

    /**
     * The first bindings to other placeholders wait a phase, and by then the best holds the others back. Placeholders that
     * meet are all bound to each other at once, and there would be a derivation for every path through their aliases.
     */
    private static Lifetime readyInAlias(Candidate candidate, Lifetime bound) {
        return candidate.entry.kind() == Entry.Kind.VALUE
                        && !candidate.entry.value().isReal()
                ? candidate.live.and(bound)
                : candidate.live;
    }

    /** The phases after those in which an alias has any binding. One that takes another's place must leave no gap. */
    private static Lifetime bound(List<Candidate> alias) {
        Lifetime bound = Lifetime.NONE;
        for (Candidate candidate : alias) {
            bound = candidate.entry.kind() == Entry.Kind.VALUE ? bound.or(candidate.live) : bound;
        }
        return bound.after();
    }

    /** When a late entry must leave the cell to a worse one, which it may well have come from. */
    private static Lifetime opposed(Entry entry, List<Candidate> worse) {
        return worse.stream()
                .filter(other -> !other.entry.agreesWith(entry))
                .map(other -> other.live)
                .reduce(Lifetime.NONE, Lifetime::or)
                .remembered();
    }

    /** Whether the loser may go on beside a winner from another origin, which every later peer will prefer for itself. */
    private static boolean isAsGood(Entry loser, Entry winner, Relation relation, Distinctions distinctions) {
        return loser.source().origin() != winner.source().origin()
                && loser.kind() == Entry.Kind.VALUE
                && winner.kind() == Entry.Kind.VALUE
                && loser.value().isReal()
                && !distinctions.tellApart(relation, loser.column(), loser.value(), winner.value());
    }

    /** Restating a value sends nothing, unless its origin has said something else since, or at the same time. */
    private static void firstOfEachRun(List<Candidate> contest) {
        Map<Integer, List<Candidate>> origins = new HashMap<>();
        for (Candidate candidate : contest) {
            origins.computeIfAbsent(candidate.entry.source().origin(), _ -> new ArrayList<>())
                    .add(candidate);
        }
        for (List<Candidate> ofOrigin : origins.values()) {
            // The sort is stable, so among entries of one source the better stays first.
            ofOrigin.sort((a, b) -> a.entry.source().compareTo(b.entry.source()));
            shadow(ofOrigin);
        }
    }

    private static void shadow(List<Candidate> bySource) {
        // For each statement, when an earlier source makes it with nothing against it since.
        List<Entry> statements = new ArrayList<>();
        List<Lifetime> shadows = new ArrayList<>();
        for (int start = 0, end = 1; start < bySource.size(); end++) {
            if (end < bySource.size()
                    && bySource.get(start)
                            .entry
                            .source()
                            .equals(bySource.get(end).entry.source())) {
                continue;
            }
            List<Candidate> ofSource = bySource.subList(start, end);
            Lifetime[] added = new Lifetime[statements.size() + ofSource.size()];
            Arrays.fill(added, Lifetime.NONE);
            for (Candidate candidate : ofSource) {
                int i = statementOf(candidate.entry, statements, shadows);
                Lifetime earlier = unopposed(shadows.get(i), candidate.entry, ofSource);
                candidate.carries = candidate
                        .live
                        .settled()
                        .startingOutside(earlier.or(added[i]).remembered());
                added[i] = added[i].or(candidate.live);
            }
            for (int i = 0; i < statements.size(); i++) {
                shadows.set(i, unopposed(shadows.get(i).or(added[i]), statements.get(i), ofSource));
            }
            start = end;
        }
    }

    /** Those of the times at which none of these candidates says anything else. */
    private static Lifetime unopposed(Lifetime times, Entry statement, List<Candidate> others) {
        Lifetime left = times;
        for (int i = 0; i < others.size() && !left.isEmpty(); i++) {
            left = others.get(i).entry.agreesWith(statement) ? left : left.minus(others.get(i).live);
        }
        return left;
    }

    private static int statementOf(Entry entry, List<Entry> statements, List<Lifetime> shadows) {
        for (int i = 0; i < statements.size(); i++) {
            if (restates(entry, statements.get(i))) {
                return i;
            }
        }
        statements.add(entry);
        shadows.add(Lifetime.NONE);
        return statements.size() - 1;
    }

    /** Whether two entries of one origin say the same. */
    static boolean restates(Entry entry, Entry other) {
        return Policy.contest(entry, other) == 0
                && entry.value().equals(other.value())
                && entry.kind() == other.kind()
                && entry.patch() == other.patch();
    }
}
