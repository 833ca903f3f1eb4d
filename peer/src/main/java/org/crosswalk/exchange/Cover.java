package org.crosswalk.exchange;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.crosswalk.value.Value;

/** The passes of a row that count in one pick, with their lives, and the times that they leave uncovered. */
final class Cover {
    /** All that a join reads of an entry. */
    private record Joined(int column, Value value, boolean isFailed, int depth) {
        static Joined of(Entry entry) {
            return new Joined(entry.column(), entry.value(), entry.kind() == Entry.Kind.FAILED, entry.depth());
        }
    }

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

    /** Relieves of its joins each pass that another outlasts. It would multiply the derivations of every match. */
    void relieve() {
        List<Integer> joining = new ArrayList<>();
        for (int i = 0; i < passes.size(); i++) {
            if (passes.get(i).has(Pass.JOINS) && !passes.get(i).isRelievedIn(world, seals)) {
                joining.add(i);
            }
        }
        joining.sort(Comparator.comparing((Integer i) -> lives.get(i).start(0))
                .thenComparing(i -> lives.get(i).end(0), Comparator.reverseOrder()));
        Map<Joined, Time> served = new HashMap<>();
        for (int i : joining) {
            Pass pass = passes.get(i);
            Joined value = Joined.of(pass.entry());
            if (served.getOrDefault(value, Time.FIRST).isBefore(lives.get(i).end(0))) {
                served.put(value, lives.get(i).end(0));
            } else if (pass.relieved == null) {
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
        return wanted.fromFirstOf(gaps);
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
