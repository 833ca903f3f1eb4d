package org.crosswalk.lab.chase;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** The standard chase of Fagin, Kolaitis, Miller and Popa. */
final class Textbook {
    private record Premise(Tgd tgd, Atom atom) {}

    /** How many facts of its relation each has been tried with. */
    private final Map<Premise, Integer> tried = new HashMap<>();

    private Facts facts;
    private long lastNull;

    private Textbook(Collection<Atom> given) {
        facts = new Facts(given);
    }

    /** Empty if a key makes two constants equal. */
    static Optional<Facts> chase(Collection<Atom> given, List<Tgd> tgds) {
        Textbook chase = new Textbook(given);
        for (boolean hasFired = true; hasFired; ) {
            hasFired = false;
            for (Tgd tgd : tgds) {
                hasFired |= chase.fire(tgd);
                boolean hasKeys = tgd.head().stream()
                        .anyMatch(
                                atom -> atom.relation().key() < atom.relation().width());
                if (hasKeys && !chase.applyKeys()) {
                    return Optional.empty();
                }
            }
        }
        return Optional.of(chase.facts);
    }

    /** Returns whether some match of its body had no head yet. */
    private boolean fire(Tgd tgd) {
        boolean hasFired = false;
        for (Map<Long, Long> values : newMatches(tgd)) {
            if (!facts.match(tgd.head(), values, _ -> true)) {
                Atom.variables(tgd.head()).forEach(variable -> values.computeIfAbsent(variable, _ -> --lastNull));
                tgd.head().forEach(atom -> facts.add(atom.under(values)));
                hasFired = true;
            }
        }
        return hasFired;
    }

    private List<Map<Long, Long>> newMatches(Tgd tgd) {
        List<Map<Long, Long>> matches = new ArrayList<>();
        for (Atom atom : tgd.body()) {
            List<Atom> all = facts.of(atom.relation());
            int old = Objects.requireNonNullElse(tried.put(new Premise(tgd, atom), all.size()), 0);
            for (Atom fact : all.subList(old, all.size())) {
                if (Facts.fit(atom, fact, Map.of()) instanceof Map<Long, Long> known) {
                    facts.match(tgd.body(), known, values -> !matches.add(values));
                }
            }
        }
        return matches;
    }

    /** Returns false if that would make two constants equal. */
    private boolean applyKeys() {
        for (Map<Long, Long> equal = equalities(); !equal.isEmpty(); equal = equalities()) {
            if (equal.keySet().stream().anyMatch(value -> value >= 0)) {
                return false;
            }
            Map<Long, Long> replaced = equal;
            facts = new Facts(
                    facts.all().stream().map(fact -> fact.under(replaced)).toList());
            tried.clear();
        }
        return true;
    }

    /** From the lesser to the greater of two terms that a key makes equal. */
    private Map<Long, Long> equalities() {
        Map<Atom, Atom> byKey = new HashMap<>();
        Map<Long, Long> equal = new HashMap<>();
        for (Atom fact : facts.all()) {
            Atom other = byKey.putIfAbsent(
                    new Atom(
                            fact.relation(),
                            fact.terms().subList(0, fact.relation().key())),
                    fact);
            for (int c = 0; other != null && c < fact.terms().size(); c++) {
                long one = fact.terms().get(c);
                long two = other.terms().get(c);
                if (one != two) {
                    equal.put(Math.min(one, two), Math.max(one, two));
                }
            }
        }
        return equal;
    }
}
