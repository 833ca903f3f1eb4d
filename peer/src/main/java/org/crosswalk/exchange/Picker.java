package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.crosswalk.plan.Distinctions;

/**
 * Brings the passes of a row into line with what should pass. It only adds: news to end a pass that goes on too long,
 * and a new pass for time that none covers.
 */
final class Picker {

    private final Policy policy;
    private final Distinctions distinctions;
    private final Seals seals;
    private final Set<Gate> crowds = new LinkedHashSet<>();
    private long lastToken;

    Picker(Policy policy, Distinctions distinctions, Seals seals, long nonce) {
        this.policy = policy;
        this.distinctions = distinctions;
        this.seals = seals;
        lastToken = (nonce + policy.self()) * 0x9e3779b97f4a7c15L >>> 2;
    }

    /** A token that no pass has had or will have. */
    long draw() {
        return ++lastToken;
    }

    void drawAfter(long token) {
        lastToken = token;
    }

    /** Returns the carrier's gate from now on, which is larger if it has joined a crowd. */
    Gate pick(Row row, Gate carrier) {
        Stamp transaction = carrier.carrier();
        boolean mayWait = !transaction.isRepair() && (carrier.returned() || !policy.isOwn(transaction));
        List<Gate> worlds = Worlds.of(row, carrier, mayWait, seals);
        for (Gate world : worlds) {
            int heard;
            do {
                // Ending a pass also ends the adverts that came back here by way of it.
                heard = row.news.size();
                pickWithin(row, world);
            } while (heard < row.news.size() && endsAnAdvert(row, heard));
        }
        if (!worlds.getFirst().crowded()) {
            return carrier;
        }
        Gate crowd = worlds.getFirst().asCrowd();
        crowds.add(crowd);
        return crowd;
    }

    /** The crowds that carriers have joined since the last call. */
    List<Gate> takeCrowds() {
        List<Gate> taken = List.copyOf(crowds);
        crowds.clear();
        return taken;
    }

    private void pickWithin(Row row, Gate world) {
        Predicate<Gate> counts = gate -> gate.isWithin(world, seals);
        List<Candidate> candidates = Candidates.of(row, policy, counts);
        Passing.decide(row.id, candidates, policy, distinctions);
        Cover cover = new Cover(row, world, seals);
        for (Pass pass : row.passes) {
            Lifetime life = counts.test(pass.gate) && !pass.has(Pass.ANCHORS)
                    ? Lifetime.of(pass.born, row.end(pass, row.news.size(), counts))
                    : Lifetime.NONE;
            // A neighbour's binding may turn out to count only later. The pass's own echo must not then keep it wanted.
            boolean isEarly = pass.born.isBefore(row.start(pass.advert));
            Lifetime unwanted = life.isEmpty() || isEarly ? life : cover.unwanted(pass, life, candidates);
            if (!unwanted.isEmpty()) {
                row.news.add(new News(pass.token, unwanted.start(0), world));
                life = Lifetime.of(pass.born, unwanted.start(0));
            }
            cover.add(pass, life);
        }
        List<Offer> offers = new ArrayList<>(candidates.size());
        for (Candidate candidate : candidates) {
            for (int i = 0; i < candidate.adverts.size() && !candidate.carries.isEmpty(); i++) {
                offers.add(new Offer(candidate, candidate.adverts.get(i), candidate.lives.get(i)));
            }
        }
        // The earliest goes first, since it may cover the others and they cannot cover it.
        offers.sort((a, b) -> a.life().start(0).compareTo(b.life().start(0)));
        for (Offer offer : offers) {
            Lifetime carried = cover.toPass(offer.candidate(), offer.life(), Pass.CARRIES);
            Lifetime joined = cover.toPass(offer.candidate(), offer.life(), Pass.JOINS);
            boolean isOnePass = carried.equals(joined);
            open(row, world, offer, carried, isOnePass ? Pass.CARRIES | Pass.JOINS : Pass.CARRIES, cover);
            open(row, world, offer, isOnePass ? Lifetime.NONE : joined, Pass.JOINS, cover);
        }
        // Most rows have one entry in each cell, and a pass for each entry.
        if (row.passes.size() > Candidates.contests(candidates).size()) {
            cover.relieve();
        }
        Set<Integer> anchored = policy.kinship().identifying(row.id.owner());
        if (row.id.kind() == RowId.Kind.TABLE && !anchored.isEmpty()) {
            new Anchors(row, world, counts, this::draw).pick(candidates, anchored);
        }
    }

    private record Offer(Candidate candidate, Advert advert, Lifetime life) {}

    private void open(Row row, Gate world, Offer offer, Lifetime times, int roles, Cover cover) {
        for (int spell = 0; spell < times.spells(); spell++) {
            Pass pass = new Pass(offer.advert(), ++lastToken, times.start(spell), roles, world);
            pass.isNew = true;
            row.passes.add(pass);
            cover.add(pass, Lifetime.of(times.start(spell), times.end(spell)));
            if (times.end(spell).isBefore(offer.life().end(0))) {
                row.news.add(new News(pass.token, times.end(spell), world));
            }
        }
    }

    private static boolean endsAnAdvert(Row row, int firstNews) {
        return row.adverts.stream()
                .map(row::ends)
                .anyMatch(ends -> ends.length > 0 && ends[ends.length - 1] >= firstNews);
    }
}
