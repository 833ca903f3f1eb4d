package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Brings the passes of a row into line with what should pass. It only adds: news to end a pass that goes on too long,
 * and a new pass for time that none covers.
 */
final class Picker {
    private static final int MAX_EXACT_RIVALS = 3;
    private static final int MAX_RETRACTED_PASSES = 64;

    private final Policy policy;
    private final Seals seals;
    private final Stops stops;
    private long lastToken;

    Picker(Policy policy, Seals seals, Stops stops, long nonce) {
        this.stops = stops;
        this.policy = policy;
        this.seals = seals;
        lastToken = (nonce + policy.self()) * 0x9e3779b97f4a7c15L >>> 2;
    }

    void pick(Row row, Gate carrier) {
        for (Gate world : worlds(row, carrier)) {
            int heard;
            do {
                // Ending a pass also ends the adverts that came back here by way of it.
                heard = row.news.size();
                pickWithin(row, world);
            } while (heard < row.news.size() && endsAnAdvert(row, heard));
        }
    }

    /**
     * Other peers may show any of the unsealed transactions of this row before the rest. So the row is picked once for
     * each set of them, the smaller sets first, and what a set needs goes behind that set's gate.
     */
    private List<Gate> worlds(Row row, Gate carrier) {
        List<Gate> worlds = new ArrayList<>(List.of(carrier));
        List<Gate> rivals = new ArrayList<>(0);
        row.forEachGate(gate -> {
            worlds.set(0, worlds.getFirst().causedBy(gate));
            if (!gate.isWithin(carrier, seals) && rivals.stream().noneMatch(rival -> isAlike(rival, gate, carrier))) {
                rivals.add(gate);
            }
        });
        for (Gate rival : rivals) {
            int from = rivals.size() <= MAX_EXACT_RIVALS ? 0 : worlds.size() - 1;
            List<Gate> smaller = List.copyOf(worlds.subList(from, worlds.size()));
            if (from > 0) {
                worlds.removeLast();
            }
            smaller.forEach(world -> worlds.add(world.and(rival, seals)));
        }
        return worlds;
    }

    private boolean isAlike(Gate a, Gate b, Gate carrier) {
        return a.needs().equals(b.needs()) || carrier.and(a, seals).needs().equals(carrier.and(b, seals).needs());
    }

    private void pickWithin(Row row, Gate world) {
        Predicate<Gate> counts = gate -> gate.isWithin(world, seals);
        List<Candidate> candidates = Candidates.of(row, policy, counts);
        Passing.decide(row.id, candidates, policy);
        // What passed before the horizon is settled, and can no longer be worked out from what the row holds.
        Lifetime past = Lifetime.of(Time.FIRST, new Time(row.horizon, 0));
        List<Pass> passes = new ArrayList<>();
        List<Lifetime> lives = new ArrayList<>();
        for (Pass pass : row.passes) {
            Lifetime life = counts.test(pass.gate)
                    ? Lifetime.of(pass.born, row.end(pass, row.news.size(), counts))
                    : Lifetime.NONE;
            Lifetime unwanted = life.isEmpty() ? life : life.minus(wanted(pass, candidates)).minus(past);
            if (!unwanted.isEmpty()) {
                row.news.add(new News(pass.token, unwanted.start(0), world));
                life = Lifetime.of(pass.born, unwanted.start(0));
            }
            if (!life.isEmpty()) {
                passes.add(pass);
                lives.add(life);
            }
        }
        for (Candidate candidate : candidates) {
            Lifetime toCarry = uncovered(candidate, Pass.CARRIES, passes, lives).minus(past);
            Lifetime toJoin = uncovered(candidate, Pass.JOINS, passes, lives).minus(past);
            for (int i = 0; i < candidate.adverts.size() && !(toCarry.isEmpty() && toJoin.isEmpty()); i++) {
                Lifetime life = candidate.lives.get(i);
                Lifetime carried = toCarry.and(life);
                Lifetime joined = toJoin.and(life);
                boolean isOnePass = carried.equals(joined);
                Opening opening = new Opening(row, world, candidate.adverts.get(i), life.end(0), passes, lives);
                open(opening, carried, isOnePass ? Pass.CARRIES | Pass.JOINS : Pass.CARRIES);
                open(opening, isOnePass ? Lifetime.NONE : joined, Pass.JOINS);
                toCarry = toCarry.minus(life);
                toJoin = toJoin.minus(life);
            }
        }
    }

    /** An advert that is to be passed, when it ends by itself, and the lists of passes that count, with their lives. */
    private record Opening(Row row, Gate world, Advert advert, Time end, List<Pass> passes, List<Lifetime> lives) {}

    private void open(Opening opening, Lifetime times, int roles) {
        for (int spell = 0; spell < times.spells(); spell++) {
            if (isThrashing(opening.row(), times.start(spell).stamp())) {
                opening.advert().route.forEach(stops::add);
                continue;
            }
            Pass pass = new Pass(opening.advert(), ++lastToken, times.start(spell), roles, opening.world());
            pass.isNew = true;
            opening.row().passes.add(pass);
            opening.passes().add(pass);
            opening.lives().add(Lifetime.of(times.start(spell), times.end(spell)));
            if (times.end(spell).isBefore(opening.end())) {
                opening.row().news.add(new News(pass.token, times.end(spell), opening.world()));
            }
        }
    }

    /**
     * Every dispute ends, but guessing one's way through a tangled one can take exponential time. A row that has taken back
     * this many passes within one transaction passes nothing more in it, so that its peer stays alive.
     */
    private static boolean isThrashing(Row row, Stamp transaction) {
        return row.passes.size() > MAX_RETRACTED_PASSES
                && row.passes.stream()
                                .filter(pass -> pass.born.stamp().equals(transaction))
                                .filter(pass -> row.end(pass, row.news.size(), _ -> true).stamp().equals(transaction))
                                .count()
                        > (long) MAX_RETRACTED_PASSES * row.passes.stream().map(pass -> pass.entry().column()).distinct().count();
    }

    private static Lifetime wanted(Pass pass, List<Candidate> candidates) {
        for (Candidate candidate : candidates) {
            if (candidate.entry.equals(pass.entry())) {
                return pass.roles == (Pass.CARRIES | Pass.JOINS) ? candidate.carries.and(candidate.joins) : candidate.passing(pass.roles);
            }
        }
        return Lifetime.NONE;
    }

    private static Lifetime uncovered(Candidate candidate, int role, List<Pass> passes, List<Lifetime> lives) {
        Lifetime left = candidate.passing(role);
        Entry entry = candidate.entry;
        for (int i = 0; i < passes.size() && !left.isEmpty(); i++) {
            Entry passed = passes.get(i).entry();
            boolean serves = role == Pass.CARRIES
                    ? passed.equals(entry)
                    : passed.column() == entry.column() && passed.depth() == entry.depth() && passed.agreesWith(entry);
            left = serves && passes.get(i).has(role) ? left.minus(lives.get(i)) : left;
        }
        return left;
    }

    private static boolean endsAnAdvert(Row row, int firstNews) {
        return row.news.subList(firstNews, row.news.size()).stream()
                .anyMatch(news -> row.adverts.stream().anyMatch(advert -> advert.restsOn(news.token())));
    }
}
