package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.List;

/** The passes of a row that count in one pick, with their lives, and the times that they leave uncovered. */
final class Cover {
    private final List<Pass> passes = new ArrayList<>();
    private final List<Lifetime> lives = new ArrayList<>();
    private final Lifetime past;
    private final Gate world;
    private final Seals seals;

    /** What passed before the row's horizon is settled, and can no longer be worked out from what the row holds. */
    Cover(Row row, Gate world, Seals seals) {
        this.world = world;
        this.seals = seals;
        past = Lifetime.of(Time.FIRST, new Time(row.horizon, 0));
    }

    void add(Pass pass, Lifetime life) {
        if (!life.isEmpty()) {
            passes.add(pass);
            lives.add(life);
        }
    }

    /** Lets a new pass take over the joins of those that it outlasts. Each would multiply the derivations of every match. */
    void relieve(Pass by, Lifetime life) {
        for (int i = 0; i < passes.size() && by.has(Pass.JOINS); i++) {
            Pass pass = passes.get(i);
            if (pass.relieved == null
                    && serves(pass, by.entry(), Pass.JOINS)
                    && lives.get(i).minus(life).isEmpty()) {
                pass.relieved = world;
            }
        }
    }

    /** The part of a pass's life in which its entry should not pass. */
    Lifetime unwanted(Pass pass, Lifetime life, List<Candidate> candidates) {
        for (Candidate candidate : candidates) {
            if (candidate.entry.column() == pass.entry().column() && candidate.entry.equals(pass.entry())) {
                return life.minus(candidate.passing(pass.roles)).minus(past);
            }
        }
        return life.minus(past);
    }

    /**
     * When to pass an advert with this life in a role: from the start of each gap for as long as it may. Stopping where
     * another pass takes over would need news, and if that pass rests on this one, the two would chase each other for ever.
     */
    Lifetime toPass(Candidate candidate, Lifetime life, int role) {
        Lifetime wanted = candidate.passing(role).and(life).minus(past);
        Lifetime gaps = wanted;
        for (int i = 0; i < passes.size() && !gaps.isEmpty(); i++) {
            gaps = serves(passes.get(i), candidate.entry, role) ? gaps.minus(lives.get(i)) : gaps;
        }
        if (gaps.isEmpty() || gaps.equals(wanted)) {
            return gaps;
        }
        Lifetime times = Lifetime.NONE;
        for (int spell = 0; spell < wanted.spells(); spell++) {
            Lifetime within = gaps.and(Lifetime.of(wanted.start(spell), wanted.end(spell)));
            times = within.isEmpty() ? times : times.or(Lifetime.of(within.start(0), wanted.end(spell)));
        }
        return times;
    }

    private boolean serves(Pass pass, Entry entry, int role) {
        Entry passed = pass.entry();
        return passed.column() == entry.column()
                && pass.has(role)
                && (role == Pass.CARRIES
                        ? passed.equals(entry)
                        : passed.depth() == entry.depth()
                                && passed.agreesWith(entry)
                                && !pass.isRelievedIn(world, seals));
    }
}
